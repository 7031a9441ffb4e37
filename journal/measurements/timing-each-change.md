# What bundles, delegates, windows, lanes and the optimized build each gain

Status: a record of the builds that it names.

## The problem

These changes were built side by side on crowded cores, where a rate varies threefold. We wanted to know what each gains alone, and what limits the open loop's p99.

| Change | Gain, by medians | Cost |
|---|---|---|
| bundles | 42% on three ranges; 32% on a hot payer's account | no gain on 600 ranges |
| delegates | a tenth of the p99 across ranges, in the one quiet pair | no gain in the closed loop; a worse kill in all three pairs |
| verifying all writes | | 1 to 4% of the closed loop, within the noise |
| windows and lines | a shorter median under overload, in four pairs of six | 12% fewer commits when 150,000 a second are offered |
| pinning | better in two runs | far worse in the third |
| three lanes | 44% in the closed loop; a p99 of 19 ms against 81 at 75,000 a second | 45% more CPU at that rate |
| the optimized build | 20% in the closed loop | ten minutes to build |

## The method

Each of four comparisons had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, though its host had other tenants. The variants took turns, three times each.
**Each cell has every run, in order.** Times are in milliseconds, and rates in thousands a second. A p99 is endless if over 1% of the transfers were given up. Every audit was clean.
There are six nodes, 600 ranges and two million accounts unless a section says otherwise. A variant's rows shared a cluster. **They are short, and see little compaction.**

[A patch](timing-each-change.patch) has the script, `compare`. It runs the rows of `scripts/benchmark`, and reads each thread's share of a core during a row's second half. With `top=N`, `perf` also watches the busiest thread for 1.5 s.

## Bundles

No run waited a second for the host.

    compare accounts=1000000 seconds=10 peak@100000 seconds=8 top=14 closed-loop payer@75000 \
        seconds=6 nodes=3 ranges=3 "flags={'moves_per_second':None}" closed-loop

| | | `7337f3c0` | `0aeab6cc` |
|---|---|---|---|
| `peak@100000` | rate | 83.8, 97.1, 96.4 | 81.5, 93.3, 96.9 |
| | given up | 145,614, 0, 39,540 | 153,681, 27,739, 4,214 |
| `closed-loop` | rate | 68.1, 77.4, 77.9 | 65.5, 78.2, 68.9 |
| `payer@75000` | rate on the account | 27.7, 27.7, 28.7 | 34.5, 37.9, 36.4 |
| | given up | 35,258, 48,188, 26,928 | 3,816, 0, 0 |
| three nodes, three ranges | rate | 61.3, 65.0, 66.1 | 82.8, 92.0, 96.4 |
| | CPU, µs | 97, 88, 86 | 73, 68, 66 |

## Delegates, and verifying all writes

**Only the third round was quiet.** The older build's runs waited 59, 244 and 0 s for the host's processors, and the newer one's, which were half as long again, 147, 308 and 1.

    compare accounts=2000000 seconds=6 closed-loop peak@75000 seconds=5 across@50000 seconds=12 kill@55000 seconds=2 one-client

| | | `448f4d02` | `2f55c5dd` | the same, without `verify-all-writes` |
|---|---|---|---|---|
| `closed-loop` | rate | 73.1, 57.0, 83.5 | 73.2, 53.6, 77.8 | 73.9, 69.8, 81.1 |
| `peak@75000` | p99 | 133, endless, 55 | 336, endless, 81 | 328, 381, 803 |
| `across@50000` | rate | 39.8, 31.5, 47.5 | 36.9, 30.3, 49.4 | |
| | p99 | endless, endless, 2,785 | endless, endless, 251 | |
| `kill@55000` | p99 | 85, endless, 27 | 4,358, endless, 48 | |
| | given up | 0, 21,934, 0 | 0, 64,427, 0 | |
| `one-client` | p50 | 1.58, 1.84, 1.33 | 1.59, 1.70, 1.25 | 1.36, 1.33, 1.57 |
| | CPU, µs | 2,726, 3,097, 2,270 | 2,220, 2,409, 1,728 | 1,954, 1,936, 2,270 |

Delegates take a fifth off a lone client's CPU. The rest is no more than a hint, and six nodes are not what delegates are for. We put the second round's 23% for verifying down to the host.

The first variant of lanes, `3c64ccdd`, ran on the same machine, for 3 to 6 s a row. A star marks a run that waited over 40 s for the host.

| Rate | one lane | two | three |
|---|---|---|---|
| `closed-loop` | 72.2\*, 74.2\*, 66.7 | 53.7\*, 94.4\*, 75.0 | 49.8\*, 98.9, 84.8 |
| `peak@110000` | 65.4\*, 109.0\*, 71.8 | 58.3\*, 97.6\*, 72.9 | 47.6\*, 99.2, 87.4 |
| `closed-loop` on three nodes, without moves | 35.1\*, 59.1\*, 39.4 | | 41.4\*, 60.7\*, 44.1 |

**While the host took three to seven cores, lanes lost up to 31%.** We suppose that a join then waits for whichever lane has lost its core.

## Windows and lines, pinning, and lanes

No run waited a second for the host. The last two columns each add one thing to the second. One figure was cut off the output.

    compare accounts=2000000 seconds=6 closed-loop peak@75000 seconds=10 kill@55000 seconds=6 peak@150000 merchant@100000

