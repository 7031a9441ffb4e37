# An archive that was begun again was called closed

Status: fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A backup was stopped, and at once started again with a longer tick, which left no gap. The cluster was lost later. The restore said that the archive was closed, although it lacked confirmed payments.

**Cause.** An archive counted as closed if its newest window had the closing time, however far it went on.

**Fix.** It counts as closed only if its newest cut has no write from after that time. The message also says that a closed archive lacks any later write. That costs a look at the slices since the closing.

**What is left.** If the second backup never shipped a write, the archive still counts as closed. It then has just what the closed one had. Telling the two apart would take a new note.

**Tests.** `an_archive_is_closed_only_until_it_has_a_later_write`, and the script of this name.
