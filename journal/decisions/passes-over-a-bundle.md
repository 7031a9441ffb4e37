# Fewer passes over a bundle

Status: current.

**The aim was half of the protocol's instructions for a transfer in a full bundle. We took off 28%, and about a sixth of its time on real nodes.**
What is left has no hot spot, and real nodes spend most of their time waiting for memory.

## The problem

This goes on from [what a transfer costs apart from its attempt](cheaper-riders.md). With few, wide ranges, bundles are full, and a transfer costs what its cells do. `benches/transfers.rs` with 38 riders a bundle took 125,000 instructions
a transfer on all six nodes. A replica evaluated each rider with rows that it cloned, parsed the resulting updates six times, and walked a bundle's 175 slots about twenty times.

    valgrind --tool=callgrind --toggle-collect=transfers::measured transfers 20000 0 6 0 3 zipf

The counts are of builds with 32 units of code generation. One with a single unit, as is shipped, took 2% fewer. Callgrind counts a long copy as one instruction a byte,
which is about 11,000 of every total here. The machine had 60 to 130 runnable threads on 32 cores, and no hardware counters.

## What each change gains

The first six were built together, so each one's gain is the count of its own functions before and after.

| change | before | after |
|---|--:|--:|
| The evaluator changes cells in place, and undoes a rider that fails. An integer is parsed once, and no row is made for a put. A forecast spells no updates. | 23,200 | 11,700 |
| It notes where each rider's updates end, so they are not parsed to add the outcomes. | 3,800 | 1,900 |
| One pass takes an update to its slot, the store's writes and the check. The clock is read once, and not for each cell. | 27,500 | 20,900 |
| A bit for each slot says whether it has several waiters, and the passes that look for rivals read only those slots. | 8,200 | 2,200 |
| A bundle is run once for all the cells that wake it, and stops at its first missing row. | 7,800 | 2,700 |
| Tallies are joined without sorting. | 3,500 | 2,900 |
| **all of those** | **125,200** | **90,300** |
| SipHash is inlined, a body is checked in one pass, and tallies are taken from the queues and not worked out again. | 90,300 | 88,300 |
| One preimage for each key of a bundle, which also saves 91 of 2,064 bytes of journal. | 88,300 | 87,400 |
| What [scans](scans-in-wide-ranges.md) need of each slot, and other changes that landed meanwhile. | 87,400 | 89,700 |

| the same benchmark | before | after |
|---|--:|--:|
| 6 ranges, none across | 125,200 | 89,700 |
| 16 ranges, a fifth across | 152,800 | 125,900 |
| 600 ranges, a fifth across | 194,800 | 182,700 |

The first cost was a plain defect. Each cell that was loaded queued its bundle again, so on real nodes a share was run 45 times. The benchmark's loads all come in one turn, and show little of that.
A prototype gained 1 to 5 µs by it alone. A repeat is looked for among the last 32 entries only, since a restart lists every unfinished attempt.

**The bytes are the same.** Over 200 seeds, `tessera-sim digest` did not change with the evaluator and the passes, once the size of a record was pinned, which counts against the simulator's
small limits on memory. Nor did it with the next row. That matters, since replicas of two builds compare hashes of their effects. Waking a bundle once and joining preimages do change it.
The seeds found one mistake: after a split, an attempt's slots can lie in another lane than its new executor.

**Joined preimages need no new form.** No replica ever has a row as it stands between two riders. So their writes count as one, with the last rider's version and the sum of the deltas.

## On real nodes

Two clusters of three nodes ran side by side, each on four cores of the busy machine, with a million accounts, three ranges and 2,048 clients. No transfer crossed ranges.
The later build also has other changes of the same day. Every audit was clean. **Only the direction can be believed,** and there is no figure from a quiet machine for these changes alone.

| | before | after |
|---|--:|--:|
| the protocol's thread, µs a transfer | 27.1, 24.6, 25.4, 28.5, 28.9 | 21.7, 23.5, 22.0, 19.3, 23.3 |
| all threads of the nodes | 67, 61, 58, 49, 58 | 51, 56, 56, 50, 47 |
| thousands a second | 46, 51, 43, 25, 32 | 41, 43, 41, 41, 33 |

The builds changed cores after the third run. Both waited for cores about as long as they ran, so the rates show the neighbours.

## The roofline

A C program that only copies, sums and hashes what a rider needs, and misses the cache for its two balances, takes 600 instructions and 0.25 to 0.29 µs for one replica.
So three replicas need about 2,000 instructions and 0.8 µs. We are 40 times above that in instructions, and over 25 times in time. It has no parsing, votes, preimages or checks.

| what is left, in thousands of instructions | |
|---|--:|
| applying, with preimages (4), seals and checks | 20 |
| making, queueing and releasing slots, with their hashes (3) | 18 |
| copies | 13 |
| evaluating four times, and the outcomes | 13 |
| the coordinator | 11 |
| the rest | 15 |

## What lost, or was left

- **A second evaluator for transfers.** The prototype had one, and gained 2.7 to 3.5 µs. The general one now does what that did, so nothing must be kept equal.
- **Marks in place of slots,** for cells that are written once. The prototype gained 2 to 3 µs for ledger rows, and 1 to 3 for outcomes, but part of that was in the passes that now skip such slots.
  We estimate that 8,000 instructions are left to gain, which is a tenth of the protocol and a thirtieth of a transfer. Reads, scans, fetches, copies and splits would all have to meet marks, and a
  mistake there loses an answered write. They were not built.
- **A quicker hash.** A universal hash under a secret key would save about 2,000. It makes no claim against a caller who [times its requests](../bugs/keys-with-one-hash.md), so SipHash stays.
- **One fact for a bundle's preimages,** in a compact form. We estimate 1,500 instructions and 150 bytes, which is not worth a format.
- **No forecast for a large bundle.** It would add a round trip between machines. A forecast now costs about 2,500 instructions, and did 5,800.
- **Letting transfers across ranges wait for company.** This looked like the largest gain. On six ranges, a fifth of the transfers caused seven tenths of the attempts, since one turn seldom has two for a pair of ranges.
  So they waited five times as long as packets lately had, and at most 20 ms. Shares fell from 0.80 to 0.53 a transfer there, but the time did not follow.
  Side by side on 16 ranges, the protocol took 51, 52, 53, 41, 47 and 58 µs with the wait, and 46, 44, 40, 45, 46 and 46 without.
  In the rig nothing changed at 150,000/s, and at an overload of 300,000/s, 8% failed in place of 22%. With 16 ranges there are too many pairs: gathering for 12 ms, and not for 1, took the benchmark only from 130,500
  to 113,800 instructions. [The patch](pairs-wait.patch) is kept. It deserves a run on a quiet machine, with 8,192 clients on 16 ranges.
- **Stars for any payer's range** would halve those shares. One range in doubt would then hold up the keys of transfers that do not use it, which B5 forbids.

## Wrong guesses

We took the protocol to be bound by instructions. The benchmark takes 12 to 17 µs a transfer, but real nodes take 22 to 45, and their samples pile up on the first touch of a slot, a record, a call or a fresh allocation.
No line has over 2.5% of them. With thousands of requests under way, all of those leave the cache between one turn and the next. The next gain must come from fewer and smaller things for each cell and each attempt,
or from fewer turns, and not from tighter loops. A slot has 320 bytes, and a record 704, from 840.
