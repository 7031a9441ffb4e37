# What the fixes cost

Status: a record of the builds that it names.

[The conditions](earlier-benchmarks.md#conditions) explain the figures. [What version 8 costs](cost-of-version-8.md) goes on from here.

`40a5ed0` is the last build before [the bugs](../README.md#bugs) were fixed, and `e71fb41` has most of the fixes. They took turns on a machine with 32 AMD EPYC cores that ran nothing else,
whose host stole 0.5 to 5 s of CPU from each run. Each cell has three runs, in order, and times are in milliseconds.

    scripts/benchmark --seconds 20 peak@100000

| offered 100,000/s, a move a second | `40a5ed0` | `e71fb41` |
|---|---|---|
| commits/s | 99,811, 99,807, 99,804 | 99,994, 99,969, 97,498 |
| p50 | 8.8, 7.7, 7.4 | 17, 24, 50 |
| p99 | 72, 16, 15 | **234, 610, 3,031** |
| p99 on moving ranges | 84, 17, 16 | 213, 1,098, 3,310 |
| refusals, which the client sends again | 924, 0, 0 | 15,215, 217,087, 796,887 |
| transfers given up | 0, 0, 0 | 0, 0, **1** |
| CPU, µs | 116, 110, 108 | 112, 110, 114 |

A transfer takes no more CPU, but at this rate the tail is many times longer. **Which fix does that is not known.** Two builds in between were timed on a noisier host, which stole 6 to 19 s from each run, and without `40a5ed0` beside them.
`989b236` gave a p99 of 182, 98 and 578 ms. `02830fd` gave 94, 285 and 5,472 ms, and gave up 4,201 transfers in the last run. The slowest runs have the most refusals, so
[the refusal of standing queues](../bugs/standing-queues.md) is one suspect. Lower rates were not timed. Every audit was clean.

`60d58e0` also has the account for large requests, the allocator's bound and R19. It took turns with `40a5ed0` on a busy host, where each run waited 75 to 285 s for its processors, and neither build kept up.

| offered 100,000/s, on a busy host | `40a5ed0` | `60d58e0` |
|---|---|---|
| commits/s | 100,038, 101,775, 97,366 | 93,832, 82,350, 92,370 |
| p50 | 35, 10, 247 | 142, 190, 185 |
| p99 | 856, 1,171, endless | endless in all three |
| transfers given up | 0, 0, 35,579 | **68,527, 284,856, 103,336** |
| CPU, µs | 115, 114, 115 | 120, 131, 122 |

The later build committed less in every pair, but it mostly waited longer for its processors too, so these runs do not say by how much. Every audit was clean.

`1036f7d` is a later build again. It too took turns with `40a5ed0` on a busy host.

| offered 100,000/s, on a busy host | `40a5ed0` | `1036f7d` |
|---|---|---|
| seconds that the run waited for its processors | 114, 63, 51 | 20, 75, 4 |
| commits/s | 97,106, 100,197, 99,496 | 98,501, 94,038, 99,742 |
| p50 | 207, 33, 99 | 79, 95, 15 |
| p99 | 2,425, 553, 852 | 3,736, endless, 471 |
| p99 on moving ranges | 2,490, 569, 2,179 | 6,783, endless, 387 |
| transfers given up | 0, 0, 0 | **3,436, 105,380, 0** |
| CPU, µs | 119, 112, 112 | 114, 119, 113 |

The fixed build gave transfers up in two runs, and `40a5ed0` in none, although it mostly waited longer for its processors. In its one quiet run the fixed build had a p99 of 471 ms. Every audit was clean.

`f3e2be9` also has a checksum in each row, the journal's running hash, and a smaller room for the writers of hot keys. It lacks only two small later fixes.

| offered 100,000/s | `40a5ed0` | `f3e2be9` |
|---|---|---|
| seconds that the run waited for its processors | 6, 25, 1 | 2, 57, 1 |
| commits/s | 95,702, 99,819, 99,809 | 99,853, 99,855, 99,656 |
| p50 | 122, 8.6, 7.6 | 13, 14, 12 |
| p99 | endless, 24, 16 | **97, 200, 169** |
| p99 on moving ranges | endless, 32, 16 | 106, 217, 221 |
| transfers given up | **38,027**, 0, 0 | 0, 0, 0 |
| CPU, µs | 120, 114, 109 | 118, 116, 118 |

Its tail is still several times that of the good runs of `40a5ed0`, and a transfer takes a few percent more CPU. Why the first run of `40a5ed0` fell behind is not known. Every audit was clean.

`6c80def` has **all the fixes**. It also reads each new table back, does without RocksDB's block cache, and keeps postmarks of letters.

| offered 100,000/s | `40a5ed0` | `6c80def` |
|---|---|---|
| seconds that the run waited for its processors | 15, 1, 10 | 1, 8, 1 |
| commits/s | 99,773, 99,796, 99,805 | 98,580, 99,553, 98,622 |
| p50 | 9.2, 7.6, 8.8 | 58, 33, 60 |
| p99 | 93, 15, 71 | **958, 319, 3,637** |
| p99 on moving ranges | 64, 16, 67 | 586, 301, endless |
| refusals, which the client sends again | 1,102, 0, 0 | 339,272, 82,700, 1,021,702 |
| transfers given up | 0, 0, 0 | 0, 0, **591** |
| CPU, µs | 117, 110, 113 | 118, 118, 119 |

The host was quiet, so this is the fixes' doing: 100,000 transfers a second are now about all that this machine carries. Which of the last fixes costs most was not measured, nor were lower rates. Every audit was clean.

Three other runs of `40a5ed0` gave a p99 of 22, 28 and 67 ms, and 29, 56 and 32 on moving ranges.
