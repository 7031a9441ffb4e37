# What version 8 costs

Status: a record of the builds that it names.

## The problem

[A first timing](../decisions/two-parts.md#what-it-costs-on-real-processes) had the closed loop 18% below that of `83d66be6`, and calls failing at 100,000 a second in every run. It could not say why.
The changes for [an absent node](../decisions/spilling-at-the-peak.md) and [its return](../decisions/catching-up-at-the-peak.md) had been timed only on a crowded machine.

Two comparisons followed, each on a fresh machine with 32 AMD EPYC cores that ran nothing else. The builds took turns, three times each, on six nodes with 600 ranges.
**Every run is here, and each cell has them in order.** Times are in milliseconds, and [the conditions](earlier-benchmarks.md#conditions) explain the figures. A p99 is endless if over 1% of the transfers were given up.

## Where the peak went

`4d7efba4` has version 8's rules and tallies. `1db8e4fe` also has the changes for a failed node. A run, with the next section's rows, waited 1 to 3 s for the host's processors. Every audit was clean.
Each closed loop had a fresh cluster, and `perf record -F 999` watched the busiest protocol thread for three of its five seconds.

    tessera dev --nodes 6 --ranges 600 [--cluster-version 7]
    tessera bench transfer --accounts 2000000 --clients 4096 --moves-per-second 1 --warmup 2 --seconds 5 [--exact-adds]

| | | `4d7efba4` | `1db8e4fe` |
|---|---|---|---|
| version 8, quiet adds | commits/s | 77,512, 87,221, 88,879 | 82,139, 99,493, 84,138 |
| | p50 | 38, 32, 34 | 34, 25, 32 |
| | p99 | 243, 197, 199 | 218, 228, 251 |
| | CPU, µs | 148, 134, 131 | 143, 122, 139 |
| | refusals | 53,186, 17,672, 46,697 | 89,969, 32,123, 70,094 |
| version 8, exact adds | commits/s | 80,620, 80,751, 84,834 | 73,378, 90,545, 85,224 |
| | p50 | 37, 37, 36 | 38, 34, 37 |
| | p99 | 208, 212, 200 | 237, 179, 186 |
| | CPU, µs | 145, 147, 140 | 155, 135, 139 |
| | refusals | 10,311, 5,312, 6,907 | 46,555, 4,448, 40,616 |
| version 7, exact adds | commits/s | 85,558, 93,743, 93,019 | 89,625, 92,290, 93,600 |
| | p50 | 30, 30, 33 | 35, 35, 32 |
| | p99 | 227, 194, 172 | 169, 175, 185 |
| | CPU, µs | 144, 130, 132 | 136, 129, 130 |
| | refusals | 8,294, 9,679, 6,362 | 53,376, 3,262, 22,514 |

No transfer was given up. Over both builds the medians are 85,700, 82,800 and 92,700.

**Version 8's rules cost about 11% of the closed loop.** With the same binary and the same adds, version 7 was faster in all six pairs, by 2 to 22%. These runs do not part the checks between replicas from the rule of two parts.
Quiet adds gave back 3%, which is within the noise, and they were refused more often in all six.

**There is no hot spot to fix.** The thread was 97 to 100% busy in all eighteen runs, and its profile hardly differs. These are samples among some 2,950, from one run each of `1db8e4fe`. A dash is under 16.

| | version 8, quiet | version 8, exact | version 7, exact |
|---|--:|--:|--:|
| `Member::read` | 218 | 222 | 222 |
| `memmove` | 206 | 214 | 186 |
| `Executor::execute` | 133 | 108 | 130 |
| `_mi_page_malloc_zero` | 81 | 82 | 68 |
| `Slots::unpin` | 81 | 63 | 67 |
| `Executor::evaluate` | 75 | 85 | 92 |
| `Coordinator::on_evaluated` | 25 | 31 | - |
| `Records::checks_up_to` | 18 | 17 | - |

So nothing was changed. Those builds fail calls at 100,000 a second because that is more than they can commit.

## The changes for a failed node, alone

The node fails after 2 s and is back after 10. The freeze followed the kill on the same cluster, which may have hurt the older build more, since its node had not caught up when the kill's load ended.

    scripts/benchmark --brief --reuse --nodes 6 --accounts 40000000 --seconds 20 kill@55000 freeze@75000

| | | `4d7efba4` | `1db8e4fe` |
|---|---|---|---|
| `kill@55000` | commits/s | 54,920, 54,838, 54,876 | 54,878, 54,884, 54,885 |
| | p50 | 11.2, 9.9, 9.6 | 7.8, 8.7, 8.0 |
| | p99 | 274, 274, 218 | **17.8, 26.0, 17.0** |
| | stall | 435, 359, 367 | 62, 134, 54 |
| | p99 of the worst 100 ms, while down | 162, 569, 190 | 49, 49, 50 |
| | the same, once back | 1,012, 479, 774 | 29, 135, 27 |
| | caught up in, s | not in 10, in all three | **6.7, 7.7, 8.3** |
| | refusals | 16,555, 31,814, 14,843 | 0, 0, 0 |
| | given up | 0, 0, 0 | 0, 0, 0 |
| | CPU, µs | 171, 169, 165 | 171, 174, 166 |
| `freeze@75000` | commits/s | 55,008, 72,320, 70,314 | 69,611, 73,330, 69,109 |
| | p50 | 76, 29, 18 | 16, 16, 17 |
| | p99 | endless, 8,028, endless | **endless, 3,850, endless** |
| | stall | 3,621, 583, 793 | 2,565, 591, 2,254 |
| | p99 of the worst 100 ms, while down | 2,753, 999, 573 | 53, 287, 285 |
| | the same, once back | endless in all three | endless in all three |
| | caught up in, s | not in 10, in all three | not in 10, in all three |
| | refusals | 753,623, 511,967, 478,859 | 440,093, 381,349, 405,799 |
| | aborts | 0, 850, 476 | 199, 0, 0 |
| | given up | 342,374, 5,966, 55,559 | **81,139, 670, 83,780** |
| | CPU, µs | 172, 136, 137 | 140, 139, 140 |

At about two thirds of capacity, the changes cut a kill's p99 more than tenfold. **At nine tenths they mend the absence, but not the return:** transfers are still given up once the frozen node wakes.

## Against `83d66be6`

`7e66778e` also has [the flow control that goes by lag](../decisions/lag.md), a cheaper replay, and the client's new hedging. Each build was loaded by its own `tessera bench`, so the older has exact adds and the newer quiet ones.
A first machine failed after the builds and gave no figure, so the comparison was started again, unchanged. The older build's runs waited 5, 1 and 9 s for the host's processors, and the newer one's 1 s each. Every audit was clean.

The rows shared one cluster, in this order, so each began with what the others had left. **They are short, and see little compaction.** Since their lengths differ, this ran them, with `PYTHONPATH=scripts`:

```python
from argparse import Namespace
from measuring.cluster import Clusters
from measuring.rows import ROWS

options = Namespace(tessera=BUILD, nodes=6, ranges=600, accounts=40_000_000, base_port=7401,
                    threads=None, brief=True, verify_all_writes=False)
rows = [("kill", 55000, 20), ("hottest", 55000, 10), ("peak", 75000, 10),
        ("closed-loop", 4096, 6), ("peak", 100000, 8), ("merchant", 100000, 6)]
with Clusters(options) as clusters:
    for row, rate, options.seconds in rows:
        print(row, ROWS[row](clusters, options, rate))
```

| | | `83d66be6` | `7e66778e` |
|---|---|---|---|
| `kill@55000`, 20 s | commits/s | 54,873, 54,879, 54,888 | 54,888, 54,875, 54,882 |
| | p50 | 9.8, 9.4, 8.0 | 8.0, 8.1, 7.6 |
| | p99 | 70, 109, 47 | **27.9, 19.3, 15.9** |
| | stall | 175, 215, 167 | 72, 56, 60 |
| | longest wait | 362, 373, 1,343 | 75, 66, 70 |
| | p99 of the worst 100 ms, while down | 276, 131, 57 | 55, 53, 54 |
| | the same, once back | 82, 293, 264 | 68, 30, 22 |
| | caught up in, s | not in 10, not in 10, 6.7 | 5.1, 7.1, 6.2 |
| | refusals | 915, 2,429, 4,635 | 0, 0, 0 |
| | CPU, µs | 172, 168, 160 | 167, 171, 167 |
| `hottest@55000`, 10 s, two moves | commits/s | 54,901, 54,901, 54,901 | 54,904, 54,904, 54,898 |
| | p50 | 7.0, 6.9, 6.7 | 7.0, 7.1, 7.0 |
| | p99 | 14.3, 13.9, 13.1 | 13.3, 16.2, 13.2 |
| | p99 on the range, moving | 25.2, 27.1, 16.8 | 16.5, 17.4, 17.3 |
| | the same, at rest | 15.7, 14.7, 14.6 | 14.3, 22.0, 14.7 |
| | stall | 35, 45, 29 | 44, 78, 23 |
| | refusals | 127, 0, 0 | 0, 0, 0 |
| | CPU, µs | 177, 161, 156 | 180, 176, 164 |
| `peak@75000`, 10 s | commits/s | 74,871, 74,874, 74,875 | 74,855, 74,880, 74,861 |
| | p50 | 7.9, 7.4, 7.6 | 8.8, 8.4, 8.0 |
| | p99 | 17.4, 15.0, 15.5 | 17.7, **38.7**, 16.4 |
| | p99 on moving ranges | 19.7, 13.5, 16.3 | 19.1, 18.9, 17.8 |
| | stall | 53, 25, 23 | 30, 85, 29 |
| | CPU, µs | 163, 153, 155 | 161, 153, 156 |
| `closed-loop`, 6 s | commits/s | 94,585, 96,827, 93,099 | **86,644, 84,143, 89,865** |
| | p50 | 32, 28, 30 | 28, 24, 24 |
| | p99 | 161, 218, 208 | 198, 289, 222 |
| | p99 on moving ranges | 139, 228, 157 | 465, 346, 227 |
| | stall | 101, 366, 126 | 135, 131, 147 |
| | refusals | 0, 89,226, 25,046 | 0, 0, 0 |
| | CPU, µs | 140, 133, 134 | 143, 147, 138 |
| `peak@100000`, 8 s | commits/s | 100,114, 98,535, 99,695 | 97,499, 94,762, 96,864 |
| | p50 | 26, 26, 21 | 234, 116, 104 |
| | p99 | 332, 436, 346 | **3,785, 1,319, 995** |
| | p99 on moving ranges | 473, 485, 561 | 4,424, 1,106, 1,073 |
| | longest wait | 1,966, 1,303, 782 | 8,716, 5,439, 3,523 |
| | refusals | 32,654, 44,796, 15,168 | 585,909, 273,457, 188,014 |
| | CPU, µs | 132, 125, 128 | 127, 123, 122 |
| `merchant@100000`, 6 s | commits/s | 60,918, 66,086, 63,258 | **53,238, 50,115, 51,000** |
| | of them on the account | 27,751, 32,538, 29,287 | 26,588, 21,440, 24,674 |
| | p50 | 279, 135, 212 | 737, 1,122, 1,024 |
| | p99 | endless in all three | endless in all three |
| | refusals | 528,522, 492,238, 511,896 | 573,425, 574,187, 577,873 |
| | given up | 235,141, 205,146, 231,522 | **312,883, 330,176, 319,917** |
| | CPU, µs | 254, 215, 241 | 236, 262, 261 |

Only the merchant's row gave transfers up.

- **A kill costs far less.** The median p99 fell from 70 to 19 ms, and the stall from 175 to 60. But 55,000 a second are 63% of the closed loop, short of the 70% that was intended.
- **The closed loop is 8% lower,** and not 18%. The first timing was of an earlier build, and followed an overloaded row. Which of the two explains the difference is not known.
- **100,000 a second are too many,** and the p99 there is 3 to 11 times the older build's. No call failed, but the load lasted no longer than a call's timeout of 10 s, so a longer run may well fail some.
- **A merchant past its limit commits 19% less,** although tallies were meant to help hot accounts. That row was not profiled, nor run with exact adds on the newer build, so the cause is not known.
- **The changes since `1db8e4fe` show no gain in the kill's p99,** which was 17 to 26 ms and is 16 to 28. The node catches up about 1.5 s sooner. The closed loop is no longer refused, at about the same rate.
  Those figures are from two machines, and the closed loops differ in their accounts, so flow control has not been timed alone.

Not timed on `7e66778e`: a freeze, a cut-off, a stalled disk, any failure at 75,000 a second, a merchant within its limit, and any run of a minute.
