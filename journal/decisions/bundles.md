# Bundles: one attempt for the requests of a turn

Status: current.

## The problem

A range is served by one thread on each replica, and every request paid for its own votes, record, timer and messages. On one hot range those were all alike,
and arrived in the same turns. A prototype that put them into one attempt took such a range from 52,000–64,000 transfers a second to 90,000–98,000.
But its riders shared a version, so they could return no rows and test no version, and a change feed could not tell them apart. It also had a second evaluator, no pairs of ranges and no expiry.
[The protocol](../../docs/internals/optimisations.md#bundles) has the rules that were built, B1 to B6.

## Choices

**A rider's version.** A version is 24 bytes: the timestamp, and the attempt's time, coordinator and boot. Stored rows and clients' guards fix that form.

| option | verdict |
|---|---|
| add the rider's number to the timestamp | Votes are one above their conflicts, so the next attempt would land among the riders. Every vote would have to reserve 64. |
| add it to the attempt's time | Two conflicting attempts can share a timestamp, with times a few nanoseconds apart. Their riders would interleave. |
| a 25th byte | Changes the store, the API and every cursor. |
| clear the boot's low six bits | Weakens every other use of the boot 64-fold. |
| **add it to the boot** | Only two lives of one node, with the same nanosecond and boots less than 64 apart, could interleave. Boots are drawn so that the sum cannot overflow. |

With distinct versions, anything can ride: exact adds, puts, gets, version guards, premises and deadlines. Scans do not, since they stand in no queue and are confirmed.
Reads ride only with reads, because only a read-only attempt can be withdrawn.

**Pairs of ranges.** What rider 2 finds in one range may depend on whether the other range declines rider 1, and parts are exchanged once.
A round for each rider would lose the gain, and riders on distinct keys only would leave out the hot account. So each range assumes that a rider commits, and says which later ones rest on that.
The ruling sends those back if it was wrong. That alone would make each declined payment to a merchant send back all that follow it, so a tally inside its window assumes nothing.

**A blocked rider.** Applying riders one by one would end the rule that an attempt is applied or not, on which floors, blocks and copies rest. So blocked riders are kept out beforehand.
Leaving out every request whose queue is not empty would leave out the hot keys, where the last bundle still waits. Requests are instead grouped by the keys on which they would meet an attempt that may be slow.
Voters cover the queues that the coordinator cannot see, but only for attempts that are 20 ms old, or exact adds to a hot key would be refused all the time.
Behind a younger one they [withhold their votes](../bugs/a-transfer-in-doubt-freezes-the-accounts-of-its-neighbours-in-a-batch.md). A bundle can still be caught whole if its debits together exceed a balance that covers each.

**Large values.** The first rule let a bundle read 1 MiB and be paced as one heavy attempt. Seven scripts on memory failed, since 64 appends to a 16 KiB list went to the store at once, and the other riders would have waited with them.
Now a rider over 8 KiB is sent back. Traffic of large values would then pay two attempts a request, so a bundle that was mostly in vain makes the next 16 requests for each rider go alone.

## Figures

Instructions for a quiet transfer in `benches/transfers.rs`, on all six nodes together, under callgrind. A turn has 75 transfers, and a fifth pay anyone. `verify-all-writes` was off.

| ranges | before | first version | after tuning | bytes of wire, before and after |
|---|--:|--:|--:|--:|
| 1 | 119,500 | 97,900 | 91,700 | 1,251; 850 |
| 6 | 144,800 | 129,300 | 122,800 | 1,642; 1,254 |
| 600, where few ride | 154,100 | 174,500 | 167,800 | 1,749; 1,734 |

**A request that rides alone pays for the others.** Tuning gave updates and claims iterators that are inlined, and spared a lone rider the copying and resetting between riders.
A second round, which forced more inlining and gave the ruling a short way, gained nothing. What remains is spread over the evaluator, the sorting of a turn's requests by range, and the ruling. In a full bundle the profile is flat: copying is 13%, SipHash 8%, and slots and evaluation most of the rest.
Those are paid for each cell, so larger bundles would gain little, and a turn still takes 64 requests.

The first version alone, `7337f3c0` against `0aeab6cc`, on 32 quiet cores with a million accounts. These are three alternating runs of 6 to 10 s, and every audit was clean.

| | before | after |
|---|--:|--:|
| three nodes, three ranges, closed loop: transfers a second | 61,000; 65,000; 66,000 | 83,000; 92,000; 96,000 |
| the same: µs a transfer | 88 | 68 |
| one account pays half of 75,000/s, open loop: its transfers a second | 28,000 | 34,000; 38,000; 36,000 |
| the same: transfers given up | 35,000; 48,000; 27,000 | 3,800; 0; 0 |
| six nodes, 600 ranges, Zipf, closed loop | 68,000; 77,000; 78,000 | 66,000; 78,000; 69,000 |
| the same, offered 100,000/s, which overloads both | 84,000; 97,000; 96,000 | 81,000; 93,000; 97,000 |

**So bundles gain two fifths where ranges are hot, and on 600 ranges nothing, or lose a few percent.**

Three real nodes and the generator on four cores, with 100,000 accounts, for 5 s. The host had 50 to 85 runnable threads on 32 cores, and one build varied by half from run to run.
**Only the direction can be believed.** Every audit was clean.

| 1,024 clients | before, a second | after | riders in a bundle | protocol thread, µs a transfer |
|---|--:|--:|--:|--:|
| one range, one account pays half | 16,200; 20,100; 18,200 | 19,500; 28,600; 25,500 | 61 | 82, 82, 67 before; 56, 54, 43 after |
| three ranges, Zipf | 8,500 | 13,200 | 15 | |
| the same with exact adds | 10,400 | 11,400 | 5.5 | |
| 150 ranges, Zipf | 5,400 | 8,900 | 2.9, for half of the transfers | |

In the rig, turns take no time unless costs are given, so no bundle forms and 600 nodes give the same figures as before. With 5 µs a packet, 2 a message, 3 a request and 10 a turn:

| single runs | before | after |
|---|--:|--:|
| 60 nodes, 150,000/s, one account pays half: failed | 20.4% | 10.9% |
| 30 nodes, a silent range with a quiet add to the hottest account in doubt: others that failed | 0.04% | 0.04% |
| the same with exact adds, and the 500th account | 41.5% | 40.3% |

## Open loops

The prototype's open loops were bad: a p99 of 676 ms at 60,000/s, and lost transfers at 75,000/s, where its closed loop gave 68,700/s. The second was simply over capacity.
For the first, **a bundle's size follows the queue**. On one range, bundles had 4.6 riders at 10,000/s and saved no processor time (260 µs a transfer before, 263 after; p99 15 and 18 ms).
They had 61 only behind a standing queue of 1,024. So a closed loop's rate is reached only with a closed loop's waits, and 87% of it leaves nothing with which to work off a stall. That is inferred, and not shown.
One run here at 20,000/s had a p99 of 537 ms against 22 ms before, but its generator was itself 43 ms late for want of a core. It proves nothing either way, and on the quiet machine the hot account's open loop was better with bundles.

## Wrong guesses

- A coordinator that hears late was thought to be the only one at fault in its script. Its *victims* were bundled too, so one key held up ten. Its attempts now count as slow ones.
- The first evaluator gave a cancelled id a version. Seventy seeds in a hundred said so.
- A report of stuck attempts named one request. An operator who ends an orphan needs them all, so it now lists every rider.
