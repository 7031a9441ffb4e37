# A node said that it was ready while a kill could still undo its repair

Status: fixed.

**How it showed.** In a script by a second reader of [a like bug](mended-hole-returns.md). `/readyz` went from "being refilled; stop no other node until this one is ready" to 200 too soon, and so did the node's state in `tessera status`.
The script took this as leave to risk the other replicas, and lost the range.

**Cause.** The node counted as refilled as soon as the copy's record was appended to its journal, before that was synced.

**Fix.** A node counts as refilling until its store has the last copy of each range in which it votes.

**Cost.** A node is ready one sync and one write to the store later, and is called refilling for that moment after any copy.

**Test.** `a_node_is_ready_only_when_no_kill_can_undo_its_repair`, with the mutant `R11-repair-ready`. Splits, merges and the wake-up after the store's write were read, and no wait was found that does not end.

**Another reader** polled `/readyz` of four real nodes every 3 ms, through 33 moves under load, and none was ever called refilling. A copy's edit is in the very batch that is awaited, so an idle node gets ready too.
A newcomer does say "not serving" for up to 25 ms as its move begins, as it did before this change.
