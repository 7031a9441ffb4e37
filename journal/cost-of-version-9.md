# What version 9 costs

`9552655c` is release 0.8.0, and `f719f545` has all but the last of the fixes since. They took turns on a machine with 32 AMD EPYC cores that ran nothing else, with six nodes and 40 million accounts.
[The benchmarks](../docs/benchmarks.md#conditions) explain the figures. Each cell has three runs, in order, and times are in milliseconds.

    scripts/benchmark --brief --reuse --seconds 15 peak@105000 merchant@40000 closed-loop

| | `9552655c` | `f719f545` |
|---|---|---|
| seconds that the run waited for its processors | 65, 39, 23 | 27, 3, 8 |
| seconds for the whole command, with loading and audits | 108, 102, 102 | 117, 115, 117 |
| `peak@105000`, p50 | 13.9, 12.4, 10.5 | 12.3, 11.8, 11.2 |
| its p99 | 40, 27, 20 | **100**, 41, 23 |
| its CPU, µs | 189, 187, 189 | 183, 189, 192 |
| `merchant@40000`, p50 | 7.9, 7.6, 7.4 | 8.6, 8.6, 8.8 |
| its p99 | 15, 14, 14 | 17, 21, **155** |
| `closed-loop`, commits/s | 146,396, 155,473, 156,387 | 134,918, 150,351, 148,349 |
| its CPU, µs | 142, 135, 135 | 151, 142, 142 |

The closed loop commits 3 to 8% less, and a transfer there takes 5% more CPU. The p99 was longer in every pair, although the newer build waited less for its processors.
Which fix costs what was not measured. No transfer was given up, and every audit was clean.
