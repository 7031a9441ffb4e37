# The benchmarks before version 10

Status: a record of the builds that it names.

These figures left [the manual](../../docs/benchmarks.md) when [release 0.10.0 was measured](benchmarks-of-version-10.md). The rows for backups, clients, overload and capped disks have no newer run.

Six nodes on one machine carry 150,000 transfers a second over 40 million accounts while a range moves every second. They **miss the target of p99 ≤ 25 ms**, and have no margin at that rate.
One of three runs of the optimized build gave up 9,386 of nine million transfers. Every audit on this page was clean.

Figures of clusters are those of release 0.8.0 or earlier, unless they name a commit. The fixes of 0.9.0 [cost throughput and latency](cost-of-version-9.md), most of all in large scans. The seals of 0.10.0 cost [a few percent more](../decisions/cost-of-seals-at-the-peak.md#on-a-quiet-machine). [Wide ranges](../decisions/wide-ranges.md) gave a quarter more transfers in a closed loop.

![The p99 of each second, in three runs of the optimized build](benchmarks-before-version-10.svg)

## Conditions

One virtual machine with 32 AMD EPYC cores, 128 GiB and one disk runs both the nodes and the load, over loopback. Unless a row says otherwise, six nodes of `make build` with the default settings hold
40 million accounts in 600 ranges, with three replicas and real syncs. Accounts are drawn by Zipf 0.99, and a fifth of the transfers cross ranges.

`scripts/benchmark` uses the 16 ranges that the autopilot gives six nodes, unless you say `--ranges 600`. Those move one after another, and [their load differs a little](../decisions/wide-ranges.md#the-benchmarks).

Times are in milliseconds, and count from when a transfer was due. A transfer is *given up* after 10 s. A *stall* is the longest time for which a range kept transfers waiting and answered none.
CPU is that of all nodes for one transfer. Every run of transfers audits all balances and ledger rows.

**A star marks a run in which the host kept back one to three of the cores on average**, which can cost a third of the rate. Each cell has all of its runs, in order.
A dagger marks a build from shortly before this one. [The journal](full-size-benchmarks.md) has each figure's commit, the other runs and the profiles.

    make build
    scripts/benchmark --help                    # lists the rows
    scripts/benchmark peak                      # one row, on a fresh cluster
    scripts/benchmark --ranges 600 peak         # the same with narrow ranges
    scripts/benchmark --seconds 20 --plots plots kill@105000
    make optimized                              # profile-guided, as the packages are
    scripts/benchmark --tessera target/optimized/tessera peak

`cut-off` needs `unshare` and `ip`. It and `stalled-disk` need a C compiler.

## The peak

`peak` offers 150,000 transfers a second for 60 s. The two builds ran on different machines. On one, with two million accounts, the optimized build committed 13 to 17% more in a closed loop†.

| | Target | `make optimized` | `make build` |
|---|---|---|---|
| p50 | | 19, 15, 13 | 62\*, 24, 23 |
| p99 | 25: **missed** | 2,179, 38, 32 | 3,342\*, 60, 60 |
| p99 on moving ranges | 25: **missed** | over 1% given up, 39, 32 | 4,620\*, 59, 73 |
| given up | | 9,386, 0, 0 | 9,499\*, 0, 0 |
| CPU, µs | 80: **missed** | 132, 138, 138 | 132\*, 142, 143 |

Each node's first protocol thread is the limit. It is 88% busy while the other lanes are half idle, and by its cost six nodes end near 173,000 a second.

## Other loads

All of these **miss** their targets for rate or latency.

| Row | Length | Target | Figure |
|---|--:|---|---|
| `closed-loop` | 10 s | 300,000/s | 102,804/s\* |
| the same, optimized, while compacting after `peak` | 8 s | | 142,482, 142,923, 158,013/s |
| `few-ranges`: 18 nodes, six ranges, none across | 10 s | 560,000/s | 195,691/s\* |
| `across`: every transfer crosses ranges | 10 s | 100,000/s at p99 25 | 72,490/s\*; 252,291 given up |
| `merchant@150000` | 10 s | 75,000/s on one account at p99 25 | 63,084/s\*; 163,001 given up |
| `payer@150000` | 10 s | the same | 67,147/s\*; 19,907 given up |
| `long-run@2000`: three nodes on three cores, and rows with lifetimes | 600 s | last minute's p99 within 1.5 times the first | 81 against 113 |
| `small-uniform` | 5 s | 4 times PostgreSQL | 61,543/s against 20,835: 3.0 times |
| `small-zipf` | 5 s | 15 times | 51,319/s against 4,910: 10.5 times |
| `small-merchant` | 5 s | 40 times | 54,465/s against 1,889: 29 times |
| `one-client` | 5 s | p50 about 1 | 1.38, and PostgreSQL 0.97 |

The last four have 100,000 accounts. The `small-` rows are closed loops on three nodes and 12 cores, with every transfer across ranges. PostgreSQL 15 had the same cores and three replicas, and confirmed after two had synced. Its driver is not in this repository.

In `long-run`, ledger rows are kept for two minutes and outcomes for three. Memory was level from the fifth minute, at 651 MiB, and the disk from the seventh, at 1 GiB. That was [one run on a busy machine](../decisions/lifetimes.md#figures), far below the disk's limit. An earlier run without lifetimes, at 150,000/s for 100 s†, missed its p99 of 25 with 5,767, and gave up 52,105 transfers.

## Failures, moves and overload

These rows have 16 ranges, four million accounts and 105,000 transfers a second, on [a build of 0.10.0](../decisions/what-a-return-costs-the-survivors.md#the-p99). A fault lasts 7 s of 17. The targets are a p99 of 50, a stall of 100, nothing given up,
and catching up within the length of the absence.

| Row | p99 | Stall | Current after, s |
|---|--:|--:|--:|
| `kill` | 100, 22 | 35, 14 | 8.1, 4.6 |
| `freeze` | 23, 27 | 28, 17 | 2.7, 2.6 |
| `zone-loss` | 34, 35 | 18, 33 | 5.1, 5.3 |
| `cut-off` | 251, 23 | 45, 28 | 4.8, 3.0 |
| `stalled-disk` | 115, 26 | 56, 24 | 3.6, 2.6 |

Nothing was given up. Seven of the ten runs met every target, and the three that **missed** followed one another on one cluster. At 130,000 a second, one zone loss had a p99 of 61. Failures were not measured at 150,000.
On three cores at 70% of their capacity, a zone that had been away for five minutes [was current after two](../decisions/a-backlog-that-fits.md#measurements), with nothing given up.

On `bf47d057`, at the peak with twelve ranges, the hottest range's p99 was 115\* and 61 while it moved, against 79\* and 94 at rest. The target is 1.2 times and 2 ms.
With [all twelve moving](../decisions/moving-at-the-peak.md#the-result), 39,249\* and 0 transfers were given up.

In `overload`\*, on 0.8.0, 300,000 a second were offered for 8 s, and 141,426 a second committed. From five seconds afterwards, the worst p99 of any 100 ms was 55, against 39 before.
[Longer overloads](overload-on-real-processes.md) often **miss** the target of answering 80% of the best rate in time. Splits and merges were not timed.

## Backups, clients and other requests

These are single runs with at most a million accounts. All but the backup lasted 5 or 6 s.

| Load | Figure |
|---|---|
| `scripts/measure-backup none 100000 60` | p99 30, 147 µs |
| the same with `folder` | p99 29, 159 µs; the feed's lag has a p99 of 2.5 s |
| Go, one process† | 50,000/s at p99 19 and 20; 88,000/s in a closed loop |
| Java, one process† | 50,000/s at p99 184, and 65 once warm; 97,000 and 72,000/s in a closed loop |
| `reads`† | 500,000/s at p99 19 |
| statements, beside 10,000 transfers/s† | 20,000/s at p99 6.6 |
| transfers of 50 legs† | 3,974/s |
| ledger rows of 20 kB† | 4,949/s |
| a closed loop with mutual TLS† | 121,000/s |

The target of `trial-balance` is 40 million balances in a minute beside 100,000 transfers a second, with at most 1.5 times the p99. It has
[run only scaled down](../decisions/snapshots.md#measurements): on three crowded cores beside 3,000 a second, 4 million took 18 to 20 s, and the p99 rose 1.2 to 2.0 times.

The backup meets its targets of 15% more CPU, a fifth more p99 and a lag of 3 s, though this run has no move or kill.
The closed loops, Java and `reads` had a busy host. Go's open loop and the statements fell behind there, so their figures are from a quiet one.

## Capped disks

At 125 MiB/s and 3,000 IOPS, on `bf47d057`, one `capped-drain` of 1.2 GB met the target of 1.5 times the p99, with 6.0 against 9.1 at rest. [Earlier builds](earlier-benchmarks.md#capped-disks) **missed** it with more data.
