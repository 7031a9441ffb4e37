# An error and the runbook offered an upgrade that does not exist

Status: fixed.

**How it showed.** A node that was given a folder of an earlier format refused it, and advised to start "the version that wrote it, or a later one". The runbook's
section on upgrades spoke only of folders that a node "does not know". No later version reads an earlier folder.

**The cause.** Both were written when there had been one format.

**The fix.** The error now says that no version converts a folder. The runbook gives the present versions of the folder and of the protocol, and says how rows get
from a cluster of one format into one of another. It costs nothing.

**The test** is `an_earlier_format_is_refused_and_no_upgrade_is_offered` in `crates/node/tests/data_folder.rs`.