| | | `3e32d2cb` | `705e8843`, with windows | and `--pin` | `4a7e1c92`, with three lanes |
|---|---|---|---|---|---|
| `closed-loop` | rate | 81.9, lost, 88.5 | 77.4, 77.2, 84.1 | 90.6, 95.6, 79.7 | 111.1, 112.1, 109.2 |
| | CPU, µs | 138, 128, 130 | 144, 144, 133 | 126, 119, 140 | 148, 147, 150 |
| `peak@75000` | p99 | 55, 56, 54 | 81, 1,221, 69 | 17, 50, 4,358 | 18, 20, 19 |
| | CPU, µs | 140, 145, 144 | 140, 142, 144 | 140, 145, 142 | 207, 206, 204 |
| | busiest protocol thread, % | 93, 97, 96 | 94, 100, 96 | 88, 92, 100 | 84, 84, 85 |
| `kill@55000` | p99 | 31, 159, 33 | 26, 30, 136 | | |
| `peak@150000` | rate | 90.4, 88.1, 95.9 | 79.7, 76.6, 82.3 | | 106.1, 102.5, 114.0 |
| | p50 | 459, 518, 428 | 305, 557, 129 | | 66, 71, 60 |
| | CPU, µs | 121, 123, 115 | 128, 134, 124 | | 143, 150, 135 |
| `merchant@100000` | rate | 57.1, 49.4, 55.2 | 50.9, 60.3, 56.9 | | |
| | p50 | 578, 1,425, 864 | 795, 148, 183 | | |

**Windows cost throughput past the limit**, in all three pairs. Our guess is that shorter queues make smaller batches. We did not try a longer `target_time`.

## All together, and the optimized build

[The benchmarks](earlier-benchmarks.md#cluster-version-8) have these runs in full, of `8a234b3a` and `6a9b3fbc`. The first pair waited 12 and 10 s for the host, and no other run over 5.

    export TESSERA_LANES=3
    compare seconds=12 kill@55000 seconds=8 peak@75000 seconds=6 threads=4 closed-loop threads=None peak@100000 \
        seconds=5 peak@150000 accounts=2000000 threads=4 few-ranges
    compare accounts=2000000 seconds=6 threads=4 closed-loop threads=None peak@100000 freeze@75000 seconds=5 merchant@100000
    compare tessera=target/optimized/tessera accounts=2000000 seconds=6 threads=4 closed-loop threads=None peak@100000 \
        seconds=12 kill@55000 seconds=5 threads=4 few-ranges

| 40 million accounts | | `8a234b3a` | `6a9b3fbc` |
|---|---|---|---|
| `kill@55000` | p50 | 10.5, 9.6, 9.2 | 15.2, 13.8, 11.8 |
| | p99 | 23, 31, 21 | 37, 31, 21 |
| `peak@75000` | p99 | 528, 6,881, 16 | 23, 27, 17 |
| | busiest protocol thread, % | 100, 100, 88 | 84, 86, 83 |
| `closed-loop` | rate | 69.8, 59.3, 82.7 | 118.1, 97.9, 110.5 |
| `peak@100000` | p99 | 4,293, 930, 1,081 | endless, 1,237, 37 |
| | busiest protocol thread, % | 100, 100, 100 | 92, 92, 90 |
| `peak@150000` | rate | 94.9, 81.7, 106.6 | 107.5, 85.5, 95.8 |

The closed loop gained 58%, but **an overloaded open loop commits no more than it did**. The older build's script has no `few-ranges`.

`make optimized` worked from a fresh checkout, in 579 s beside two other builds. It took the closed loop from 114.7, 101.0 and 109.7 to 124.7, 131.9 and 132.9.
We had feared that a kill would suffer, since the build is not trained on failures. Its p99 was 22, 20 and 20 ms, though the plain build was not run at that size.

## What limits the p99

**It follows the busiest protocol thread.** At 75,000 a second with one lane, on a quiet host, the p99 was 16 to 17 ms when that thread was 88% busy, 50 to 81 at 91 to 97%, and 528 or more at 100%.
With three lanes the cluster falls behind once the first thread is 91 to 92% busy. It presumably waits at joins for the rest. Each other lane is then 40% busy, and the nodes use 16 of the 32 cores.
So what remains to be divided is the part of a turn that is outside the lanes.

That thread has no hot spot. `memmove` takes 8 to 10%, and the kernel 5 to 7%. `Member::read`, allocation, `Executor::run`, lookups in persistent trees and `Coordinator::on_evaluated` take 2 to 3% each.
The threads for peers and clients stay near a third of a core, and the store's writer near a fifth. A flush or a drain of the store took 98% of a core for short times.
The generator's threads reach 80 to 86% when 150,000 a second are offered and many are refused.

**A wrong guess.** When one lane had a p99 of 55 ms at 75,000 a second, where [17 had been recorded](cost-of-version-8.md), we took it for a regression. Then `8a234b3a` itself gave 528, 6,881 and 16.
Its closed loop varied from 59,000 to 83,000 on one machine, in runs that hardly waited for the host, and we do not know why. So 75,000 lies within the spread of one lane's capacity, and figures from two machines cannot be compared.

## Not timed

The decoder alone, the Java and Go clients, the cost of an archive, `hottest`, `long-run`, and any run of a minute. `across`, `payer` and `one-client` were not timed with lanes.
