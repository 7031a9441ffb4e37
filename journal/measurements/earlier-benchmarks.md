# The benchmarks of earlier builds

Status: replaced by [The benchmarks at full size](full-size-benchmarks.md).

These are the runs of builds up to `6a9b3fbc`, newest first, with the targets and the explanations of their time. Each section names its builds, and "now" and "this build" mean those.
Every audit was clean. [The benchmarks](../../docs/benchmarks.md) have today's figures.

## Cluster version 8

`6a9b3fbc` took turns with `8a234b3a`, which has no bundles, delegates or lanes, on a machine with 32 AMD EPYC cores that ran nothing else. Each cell has three runs, in order, and times are in milliseconds.
The newer build was given three lanes, which is now the default on such a machine. **The runs are short, and see little compaction.**
[The journal](timing-each-change.md) has the exact script, more figures, and what each change gains alone. This runs one row:

    scripts/benchmark --seconds 12 kill@55000

These rows shared one cluster of six nodes with 40 million accounts:

| Row | | `8a234b3a` | `6a9b3fbc` |
|---|---|---|---|
| `kill@55000`, 12 s | p99 | 23, 31, 21 | **37**, 31, 21 |
| | stall | 62, 64, 56 | **84, 78, 68** |
| | caught up in, s | not in 6, not in 6, 4.9 | not in 6, not in 6, 5.9 |
| `peak@75000`, 8 s | p50 | 22, 226, 8.0 | 13.6, 13.9, 10.2 |
| | p99 | 528, 6,881, 15.7 | 23.0, 26.6, 16.6 |
| | p99 on moving ranges | 557, given up, 16.1 | 22.4, 27.1, 16.9 |
| | CPU, µs | 161, 159, 158 | **215, 211, 205** |
| | transfers given up | 0, 3,436, 0 | 0, 0, 0 |
| `closed-loop`, 6 s | commits/s | 69,833, 59,250, 82,676 | 118,085, 97,935, 110,520 |
| | CPU, µs | 163, 184, 142 | 142, 167, 151 |
| `peak@100000`, 6 s | commits/s | 98,143, 99,325, 96,911 | **94,280**, 96,659, 99,830 |
| | p99 | 4,293, 930, 1,081 | **given up**, 1,237, 37 |
| | transfers given up | 0, 0, 0 | **14,381**, 0, 0 |
| `peak@150000`, 5 s | commits/s | 94,919, 81,745, 106,587 | 107,473, 85,492, 95,764 |
| | p50 | 401, 725, 365 | 62, 114, 77 |
| | transfers given up | 290,375, 389,515, 201,635 | 189,291, 343,009, 274,212 |

These have two million accounts, and compare the two builds of `6a9b3fbc`. An empty cell was not run.

| Row | | `make build` | `make optimized` |
|---|---|---|---|
| `closed-loop`, 6 s | commits/s | 114,671, 100,983, 109,686 | 124,651, 131,940, 132,934 |
| | CPU, µs | 141, 156, 150 | 127, 122, 121 |
| `peak@100000`, 6 s | p99 | 25.5, **4,686**, 31.2 | 30.0, 26.8, 20.6 |
| | transfers given up | 0, **558**, 0 | 0, 0, 0 |
| `few-ranges` on six nodes, 5 s | commits/s | 173,472, 160,263, 166,455 | 196,568, 195,322, 189,649 |
| | CPU, µs | 56, 61, 61 | 50, 51, 52 |
| `kill@55000`, 12 s | p99 | | 21.8, 19.8, 19.6 |
| `freeze@75000`, 6 s | p99 | **99, 786, 930** | |
| `merchant@100000`, 5 s | commits/s on the account | 29,090, 23,569, 25,566 | |
| | transfers given up | **230,737, 312,056, 274,421** | |

No other row gave a transfer up. `hottest` was last timed on [an earlier build](cost-of-version-8.md), and `long-run` has not been run on a quiet machine.

## The flat data path

