# One-core machines: packets cost more than transfers

Status: a record of the builds that it names.

**Problem.** Twelve one-core virtual machines at 250 transfers/s each had a p99 of 80 to 90 ms. Measured from outside, their cores
were full, though Tessera's own process took a quarter. The rest went to the tunnels that carried their traffic, and to the
hypervisor. [Another entry](earlier-separate-machines.md) has the conditions and commands. The tables' runs are single, of 10 s, with a move a second.

**Cause.** [Turns are spaced](../decisions/turns.md) only on a busy node, and *busy* meant what keeps several cores busy. At 250/s a node took
its turns as fast as input came, and each turn sent packets. Votes then came late, and the slow path sent more.

| twelve nodes, turns spaced by | p50, ms | p99, ms | fast path | idle, on one node |
|---|--:|--:|--:|--:|
| the old rule | 25 | 80 | 35% | 8% |
| 1 ms | 24 | 84 | 48% | 8% |
| 2 ms | 21 | 81 | 57% | 34% |
| 4 ms, twice | 18 and 20 | 39 and 54 | 97 and 90% | 56 and 43% |
| 6 ms, with delayed acknowledgements | 24 | 44 | 99% | 63% |

**Chosen.** On a single core, turns are spaced by up to 5 ms, and a node counts as busy at a twentieth of the usual rate. Under the faults
of section 4, on twelve nodes, p99 fell from 137 to 71 ms; the second build also had other changes. At 100 transfers/s in all,
p50 was 8 to 10 ms, against 16 ms when turns were always spaced by 4 ms. Nodes of two cores were not measured, and keep the usual rule.

**Wrong guess: TCP's acknowledgements.** A connection carries envelopes one way, so no acknowledgement rides on data. Turning
`TCP_QUICKACK` off after every read should have saved many packets. A node sent 11,200 segments a second with it and 12,200
without, the tunnels' own included, and p99 was 54 ms both ways. Dropped.

**Spacing does not cure growth.** It saves packets only while a turn has several things for the same peer.

| 36 nodes, `--gather` | p50, ms | p99, ms | fast path | envelopes a second, on one node |
|---|--:|--:|--:|--:|
| 5 ms | 79 | 210 | 41% | 2,974 |
| 10 ms | 71 | 184 | 57% | 2,280 |
| 10 ms, with `--last-vote 10ms` | 66 | 185 | 58% | 2,232 |
| 20 ms | 75 | 162 | 95% | 1,441 |
| 5 ms, at 100/s a node | 26 | 78 | 78% | 1,847 |

Two fifths of the load still sends three fifths of the envelopes. A later build, in which idle messages share letters and the core
thread serves the connections, gave 56 and 152 ms at 5 ms, with 2,465 envelopes.

**What is left.** Without transfers across ranges, 36 nodes reach 79% of linear, and with a fifth of them 63%. Such a transfer has
each replica of one range write to each of the other's. Not tried: sending notices and parts between ranges through one node, as
wide attempts do through their hub. That would cost a hop, and save the envelopes that a large cluster cannot share.

**Filling a large range.** A fill of 80 MB/s with the default write buffer ran 24 GiB disks full at 15.7 GB of rows. At 36 MB/s
with `--write-buffer 64MiB`, the folders stayed within 2 GiB of the final 19 GiB. Both changed at once, so neither is shown to be enough alone.
