# Making one attempt cheaper

Status: current.

## The problem

On 600 ranges [bundles gain nothing](../measurements/timing-each-change.md), so a transfer costs what one attempt with one rider does. That was about 140 µs, over half of it on the protocol thread, against a target of 80.
The profile has no hot spot.

## How it was measured

`benches/transfers.rs` runs six nodes on one thread, at 150,000 transfers in a second of its own time. It now also has skew, a share across ranges and a dead node.

    valgrind --tool=callgrind --toggle-collect=transfers::measured transfers 20000 0 600 20 zipf

**Its long runs had been wrong.** Its store answered every load with the same row, so replicas that had kept a balance differed from those that loaded it, and the profile showed disputes. It now keeps the balances.

The host had 50 to 160 runnable threads on 32 cores, and no hardware counters. Misses were found as the source lines on which `perf`'s samples pile up.

## What an attempt took

| for a transfer, on all nodes | in one range | a fifth across | all across |
|---|--:|--:|--:|
| instructions before | 143,000 | 169,000 | 275,000 |
| instructions after the first two steps | | 152,000 | 245,000 |
| messages, those of a node to itself included | | 27 | 60 |
| facts | | 7 | 13 |
| allocations before | | 23 | |
| searches in the map's trees before | | 14 | |
| lines that miss a simulated cache of 1 MB | | 1,200, a third of them in copies | |

At three instructions a cycle, 169,000 are 18 µs. The benchmark took 62, so **the rest is waiting for memory and for code**, and instructions alone mislead.
Each attempt has a record of 832 bytes and five slots of 296 on each replica, and a call of 928. It comes back to them after each sync and each hop, when they have gone cold.

## What each step gains

The last two columns are µs in user mode, of builds that ran side by side. Each cell has every run. **They show a direction, and no more.**

| step | instructions | at a load of 50 | at a load of 150 | the same, all across |
|---|--:|---|---|---|
| before | 169,000 | 63, 63, 62 | 62, 78, 89 | 132, 119, 105 |
| 1. flat tables, timers, and inlining | 150,900 | 68, 43, 58 | 72, 46, 76 | 118, 103, 120 |
| 2. two allocations fewer, and a node's own messages warmed | 151,500 | 54, 45, 46 | 68, 59, 76 | 117, 111, 91 |
| 3. fewer misses across ranges, beside the new notes for traces | 152,500 | | 74, 58, 71 | 99, 101, 73 |

None of them changes `tessera-sim digest`. Their parts were judged by their own lines of the profile:

| change | before | after |
|---|---|---|
| The map answers `range_of` and `electorate` from flat tables. | 5.2% of the samples, and 4,500 instructions | about 1.5%, and 1,200 |
| A replica that falls idle does not set the same timer again. | 1.7% in the heap of timers | 1.0% |
| A vote across ranges asks a steady replica, and not its streams, whether it is stranded. | 0.7% | not among the first 45 lines |
| The reserve is looked at only by a node that is full. | 0.6% | the same |
| A key is hashed in one write, without its length. | 4,900 instructions | 3,900 |
| Delegates are chosen among bits. | 2,100 instructions | inlined |
| An outcome row fits inline, and the end of a delegation is not noted. | 4 allocations | none, for 24 bytes more in each row |
| A thread gets back the small blocks that it freed last. | 4.2% of a live thread in `_mi_page_malloc_zero` | 1.4%, together with the rows above |
| The clock's four medians a turn need no sort. | 23,000 of 600,000 instructions a transfer in the rig, where turns are tiny | not counted |

**The tables** cannot be persistent, and an epoch must stay cheap. So a map builds them only after as many searches as it has ranges, and never beyond 8,192 ranges.

**The allocator** hands out a page's other free blocks before one that was just freed. So even a vector that lives for a microsecond was a miss. Each thread now keeps seven blocks of each size up to 1 KiB.
jemalloc does that by itself, but the bounds on a node's memory were all worked out with mimalloc, so it was not tried.

## What lost, and wrong guesses

- **Letting a range's requests wait for each other.** Clients do send them all to one coordinator. The benchmark can submit them together, which is the most that any such rule could gain.
  Waiting up to 4 ms took 169,000 instructions to 161,600, and 8 ms to 156,100. The hot ranges are bundled already, the others have 140 requests a second, and transfers across ranges never meet. It was not built.
- **Keeping a quiet range steady while its fence waits.** Today nearly every attempt there is followed by a tick that goes the long way. [A patch](steady-quiet-ranges.patch) ends that, and took the rig from 610,000 instructions a transfer to 598,000,
  with `--nodes 6 --ranges 100 --rate 1000`. It shifts every seed, and on `a5665f5d` two then failed: 1900 with "a wrong row stays", and 14 of the second faults in `scattered_damage` with a request that never ends.
  The first is an older fault. A replica journals an effect in full if its vote came before the last checkpoint, and after a restart it has no check for that effect, so no dispute is raised.
  In the second, both sources of a refill kept restarting. It was not traced to its end, so the patch is not in.
- **Fences, floors and checks** were thought to matter on 600 ranges. At the peak they take about 3,500 instructions a transfer, or 2%. Rarer fences would outlast the journal's ring, which holds a second and a half there.
- **Large enums** were blamed for `memmove`. A message has 128 bytes, and all moves of structs come to about 1% of a live thread. The rest is letters, facts and writes going to memory that is cold.
- **Checking a message without moving it** saved nothing that shows. The instructions went into its caller.
- **The slow path** has nothing to cut. With one of six nodes dead, the benchmark took 84 µs against 81, in single runs, so a survivor pays chiefly because five share the work of six.
  On three live nodes, what grew were allocations (2% of the thread), the note of missed keys (1.3%), and ticks that go the long way (3%).

## What is left

None of this was timed on a quiet machine, and the target is **missed**. A full bundle still takes 92,000 instructions a transfer, for what is done to each of five cells on each of three replicas. No function has 4% of the time, but for `memmove` and the reading of letters.

- Prefetches take 3 to 5%, since the memory cannot keep up with them. Only smaller records, slots and calls would help. A slot's queue could lie elsewhere, for perhaps 1.5%.
- An attempt across ranges spends twelve messages on learning that it may be forgotten, and eighteen on notices. Those need another protocol.
- A turn that does next to nothing still takes some 5,000 instructions, and on many nodes a transfer takes 24 turns.
