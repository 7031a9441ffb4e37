# Quiet adds pass one another

Status: current.

The rules are Q1 to Q6 of [the protocol](../../docs/internals/optimisations.md#tallies). The idea is O'Neil's escrow, with exact reads taking turns.

## The problem

An attempt holds its cells until every range's part has come. That caps the rate of a chain of hot keys, and it spreads one fault to every busy account.
These are single runs of `tessera-rig`: 600 nodes and 150,000 transfers a second in virtual time, with processors that take no time. *Before* is `83d66be6`, and *after* is the first form of tallies, `dba052c5`.

| every hop takes 1 ms | cap before, a second (computed) | p99 before | p99 after |
|---|--:|--:|--:|
| Zipf, a fifth across ranges | 530,000 | 7.1 ms | 6.6 ms |
| Zipf, all across | 104,000 | 113 ms | 6.8 ms |
| one payer makes half | 146,000 | 18 ms | 6.6 ms |
| one merchant takes half | 34,000 | 65% fail | 6.8 ms |
| a fee account in each | 9,700 | all fail | 6.9 ms |

We had taken the cap for the main trouble. At the usual mix it is not: with 0.5 ms between zones and 0.1 within, even the merchant's p99 only goes from 3.9 to 2.9 ms, though 45% of the fee account's transfers failed before.
Faults matter more. These are the shares of *other* transfers that were refused or took over 20 ms in the first second of one.

| one range of 600 | before | after |
|---|--:|--:|
| loses its majority, with a transfer to the hottest account in doubt | 45% | none |
| the same, beside 50,000 reads and 1,000 statements a second | 46%, and 34% of reads fail | 0.4%, and 7% of reads fail |
| falls silent, and holds the fourth hottest account | 44% | none |
| is the hottest, and its coordinator freezes for 100 ms | 12% for 25 ms | none |

In an earlier prototype the first row stayed at 54% when only the payee's add was quiet, and at 34% when the 100 hottest accounts began empty. So debits must pass too, and they can only while the balance covers them.

## Weaker rules, and how each fails

T has the lower timestamp and U the higher. The scripts are in `schedules/tallies.rs` and beside it.

| rule | what goes wrong | mutant |
|---|---|---|
| test only the passer's window | U's debit makes T's guard fail on one replica and not on another | `Q2-own-window-only` |
| go by the net sum, or overlook waiting debits | a debit is judged before a credit that it depends on, or two debits each find the whole balance | `Q2-net-sum`, `Q2-overlooks-debits` |
| leave overflow out of the window | two credits that each fit overflow together | `Q1-no-overflow` |
| count a tally's digits against the limit on reading | one replica finds 99 and another 100, so their parts differ | `Q1-counts-digits` |
| pass a reader, who gets the value as of its timestamp | U is answered, a client finds T missing in its other range, and the reader sees T without U | `Q2-passes-readers` |
| let adds commute in votes, as in Generalized Paxos | a late T changes the value but not the version | `Q3-commute-in-votes` |
| replay sums | replicas add in different orders, so one's sum erases another's add. The same goes for halves, patches and bookmarks | `Q4-replays-sums`, `Q4-sums-over-half`, `Q4-sums-behind-bookmark` |
| replay deltas in any order, or only the forgotten ones | a debit goes in without the credit that it relied on, and a waiting guard fails there | `Q4-deltas-in-any-order`, `Q4-blocks-without-exceptions` |
| take lost rows back after a replay | the hole was given its source's sum | `Q4-takes-back-unsummed` |
| drop a row from memory once the store has its version | the store has U's version without T | `Q4-drops-integers` |
| leave R7 as it was | one reader sees T without U, and another U without T | `Q5-as-before` |
| trust a version that came by a start, a copy or a block | T commits below it, a version guard holds, and a put erases T | `Q5-trusts-journal`, `-copies`, `-blocks` |
| withdraw a share that only reads | its attempt may write elsewhere | `Q6-by-share` |

Two simpler designs were rejected. Not passing during a move or a copy stalls the hot key for as long as an add is in doubt, and still loses money, since the passing may come before the move.
Copying in place of replaying costs a whole range for each short absence.

Five bugs were in the first form: [an add counted twice](../bugs/add-counted-twice.md), [a panic](../bugs/withdrawn-read-panics.md), [a lost wake-up](../bugs/calm-adds-sleep-after-a-copy.md), and [two in withdrawing reads](../bugs/only-coordinators-withdraw.md).
We had also meant to promise that the later of two writers of a key has the greater version. That is false: U is answered, a client finds that T has not happened, and T then commits below U.
What holds is that a key has the greatest version of its writers, and that one which was sent after another was answered has the greater.

The quiet add is a separate operation, in `tessera txn` too, because programs read the sum that `add` returns.

## Costs

- **Reads.** With 150,000 Zipf reads a second beside the transfers, their p99 in the rig was 3.8 ms before tallies, 5.3 with them, and 6.9 now that they are [confirmed](../bugs/only-coordinators-withdraw.md).
- **Instructions.** The first form cost the protocol 7% more on a quiet transfer, and 4% more on an exact one. Finding the windows takes about 3,000 a transfer over all its replicas: doing it twice raised a rig run of 10,000 transfers from 4,609 to 4,639 million under Cachegrind.
  We guessed that this could simply wait until a queue has two waiters. But the same pass tells whether a use is a tally at all, which every evaluation needs, and a queue has no way to its first waiter's body. It would take a bit for each cell in the body's format, so it was left.
- **Overload.** A calm queue is never refused. With a merchant taking half of 40,000 a second, the first form committed 9,365 a second where `83d66be6` committed 33,137. That is left to flow control.

## On real processes

The first form, with all nodes on three cores:

| | before | after |
|---|--:|--:|
| a hot account is in doubt: other transfers that commit | 45.5% | 100% |
| a merchant at 2,000 a second on six nodes: p99 in three runs | 14, 17, 14 ms | 40, 15, 15 ms |
| the same, offered 15,000: commits a second | 11,100 to 13,200 | 9,200 to 13,700 |
| a merchant at 3,000, with about 65 moves and a kill: p99 in one run | 475 ms | 141 ms |
| a node is down for 10 s at 8,000: time until it is ready | 5.0, 3.7 s | 4.8, 3.2 s |

Those merchants are bound by the processor, so their rate gains nothing. In the run at 9,200, 1,238 transfers ended in errors.

These are single runs of `ac4d6f3b`, in which reads are confirmed, on four cores of a busy machine:

| | plain adds | quiet adds |
|---|--:|--:|
| `a-hot-account-in-doubt-stops-other-accounts.py`: other transfers that commit | 47.2% | 100% |
| 3,000 transfers a second pay a shared account and one of twelve busy ones, and a move parts those ranges: answered within a second afterwards | 41%, with up to 54,000 refusals a second | 100%, with none |

## Checking

The history checker orders a key's writers by a list that each appends to, and that append makes them wait for each other. So making its adds quiet tests deltas, but never passing.
The simulator's reference model (`run --tallies`) is exact, but needs to see inside the nodes. So every seed and the harness now also have four balances that only quiet transfers change.
Whatever is read or declined must fit the transfers that had ended and those that had begun, and each look at all four must add up to zero. That does not find every cycle, which is left to the reference model.
In 1,200 ordinary seeds, 57,504 tallies passed, 4,725 were replayed and 12,306 reads were withdrawn.

The scripts for a version from a block and for a copy since the probe show only that Q5 turns the read down. We found no schedule in which leaving either out gives a wrong answer:
a replica that has followed a quorum past the block's fence knows every add that can still commit. No script has a replica turn steady while a block waits for rows.
