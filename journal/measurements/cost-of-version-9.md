# What version 9 costs

Status: a record of the builds that it names.

`9552655c` is release 0.8.0, and `e953c4f3` has all the fixes since but three, which touch only copies, dials and a command. They took turns on a machine with 32 AMD EPYC cores that ran nothing else, with six nodes and 40 million accounts.
[The benchmarks](benchmarks-before-version-10.md#conditions) explain the figures. Each cell has three runs, in order, and times are in milliseconds.

    scripts/benchmark --brief --reuse --seconds 15 peak@105000 merchant@40000 closed-loop

| | `9552655c` | `e953c4f3` |
|---|---|---|
| seconds that the run waited for its processors | 16, 6, 1 | 8, 1, 1 |
| seconds for the whole command, with loading and audits | 103, 100, 99 | 124, 123, 122 |
| `merchant@40000`, p50 | 7.5, 7.6, 7.2 | 8.9, 8.7, 8.5 |
| its p99 | 14.1, 14.6, 13.7 | 17.0, 16.4, 15.8 |
| `closed-loop`, commits/s | 147,996, 155,529, 155,103 | 133,366, 142,903, 139,670 |
| its p99 | 54, 51, 52 | 65, 56, 58 |
| its CPU, µs | 144, 136, 136 | 159, 149, 151 |
| seconds for its audit, which reads every row | 6.5, 5.7, 5.9 | 14.4, 12.8, 12.6 |

The closed loop commits 8 to 10% less, and a transfer there takes 10% more CPU. The audit's scans take twice as long, probably because every replica now reads what a client reads.
Which fix costs what was not measured. The figures of `peak@105000` were not kept. In the other two rows no transfer was given up, and every audit was clean.

## An earlier comparison

This one was made in the same way with `f719f545`, before the preimages were journaled.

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
