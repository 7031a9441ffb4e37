# A transfer's CPU time, by cause

Status: a record of `ec2cf762`.

**No cause has a tenth, and nothing that we tried in the code gained over 2% on the usual mix.** The targets of 300,000 transfers a second, 70 µs and a p99 of 15 ms are still missed.
Twelve ranges, and three protocol threads, each seemed to gain 8% in one run, which was not repeated. [One coordinator for a pair of ranges](../decisions/one-coordinator-for-a-pair.md) helps where most transfers cross.

## The method

[The profile is flat by line](../decisions/the-turn-at-its-limit.md), so we added its samples up by the innermost file of ours, and the copies and allocations by their callers.
The clusters had five or six nodes, 16 ranges and 3,000 to 4,096 clients, on five cores of a machine with 90 to 200 runnable threads and no hardware counters.
Two equal clusters that ran side by side differed by a tenth, so only shares and counts can be believed there. Figures that say *quiet* are from 32 cores, with 4 million accounts and rows of 4 s.

| % of all samples, the generator's included | |
|---|--:|
| the protocol's threads | 61 |
| the store's | 16 |
| the clients' thread | 11 |
| the generator | 9 |
| the journal | 3 |
| **across those threads** | |
| the kernel | 17, of which 7 is sleeping and waking |
| `memmove` | 5.7, of which the largest caller, the join of the lanes, has 0.4 |
| the allocator | 4.5, of which the largest caller has 0.3 |
| the protocol's prefetches, which wait for memory | 2.1 |

On one thread the protocol takes 127,000 instructions for a transfer, and 223,000 if all cross ranges. Those would be 12 µs at three a cycle, and real nodes take 65 to 80.
So a turn finds both its data and its code cold, and the cost follows the number of turns and wake-ups more than the work in them.

## What was tried

| change | result | |
|---|---|---|
| thin LTO | 97, 116, 94, 89, 94 and 90 µs, against 96, 96, 93, 80, 99 and 95 beside it | lost |
| a depot through which threads pass small blocks by the array, with the next one prefetched | the allocator fell from about 4.5% of the samples to 3.1%. Quiet, and with pairs: 180, 189 and 195 thousand a second, against 170, 156 and 195, and 173, 188 and 192 with neither | not kept: 1 to 2% for 130 more lines around `unsafe` |
| prefetching the slots whose rows the store has just taken, and not cloning those rows | 1.2% of the samples to 0.55%, on small nodes | not kept: the usual node does this only for far larger rows |
| 12 ranges for 16 | quiet, one run: 213,000 a second at 99 µs, against 195,000 at 109 | unproven |
| three protocol threads for four | the same: 211,000 at 97 µs | unproven |
| two | 183,000 at 94 µs, with a p99 of 56 ms | lost |

The machine was getting faster during those single runs, so no default was changed for them. `TESSERA_LANES=3` deserves three alternating runs.
[The patch](cpu-by-cause.patch) has the depot and the prefetch, with the switches that the trial read from its environment.

**The profile-guided build's gain is not in inlining across crates,** since thin LTO gains nothing, as fat LTO [did not](../decisions/profile-guided-optimisation.md). That leaves the layout of hot and cold code, which fits the cold turns
above, and which no attribute can give to some thousand functions. A profile in the repository would bring it to `make build`. But it fits one compiler only, goes stale with each change, and would compile for size whatever the training does not run,
in the tests too. The packages and the image have the optimized build already.

**The autopilot still gives six nodes 16 ranges.** It halves ranges until there are two for each node, so it passes 12. With 40 million accounts and a move under way, 12 ranges gave 197,000 a second and 8 gave 188,000.
At 150,000 a second both had a p99 of 200 ms, from the moving range, in one run each that followed the loading. That is too little evidence for wider ranges by default.

**`across` is no costlier than in 0.9.0 at equal queues.** The 205 µs against 182 were at a fixed rate, which 0.9.0 met only with a p99 of 186 ms, and so with fuller turns.
In closed loops side by side it took 175, 182, 189 and 182 µs, and 0.9.0 took 245, 161, 189 and 210.

## Mistakes

- Six nodes on five cores are started as small ones, with other limits and without the thread that would open the depot. Our first comparisons of it compared a build with itself, and one showed a loss of 4%.
  The table of shares is of such small nodes too, and its line for the kernel of a build from some hours earlier.
- `perf record` beside a second cluster made the profiled one up to 60% costlier, so such pairs are left out.