Six nodes, three replicas, real syncs, 40 million accounts in 600 ranges, the shipped defaults, and an open loop. The runs last 20 s, where the targets ask for 60, and so
see little compaction. [The conditions](#conditions) explain the columns, and [the journal](../decisions/flat.md) has the design.

`59b58d1` and `f599afe` took turns on a machine with 32 AMD EPYC cores that ran nothing else. Its disk wrote 1.2 to 2.0 GB/s, and its host stole 0 to 7 s of CPU from each run.
Each cell has three runs, in order.

    scripts/benchmark --reuse --seconds 20 peak@100000 peak

| Zipf, a fifth across ranges, a move a second | `59b58d1` | `f599afe` |
|---|---|---|
| offered 100,000/s: commits/s | 66,256, 69,278, 61,294 | 99,803, 99,801, 99,806 |
| p50 | 565, 508, 664 | 7.8, 7.8, 8.0 |
| p99 | given up | 17.5, 15.9, 18.8 |
| p99 on moving ranges, and on the same at rest | given up | 16.5 and 16.1, 15.4 and 14.9, 19.8 and 17.4 |
| longest wait | given up | 51, 40, 43 |
| CPU, µs | 216, 209, 226 | 112, 112, 110 |
| offered 150,000/s: commits/s | 62,348, 57,503, 61,911 | **138,568, 134,574, 134,574** |
| transfers given up, of three million | 1,719,925, 1,835,264, 1,736,443 | **162,039, 238,832, 246,856** |
| CPU, µs | 205, 229, 205 | 92, 92, 92 |

The other rows are one run each of `1b39466`, on another such machine. The first eight shared one cluster, in this order, and the host stole 69 s of CPU in their 270 s.
So each began with what the rows before it had left to compact.

| Row | Commits/s | p50 | p99 | Stall | Given up | Target |
|---|--:|--:|--:|--:|--:|---|
| `peak@25000` | 24,943 | 3.6 | 6.9 | 57 | 0 | p50 3.4: **missed** by 0.2 |
| `hottest@100000` | 99,087 | 9.7 | 426 | 441 | 0 | at 150,000/s: **missed** |
| `across@60000` | 59,492 | 150 | 2,671 | 156 | 8,784 | |
| `merchant@80000` | 74,752, and 37,409 on the account | 100 | given up | 866 | 65,826 | |
| `kill@75000` | 74,766 | 9.3 | 309 | 230 | 0 | p99 50 at 100,000/s: **missed** |
| `freeze@75000` | 74,660 | 20.7 | 582 | 433 | 0 | the same: **missed** |
| `stalled-disk@75000` | 74,760 | 13.4 | 516 | 240 | 0 | the same: **missed** |
| `across`, at 100,000/s | 58,360 | 655 | given up | 245 | 858,724 | **missed** |
| `merchant@120000`, with four million accounts | 72,544, and 36,288 on the account | 449 | given up | 894 | 976,674 | 60,000/s on it: **missed** |
| `one-client` | 978 | 0.98 | 1.8 | 4 | 0 | p50 0.95: about the same |
| `peak`, on nine nodes, while the host stole four cores | 111,022 | 3,342 | given up | 461 | 182,122 | **missed** |

The node that was killed or frozen had not caught up when its run ended, ten seconds after its return. Not yet run on this data path: the closed loop, `payer`, `cut-off`, splits and merges, five minutes with a small cache,
the bytes that reach the device for each transfer, PostgreSQL side by side, and the cost to wide transfers, large values, scans and idle processes.

## Conditions

One virtual machine runs the nodes and the load: 32 AMD EPYC cores, 125 GB, Linux 6.18, ext4 on one
virtual disk (0.13 to 0.24 ms for an idle 4 KiB synced write, 2 GB/s in sequence). The network is
loopback, with no added delay.

Unless a row says otherwise: commit `ffea2462b1e3` (rows marked † are of `382cf6553e55`, and were not run again), 60 s, the shipped defaults, three replicas, real syncs, 40 million
accounts in 600 ranges, Zipf 0.99, a fifth of the transfers across ranges. Each transfer is its own
transaction, sent through the public API. The load is open-loop, and a wait counts from when the transfer
was due. Two seconds of warming up are left out. Every run of transfers ends with an audit of every
balance and ledger row. A *stall* is the longest time for which any one range kept a transfer waiting and answered none.
Other keys of a range may be answered while one waits, so each run also reports the *longest wait* of any transfer.
An *error* is a transfer that its client gave up. Waits are in milliseconds, and CPU is that of all servers for each commit.

**Each figure is a single run, and no run of this build's series was repeated or left out.** The p99 of like runs has varied fivefold, so small
differences mean nothing. The host has other tenants: *Waited* is how long the 32 cores, together, waited for the host's during a row,
its setting up and audit included.

`tessera bench` leaves made-up accounts under `acct/`, so it refuses a cluster that `tessera dev` did not make unless it is given
`--any-cluster`. Even then it stops at an account that it did not open, and leaves that account as it is.

    make build
    scripts/benchmark --help                        # lists the rows
    scripts/benchmark peak                          # one row, on a fresh cluster; prints a line of JSON
    scripts/benchmark --plots plots timeline        # waits over time, as SVG
    scripts/benchmark --pin closed-loop             # with a core for each protocol thread
    make optimized                                  # with profile-guided optimisation
    scripts/benchmark --tessera target/optimized/tessera peak

`few-ranges` is a closed loop on one range for every three nodes, with no transfer across ranges. Without `--nodes`, it starts three nodes for every five cores. `long-run` is `statements` for ten minutes, or for as long as the disk
of `TMPDIR` allows. It reports its length, the p99 of its last minute, the largest node's memory after each tenth, and the bytes that all nodes sent to the device for each transfer, with what they were for.

`zone-loss` kills all the nodes of one zone. It and the rows for one node's failure report the worst p99 of any 100 ms around the failure, during the absence and from the return on.
`cut-off` needs `unshare` and `ip`, and runs in a network namespace of its own. It and `stalled-disk`
need a C compiler, for the fault harness's shim.

## Nine nodes

With one lane each, nine nodes use this machine better than six. Each of these lines had a fresh cluster:

    run="scripts/benchmark --nodes 9 --reuse"
    $run peak@25000 peak@40000 peak@50000 peak@60000 peak@150000
    $run across@33333 hottest@40000 statements@40000
    $run kill@25000 freeze@25000 cut-off@25000 stalled-disk@25000
    $run merchant@30000 payer@50000 drain@50000 reads@500000

The four series waited 694, 69, 7 and 8 s for the host. The rows marked † were run in the same way.

### The peak, with a move a second

Target: 150,000/s at p99 ≤ 25 ms and ≤ 150 µs each; 100,000/s with every transfer across ranges. **Both missed.** The p99 held
at 25,000/s, and at 33,333/s across ranges. The host was very busy during the `peak` rows. On a quieter one [40,000/s held too](../decisions/long-waits.md#what-it-gained).

| Row | Commits/s | p50 | p99 | Stall | CPU | Errors |
|---|--:|--:|--:|--:|--:|--:|
| `peak@25000` | 24,950 | 5.1 | 14.1 | 29 | 436 µs | 0 |
| `peak@40000` | 39,922 | 10.5 | 243 | 255 | 391 µs | 0 |
| `peak@50000` | 49,925 | 11.3 | 55.0 | 146 | 384 µs | 0 |
| `peak@60000` | 59,929 | 17.8 | 211 | 215 | 341 µs | 0 |
| `peak@150000` | 61,515 | given up | given up | 549 | 307 µs | 5,276,291 |
| Closed loop, on a quiet host | 68,102 | 33.0 | 322 | 224 | 282 µs | 0 |
| `across@33333` | 33,265 | 8.1 | 24.8 | 65 | 511 µs | 0 |

The closed loop is `tessera bench transfer --accounts 40000000 --clients 4096 --warmup 2 --seconds 60 --moves-per-second 1`
against a fresh `tessera dev --nodes 9 --ranges 600`. The later rows take 40,000 or 50,000/s in place of the peak, a third of the target at most.

### Moves

Target: on a moving range, the hottest included, p99 ≤ 1.2 × its p99 at rest + 2 ms, stall ≤ 100 ms, no errors.
**Met in the three rows whose p99 held at all, and missed in the others.** The stall is that of any range, moving or not.
A drain need only cause no errors. None of these runs had one.

| Row | Moves | p99 moving | p99 of the same ranges at rest | Stall | |
|---|---|--:|--:|--:|---|
| `peak@25000` | 60 | 16.3 | 14.4 | 29 | met |
| `peak@40000` | 59 | 358 | 222 | 255 | **missed** |
| `peak@50000` | 60 | 107 | 50.2 | 146 | **missed** |
| `peak@60000` | 61 | 313 | 194 | 215 | **missed** |
| `across@33333` | 60 | 26.0 | 25.1 | 65 | met |
| `hottest@40000` | 12 | 18.6 | 21.1 | 86 | met |
| `drain@50000` | a whole node, in 20.0 s | 222 | 289 | 348 | no errors; at `382cf65` the p99 was 71 |

### Failures

One node fails after a tenth of the run and is back at half, so the figures include its catching up.
Target at half of peak: stall ≤ 150 ms and p99 ≤ 50 ms; at peak: no errors. **Met at these rates**, which are a
third of those intended. No run had an error or an abort.

| Row | p50 | p99 | Stall | p99 of the worst 100 ms: down, back | Caught up in |
|---|--:|--:|--:|--:|--:|
| `kill@25000` | 3.9 | 7.4 | 43 | 33, 12 | 1.5 s |
| `freeze@25000` | 4.3 | 12.9 | 84 | 60, 76 | 2.6 s |
| `cut-off@25000` | 4.2 | 8.1 | 41 | 28, 27 | 1.4 s |
| `stalled-disk@25000` | 4.3 | 9.0 | 50 | 33, 22 | 1.4 s |
| `kill@50000` † | 5.3 | 16.6 | 93 | 37, 94 | 4.0 s |
| `freeze@50000` † | 5.5 | 20.9 | 160 | 210, 56 | 6.9 s |
| `cut-off@50000` † | 6.6 | 22.0 | 67 | 37, 63 | 4.1 s |
| `stalled-disk@50000` † | 6.7 | 48.6 | 168 | 270, 177 | 4.3 s |

This is `timeline@25000` †: p99 13.2, stall 129, no errors, waited 4 s. The range had a p99 of 4.9 while it moved, and the kill cost a moment of 35.
The highest peaks, of 58 to 93 ms, come with neither, and [probably came from freeing the journal's files](../decisions/long-waits.md).

![p50 and p99 over time, through a move, a kill and a restart](earlier-benchmarks.svg)

### The other rows

| Row | Target | Figure | |
|---|---|---|---|
| `merchant@50000` † | 25,000/s on one account, no aborts, p99 ≤ 25 | 23,822/s on it, no aborts, p50 75, stall 847, 107,207 errors | **missed** |
| `merchant@30000` | | 14,912/s on it, no aborts or errors, p50 7.6, p99 15.3 | **rate missed** |
| `payer@50000` | the same | 24,390/s on it, no aborts, p50 183, p99 4,424, 12,025 errors. [Short runs](../decisions/long-waits.md#what-it-gained) did far better | **missed** |
| `reads@500000` | 500,000/s | 499,491/s; p50 2.6, p99 124 (3.7 at `382cf65`), 18 µs each, no errors, none wrong | met, to a thousandth |
| `statements@40000` | transfers keep p99 ≤ 25 | 13.0, stall 46, beside 1,000 scans a second with a p99 of 14.1; no errors | met |
| `restart@40000` † | serving within 5 s | 1.7 s; p99 15.2, stall 67, no errors | met |
| `overload@40000` † | offered twice the capacity, 80% of it commits | 83,425/s of 160,000 offered for 20 s; 1,405,867 errors | met |
| | memory is bounded | 3,527 MiB a node at most | met |
| | waits are normal 5 s later | p99 of the worst 100 ms: 77.8, against 108 before | met |

### Faults that repeat or linger

These rows have small clusters of their own. The first two play [scenarios of the fault harness](../../docs/testing.md#the-fault-harness), which print these figures and do not judge them.
All three ran on a machine that other work had overloaded, at a load of about 45 on 32 cores.

| Row | Target | Figure | |
|---|---|---|---|
| `old-map` | 70 of 75 moves start in 15 s, while one node hears everything 300 ms late | 74 started and 66 had ended, with no errors | met |
| `frozen-node` | a node that was frozen for 1,000 epochs has the newest map within 5 s | 50 ms | met |
| `--seconds 80 --threads 1 crash-loop` | the replay does not grow while a node is killed again and again | 0.2 to 1.7 s over 36 starts, and 0.9 s at the last. 10,116 transfers ended in errors, the cluster being overloaded | met |

## Small clusters

These are all of `382cf65`, and have 100,000 accounts. The `small-` rows are three nodes on 12 cores and eight ranges, with 512 closed-loop clients and
every transfer across ranges. Their targets are 3, 10 and 10 times PostgreSQL's 18,000, 5,400 and 2,300 a second.
None waited over 1 s for the host.

| `scripts/benchmark` | Target | Figure | |
|---|---|---|---|
| `small-uniform` | 54,000/s | 33,217/s, p99 34.0, 165 µs each | **missed** |
| `small-zipf` | 54,000/s | 31,980/s, p99 28.5, 176 µs each | **missed** |
| `small-merchant` | 23,000/s | 31,121/s, p99 30.2, 179 µs each | met |
| `--seconds 30 one-client` | p50 below PostgreSQL's | 0.97 against 1.02; p99 2.0 against 1.46. At `d02b441` it was 0.95 against 0.91 | met, within the noise |
| `--seconds 30 agreement` | an independent generator agrees | 5,000/s, p50 2.0, p99 5.9; ours saw 4,992/s, 2.1, 4.7 | met |

At `43cd593d86f0`, three nodes on 12 cores committed 39,743/s in plain and 39,863/s with mutual TLS (`tessera dev --nodes 3 --tls`, and
`tessera bench transfer --clients 512 --threads 4 --warmup 2 --seconds 8`).

## Capped disks

### On separate machines

Each server is a virtual machine with four AMD EPYC cores and 16 GiB, of which another process held 6 so that the rows do not fit in the page cache. Its disk has 25.7 GB free, and is capped at
125 MiB/s and 3,000 IOPS. The nodes have their default flags, and hold 10 to 14 GB each. Traffic goes through tunnels that use the same cores, with a round trip of 2 ms or more.
The build is `43a0551` or an earlier state of that change. Each row is one run; [the journal](moves-on-capped-disks.md) has every run, and how the states differ.

**These machines are noisy.** *Stolen* is the largest share of any one server's cores that its host kept back. The p99 at rest varied from 10 to 34 ms on one cluster, so it is
given from before and after. The host is one cause. Another is probably the journal: at rest its syncs alone take 2,100 to 2,800 of the 3,000 IOPS.

    tessera serve --name $NAME --zone $ZONE --data-dir data --listen 0.0.0.0:7401 --advertise $HOST --join $SEEDS --insecure
    tessera init --addr $ALL --ranges 24
    load="tessera bench transfer --any-cluster --addr $SOME --accounts 200000 --skew uniform"
    $load --clients 24 --legs 10 --row-bytes 4000 --cross-range 0 --seconds 130      # the fill; then cap the disks, and restart the nodes
    $load --rate $((250 * N)) --statements-per-second $((25 * N)) --seconds 300 --timeline waits.csv &
    sleep 30; tessera node drain --addr $SOME n0
    wait; tessera check --addr $SOME

The timeline gives the waits of each tenth of a second. For the p99 of a whole phase, our generator was changed to log every wait.
**No run gave up a transfer, and every audit was clean.**

| With 250 transfers and 25 statements a second for each node | Took | p99 at rest | p99 moving | p99 afterwards, compacting | Longest wait | Stolen | Target: 1.5 times, 150 ms |
|---|--:|--:|--:|--:|--:|--:|---|
| A drain among four nodes | 48 s | 20.9, 34.2 | 31.2 | 21.3 | 100 | 8%; 21 and 46% at rest | **missed** against the 10 ms of a quiet host |
| The same with `59b58d1`, which had no budget | 53 s | 28.6 | 7,817 | 694 | 33 given up | 13% | |
| A node added to each of three zones | 63 s | 26.8, 10.8 | 29.8 | 18.3 | 126 | 24% | met against the first, **missed** against the second |
| A dead node's repair, with `--repair-after 10s` | 50 s | 14.9, 10.3 | 38.3 | 13.3 | 218 | 1% | **missed** |
| A drain to one successor, of 5.6 GB | 53 s | 10.8, 20.6 | 20.0 | 11.5 | 72 | 17% | 80% of the disk's speed, against 85: **missed** |

No copy was abandoned, but for 4 with the old build. The journal's syncs stayed as quick as at rest. Payments waited behind the pieces of copies, on links that were full.
Copies have since been given smaller pieces and one window for each node. Two of these rows were measured again at `f599afe`, where the p99 at rest was 11.5 ms while the hosts were quiet:

| | GiB on each node | Ranges moved, of 18 | Copies abandoned | p99 moving | p99 of the same ranges at rest, in that run | Longest wait | Stolen before, and during |
|---|--:|---|--:|--:|--:|--:|--:|
| A drain | 10.3 | **17**, and cancelled after 330 s | **36** | 18.6 | 22.4 | 88 | 35%, 9% |
| A dead node's repair | 10.3 | **11**, and stopped after 180 s | **71** | 32.5 | 38.1 | 139 | 13%, 16% |
| A drain | 8.0 | 18, in 78 s | 0 | 16.6 | 21.9 | 86 | 33%, 6% |

No transfer was refused or given up. **Every abandoned copy was for lack of room, with 7 to 11 GB free.** The cause has since been confirmed: room was kept for a compaction that nothing triggered, and copies counted twice.
Level 0 is now half as large on a disk of this size, but these rows have not been run again. **A drain still sticks once its takers would pass about 67% full**, and [then says so](../../docs/operations.md#drain-and-remove-a-node).

**One large range, under 5,000 transfers a second.** The target is a p99 within 1.5 times that at rest and 2 ms, with nothing refused. A disk of this size stops taking new rows at about 17 GB.
Power can be cut only on a smaller volume, of 8.3 GB. The node was started again three seconds after the cut.

| | Outcome | p99 at rest | p99 moving | Longest wait | Stolen | |
|---|---|--:|--:|--:|--:|---|
| 15 GB | moved in 222 s | 30.2, 23.9 | 26.3 | 109 | 47% | met, on a very noisy host |
| 4 GB, and the source loses power | moved in 66 s | 14.8, 22.1 | 25.2 | 187 | 4% | **missed** by 1 ms against the first |
| 4 GB, and the newcomer loses power | moved in 60 s | 22.1, 13.0 | 30.6 | 78 | 7% | met against the first, **missed** against the second |
| 15 GB, to a node with a link of 1.5 MB/s | turned back after 57 s, saying why | 15.9, 18.2 | 43.1 | 118 | 13% or more | met: nothing refused, and no node over 0.8 GiB |
| 15 GB, to a node with a disk of 2 MiB/s | turned back after 50 s, saying why | 19.4, 24.5 | 36.0 | 102 | 11% or more | met: nothing refused, and no node over 1.2 GiB |

Across the two power cuts a node refused a transfer 31 times, and the client sent it again, which **misses** "nothing refused". The last two rows are judged by their outcome alone.

**Too many statements**, on three nodes with 14 GB each. Of 12,000 a second, 5,600 were answered and the rest refused, and the transfers' p99 was 29.1. Of 18,000, 10,900 were answered, since more
were in the cache by then, and it was 32.8. At rest it was 11.4 to 28.1, so the target of twice that is **missed** against the quiet figures. No transfer was refused, and none waited over 99 ms.
The reads reached the disks' 3,000 IOPS, but the load was only about twice what they gave, and not three times.

**Half an hour at 10,000 Zipf transfers a second on four nodes**, of which one joined at the start and was given its share. The p99 of each three minutes was 26 to 38, and the longest wait 155.
Nodes refused a transfer 1,147 times among 18 million, and none was given up. Up to 20% was stolen. Debt and space **level off**, as far as half an hour shows.

| Minutes | 0 to 6 | 6 to 12 | 12 to 18 | 18 to 24 | 24 to 30 |
|---|--:|--:|--:|--:|--:|
| GB on the emptiest node, at the end | 11.3 | 12.4 | 13.4 | 14.6 | 15.6 |
| The most debt on any node, in GB | 8.8 | 5.0 | 8.6 | 9.1 | 9.8 |
| The share of time without any debt | 89% | 95% | 81% | 81% | 83% |
| The most space that a node later gave back, in GB | 5.0 | 2.3 | 2.3 | 2.3 | 2.3 |

**Reading it all back.** An audit took 25 to 102 s. `tessera check` found that the replicas agreed, on all the clusters but one. It took 201 s for 7 GB on each of five nodes, 403 s for 14 GB on each of three,
and 500 s for 16 GB. After the half hour it was stopped at 6 of 39 million rows, so it does not show that those replicas agree.

### On one machine

`capped-drain` and `capped-handover` give each of four nodes a loop device, fill them, and then cap each at 125 MiB/s and 3,000 IOPS each way, like a cloud volume.
One node is drained under 1,000 transfers and 100 statements a second, with its rows dropped from the page cache. In `capped-handover` they all go to one successor.
`narrow-drain` also limits what each node receives to 100 MiB/s, with `tc`.
The rows need root, `losetup`, `mkfs.ext4`, and control groups of version 1 or 2. Choose `--seconds` to cover the drain and its compactions, and no more.

    TMPDIR=/dev/shm scripts/benchmark --copy-mb 1300 --seconds 20 capped-drain

Target: a p99 within 1.5 times that at rest, and no wait over 150 ms. One run on a busy machine had a p99 of 10.8 against 15.2 at rest, and a longest wait of 23.
The drain took 6.2 s, and no copy was abandoned.

With 4 GB on each node, and a simulated link of 220 MiB/s for both directions together, three runs on a busy machine gave these. [The journal](../decisions/copies-and-links.md) has the method.

| | p99 at rest | p99 moving | Longest wait | Target |
|---|--:|--:|--:|---|
| A drain among four nodes | 5.0, 8.1, 10.8 | 7.1, 10.8, 13.8 | 29, 38, 46 | met |
| A dead node's repair | 5.1, 13.5, 9.2 | 21.3, 19.4, 14.0 | 61, 94, 46 | **missed** in two runs |

## Baseline against now

The tag `baseline`, `ada0fd0b54ec`, is the first commit that commits transfers while ranges move. These are all
six runs, in order, of `scripts/benchmark --tessera BUILD --threads 4 peak@20000`, each on six fresh nodes. The baseline's second
committed 16,068 a second and gave up 166,005 transfers. The others committed 19,954 to 19,959 a second with no errors.

| Build | p50 | p99 | p99 moving, at rest | Stall | Fast path | CPU | Largest node | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 7.6 | 76.8 | 84.0, 54.8 | 198 | 71% | 791 µs | 875 MiB | 115 s |
| now | 4.2 | 14.3 | 21.4, 15.4 | 83 | 98% | 464 µs | 3,733 MiB | 9 s |
| baseline | 8.1 | given up | given up | 2,544 | 62% | 899 µs | 1,126 MiB | 11 s |
| now | 4.2 | 13.7 | 15.2, 13.8 | 38 | 99% | 440 µs | 3,929 MiB | 1 s |
| baseline | 5.3 | 90.6 | 73.2, 85.5 | 186 | 67% | 763 µs | 909 MiB | 6 s |
| now | 4.4 | 42.8 | 9.7, 39.7 | 184 | 98% | 459 µs | 4,076 MiB | 1 s |

The p99 on moving ranges fell from 73 ms or more to between 10 and 21, and the CPU by two fifths. The price is four times the memory.
Only the second of our runs met the target for moves, and the third had a stall that we cannot explain. On another day `382cf65` had p99s of 9.3 to 11.7 in this row,
which is **better**; the two were not alternated here.

## Against the last build

`59b58d1` had a brake on writers and no budget for the disk. It took turns with `5bf7525`, which has the budget and no brake, on a
32-core machine with a fast disk that ran nothing else. Each cell has three runs, in order.

| | `59b58d1` | `5bf7525` |
|---|---|---|
| the closed loop, six nodes and four million accounts: commits/s | 43,808, 38,546, 38,347 | 42,832, 43,803, 32,503 |
| CPU, µs | 231, 267, 287 | 250, 242, 336 |
| a move of 1.5 GB under 5,000 transfers/s: MB/s | 237, 237, 233 | **220, 223, 223** |
| p99 moving | 8.0, 11.5, 9.2 | 7.6, 10.4, 9.5 |
| splits and merges under 10,000 transfers/s: longest wait | 55, 41, 40 | 28, 12, 10 |

The host took much time from the machine during the newer build's third closed loop. The peak is the same within the noise. **A move on a
fast disk is 6% slower**, which is 0.4 s. By calculation that is what a new budget takes to rise from its first rate to the limit on copies.
`51e76bb`, whose window for copies adapts, took turns with `59b58d1` on `scripts/benchmark --accounts 1000000 --ranges 60 --copy-mb 3000 --seconds 20 copy`.
It moved 223, 237 and 241 MB/s against 245, 243 and 245, which is **still slower**, at a moving p99 of 12.4, 7.4 and 8.8 against 9.5, 11.8 and 10.2.
With `--copy-mb 1500`, `f8bc8b5` moved 226, 219 and 210 MB/s against 233, 230 and 233.

A split or merge now costs what a move does, whose longest waits in `5bf7525` were 11, 17 and 25 ms.
[The hunt for long waits](../decisions/long-waits.md) has the comparison before this one.

## The long rows

**These were not run again on this build.** One run each, at `485fe50af9ac` unless marked. The outage had 16 of the cores. Other clusters
ran beside it on the other 16, and on the same disk.

**One of six nodes down for ten minutes: met** (`scripts/benchmark --threads 3 --seconds 120 long-outage@10000`).
p50 6.6, p99 15.7, stall 423, no errors. The node served 1.1 s after its start, and caught up on its 300 ranges
in 50 s, while 9,977 transfers a second committed. The most that any other node used, in MiB:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Memory | 2,315 | 2,438 | 2,355 | 2,362 | 2,359 | 2,439 | 2,414 | 2,388 | 2,375 | 2,366 |
| Journal | 334 | 366 | 366 | 366 | 366 | 366 | 366 | 366 | 366 | 366 |
| Backlog on disk | 136 | 275 | 414 | 553 | 692 | 831 | 970 | 981 | 992 | 1,003 |

## Why the peak is missed

The CPU time of the servers' threads, by their names in `/proc/PID/task/*/schedstat`, in µs a transfer. It is of the third `peak@100000` of `6a9b3fbc` with 40 million accounts.

| | Protocol | Links between nodes | Store | gRPC | Journal | Sum |
|---|--:|--:|--:|--:|--:|--:|
| measured | 96 | 14 | 31 | 14 | 7 | 162 |
| the budget for 150,000/s | 28, with the links | | 49 | 14 | 5 | 100 |

The limit is each node's first protocol thread, which runs one lane and all of a turn that is outside the lanes. It takes 52 of the 96 µs. At the limit it is 92% busy, while each other lane is 40% busy and half of the machine idles.
A node that has a dead peer's share to do, or a backlog to work off, is full much sooner. A hot account's range has only one thread on each of its three replicas.

What was tried, each with its figures and the variants that lost:

- [Flat data, one table of slots, and a short way for steady replicas](../decisions/flat.md) doubled the capacity.
- [One slot for each cell, and short keys inline](../decisions/slots.md) halved the protocol's cost in its own benchmark.
- [A write buffer in front of RocksDB](../decisions/store-buffer.md) halved the store's.
- [Spacing a node's turns, and serving peers before new requests](../decisions/turns.md) raised the capacity.
- [Admitting only what drains](../decisions/overload.md) ended a collapse to 10,700 a second under 4,096 clients.
- [Shorter turns, and letters that ride on others](../decisions/short-turns.md) cut the tail. Turns twice as often gained nothing.
- [Freeing files and memory gently](../decisions/freeing.md) took away most compaction, and the bursts of discards that held up syncs.
- [Keeping a returning node from coordinating](../decisions/returning.md) cut the cost of its return from a second to 100 or 200 ms.
- [One thread for letters and turns, and a second when needed](../decisions/one-thread.md) took a third off the p99 at moderate rates, for more CPU. It gained nothing near the limit.
- [Loads answered from memory on the protocol's thread](../decisions/loads-at-a-glance.md) cut the loading threads' cost from 25 to 5 µs at a low rate.
- [Fewer sending threads](../decisions/client-threads.md) halved the cost of gRPC and of the load on three nodes. The profile above shows no such gain.
- [One budget for a disk's background work](../decisions/disk-budget.md) keeps copies and compaction from delaying the journal on an ordinary disk.
- [Letting a quiet range forget later](../decisions/leisure.md) saves letters and syncs in a wide cluster, and nothing on a busy range.
- [Freeing the journal's files gently, and scans that do not wait for the store](../decisions/long-waits.md) halved the stalls.
- [Keeping remembered records packed](../decisions/slots.md) gained nothing that we could measure, and was taken out.
