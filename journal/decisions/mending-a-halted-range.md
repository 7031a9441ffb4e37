# Mending a halted range

Status: current.

A halted range gave no rows. So a bad block on the right replica kept it down, a straggler's right row could not be used, and the way out that was left, keeping the wrong replica, undid confirmed payments. Two expected failures showed the first two.

Seals change what can be known: **any rows that add up to a replica's own seal are those that were last written there,** whoever gives them. `tessera range mend` rests on that.

## Options

| option | outcome |
|---|---|
| Replicas mend themselves, as in the prototype | Seals that have missed a write are met by a straggler's rows, which undoes a payment. A missed deletion brings its row back. So only an operator mends, after seeing the list. |
| The replicas send each other stretches | It needs two messages, paging, retries and a way to return the list, all in the state machine. |
| Add the rows up outside the store, from a stretch's seal | This was the first plan. The store has three families of keys, each with stretches of its own of up to 64 MB, and outcomes count by periods. So the store does the search. |
| **The command carries the rows, and the node checks them** | Chosen. No peer message is new. The command reads both stores' rows, and offers the differences. The store finds which fit, and the state machine takes those only if its replica has not written since. |

For each stretch the store tries each single row, all that it lacks, and all. So it does not mend two wrong rows in a stretch in which the giver also has a stale or wrong one. Nor can anything mend a row that was written over while it was wrong: that gap belongs to no row.

## When it asks for force

- **A row goes back, or is deleted.** That is what a seal which has missed a write looks like.
- **A transaction has read the wrong row.** Its other writes may be wrong, and they add up. The mended replica would then pass for sound, and could be kept without force. The first form of this rule refused every mend on real processes, since the attempt by which replicas compare a key reads it too. That one writes nothing, and no longer counts.
- **Keeping a replica that is convicted or outvoted.** A replica that has yet to finish its proof is not kept either, or an operator who is quicker than the disk would get round the rule. The command waits for that proof, which takes about five minutes for 20 GB.

A forged row shows no objection, so keeping its replica can still undo a payment. That is the stated limit of one witness against one.

## What real processes showed

- A wrong row that is planted in a stopped node is found as that node starts, if its stretch has yet to be cut at the ranges' edges. The node was repaired before the test could kill the third replica, so the tests cut the stretches first.
- An independent, model-run test followed the first manual word for word, and made 8,000,000. No rows had fitted, nothing named the wrong key, and the operator kept its replica by force. The right replica then returned, and the manual said to keep the same node, which no longer needed force.
  The command now lists the keys that differ, a forced keep says which keys did not add up, and the manual says to decide anew. Nothing remembers that a replica was kept by force.
- A hole is ended only by a clear, which also ends the change log's stretch there. If no other replica has marked that time, the archive gets a gap, as after a patch. This is from the code, and has no test.

## Figures

The simulator's operator now mends before it keeps. In storms under `--harsh-wrong-rows --without late-fences`:

| planting | seeds | a mend was enough | a replica was kept | failed |
|---|--:|--:|--:|--:|
| forged | 600 | 1 | 77 | 0 |
| stored, repeatedly | 900 | 3 | 9 | 6 |

Five of those six had wrong rows on two replicas. In the sixth, 7400613, the wrong replica was a lone witness for 0.3 s, which is a stated limit that the storm's excuses miss. In none had a mend or a winner's word been used before the fault showed.
On real processes the tests of the command take about 12 s side by side, most of it the wait for a halt. It was not timed on a large range.

## A bug that the storms found

Three of the first 600 storms with repeated plantings never ended. A replica keeps 16 closed disputes, and took any other for news, which it sent to all holders. With 34 in flight, each pushed another out, and their number doubled at every hop: 11,771 messages in the last 20 ms of one trace.
The rule is older than seals. [A fix for the comparer's disputes alone](seals-in-the-protocol.md) came first, but a script showed the same with 20 settled ones, so this rule has replaced it. Keeping them for some seconds would only have raised the number. A replica now passes on no closed dispute that it has merely been told of, since those who knew it open have done so.

## A seed that needed an operator

Before seals, one of 3,000 ordinary storms stayed halted. A dispute ended without a winner as the right replica's generation retired, so its heir was second-hand, and one witness faced one. Those storms have no operator.
`a_wrong_row_beside_a_second_hand_heir_needs_an_operator_only_if_it_is_forged` stages that standing, by a shorter way. The seal now settles it, and ordinary storms forge no row.

**Changed tests.** `a_replica_with_a_bad_block_can_be_kept` now mends, has a row in its hole, and passes. `a_replica_that_is_behind_can_be_kept` mends too, and its old form stays as the limit for a forged row. Three scripts and the storms' operator keep by force, where they kept a convicted or outvoted replica.
