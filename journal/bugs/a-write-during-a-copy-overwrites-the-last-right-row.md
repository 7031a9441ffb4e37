# A write during a copy overwrote the last right row

Status: fixed in part.

**Found by** harsh seed 9200600 of the simulator, which replays at `f719f545`.

**How it showed.** One right replica had lost its disk, and the other was taking a copy from the wrong one. A payment was made meanwhile. The copy replaced the last right row, every replica then agreed, and no alarm was raised.

**Cause.** A copy brought [preimages](one-credit-before-a-stop-lets-copies-overwrite-both-right-balances.md) only at its start, and only its chunks were checked against them. A later write had none, and the tail overwrote any row.

**Fix.** The source sends the later preimages just before the end. At the seal, the receiver's store reads its old rows of all keys that the source's remembered writes have read, and lays those that contradict over the tail. No form has changed. That left out [writes which the source forgets before the end](a-pause-during-a-copy-loses-the-last-right-row.md).

A first form read them through the replica's slots. The simulator refused that, since a replica that is unfilled must load no rows.

The payment of that seed was an overdraft, and would still be confirmed, because [one witness is believed](../decisions/witnesses.md#what-no-design-closes) while no other can evaluate. The receiver now keeps its row, and so contradicts the wrong replica from then on.

**Cost.** A straggler's copy is sealed later, by one read for each of those keys. A learner has no old rows, and reads none.

`bookmarks-choke-the-copy-of-a-busy-range-beside-a-dead-node.py` ran on four cores of a busy machine. Without these changes its copy took 40 s, of which 7 had no commit. With them it took 44 and 48 s, of which 12 and 17 had none. All three runs fail that script. Their loads differed, so the cost is only roughly known.

**Tests.** `a_credit_during_a_copy_leaves_the_receivers_right_row` and the script of this name fail without the fix. The seed draws another storm on later builds, so it could not be run with the fix.
