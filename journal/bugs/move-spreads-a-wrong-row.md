# A move spread a wrong row

Status: fixed.

Moves are mended, and so are [all copies of a row that went wrong in a store](repair-spreads-a-flipped-bit.md). Until cluster version 9 it stayed open for a row that was wrong before it was stored, and a copy that had no leaver to come from. [Witnesses](../decisions/witnesses.md) closed that, and the rest of this note is from before them.

**How it showed.** One replica had a wrong balance with a valid checksum. A move copied the range from it and dropped a right replica, so the wrong balance had the majority. A second move could drop the last right one.
`testing/reproductions/lost-rows/a-move-spreads-a-wrong-row-and-check-erases-the-right-one.sh` plays it.

**Cause.** A newcomer preferred a source that stays. So every move gave one replica's rows a second vote, and destroyed another's.

**Fix.** A newcomer copies the replica that it replaces (`leaver`, in `replica/catch_up/source.rs`). A move then changes where a replica lies, and not how many hold each version of a row.
It turns to another source if the leaver is lost, quiet in the map, being replaced as damaged or lagging, or left as too slow. It also does so after 10 s of silence or refusals, and after three copies
have broken off, since a leaver might crash at every one. So a move ends as long as any source can give the rows.

**What lost.** Comparing the newcomer with the voters before the joint step. That reads the range on four nodes, by one round of consensus for each 512 rows. And a difference still needs a ruling:
to go by the majority drops the last right replica where a wrong row has spread before, and to wait for an operator stops drains. Copying the leaver needs no ruling, and leaves the evidence for `tessera check`.

**Tests.** `testing/sim/tests/schedules/wrong_rows.rs`, with the mutants `copy-leaver`, `copy-leaver-for-ever` and `copy-leaver-crashes`. The reproduction ends rightly after 20 moves.

**Cost.**
- A drain now reads all its rows from the drained node, within that node's `copy-rate` and disk. Up to `moves-per-node` sources used to share it, so a drain that is bound by its sources can take four times as long.
  This was not measured, and the drains in `earlier-benchmarks.md` are from before it.
- A leaver that is far away, or whose disk is failing, is tried first, for each range anew: draining 17 ranges from a node whose reads hang took 52 s. A move off a node that has just died waits 10 s before it copies.
- Moving a wrong replica used to mend it by chance. Now its successor has its rows, until `tessera check --replace` is used.

**What is left.** A copy that cannot come from a leaver may come from the wrong replica: a repair, a move whose leaver is too slow, a voter that catches up by a copy, and an added replica.
The wrong row then has two votes. Later moves keep the right one, and `tessera check` shows both, but a second such copy can replace it. Going from five replicas to three can drop it too.

With three replicas of which one is gone, no rule can choose. The two that remain differ, each with valid checksums, and a run in which the first is wrong looks just like one in which the second is.
`the_repair_of_a_dead_replica_spreads_no_wrong_row` plays both, and is expected to fail. Refusing the repair would not keep clients from reading the wrong replica, and would leave every other row of the range on two disks.
Where three or more remain, a comparison can choose, as the last section tells. [A checksum in each row](repair-spreads-a-flipped-bit.md) catches a bit that flips after the row was first stored, so this is about rows that were wrong before.

**A second reader's verdict.** The fix stands, but [a leaver with a slow link had its move turned back](slow-leaver-turns-its-move-back.md), which is mended. Moves also end when the leaver is heard only now and then,
has no room, or has lost its rows; `wrong_rows.rs` has those scripts.

## Comparing a source that stays

With every node up, can one wrong row and a change of the range make money? A split copies nothing, and an ordinary move copies the leaver, so those cannot.
A move whose leaver gives no copy can, and so can an added replica: the copy seconds its source, and an overdraft to another range is confirmed. `two_parts/copies.rs` has all four stories.

| option | verdict |
|---|---|
| The newcomer votes at once, but abstains until its rows have been compared | It would cover a dead replica too, and delay no repair. But the mark must outlast restarts, splits and further copies, and every place that sends a part or a page must heed it. Not built. |
| Every newcomer waits for a comparison | A repair would stay on two disks for one more round of consensus for each 512 rows, and two survivors that differ still need an operator. |
| **Only a newcomer whose source stays waits, and only while all replicas are up** | Chosen. Ordinary moves and repairs cost no more, and three replicas can always rule. |

A page ends as soon as a majority has borne the source out, since the leaver that was too slow to copy would be too slow to compare.
The wait is one round of consensus for each page. In one run on a busy machine, five real nodes with 170,000 rows went from three replicas to five under 1,000 transfers a second. They compared 550 pages within 13 s, and the audit passed. A page that nobody bears out for 30 s ends the comparison, so that no move waits for ever.

What is left takes a second fault in the range: a replica that is dead, down or damaged during the copy, a voter that was away for so long that it needs a copy, or those 30 s.
