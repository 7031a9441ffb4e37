# The scale page before the last measurements

Status: replaced by [The scale page before version 10 ran on separate machines](scale-of-version-9.md).

This is `docs/scale.md` as it stood at `dab16dd6`. It keeps the figures of earlier builds, which the page no longer has.

    cargo build --release
    export TMPDIR=/dev/shm                                  # or leave the data on disk
    python3 scripts/scale size --nodes 10 --ranges 30
    python3 scripts/scale size --nodes 100 --ranges 300
    python3 scripts/scale size --nodes 100 --ranges 30000
    python3 scripts/scale size --nodes 1000 --ranges 3000 --stress-rate 2000
    python3 scripts/scale epochs
    python3 scripts/scale autopilot
    python3 scripts/scale fivefold
    python3 scripts/scale plots

Each command starts its own `tessera dev` and leaves its figures in [scale/](scale/earlier).

**Conditions of sections 1 and 2.** Single runs, with nodes started `--small`. Section 1 and the columns marked *quiet* are of
`382cf65`, on a virtual machine with 32 Intel Xeon cores, with data on its disk. Another test may have overlapped the first minute or two.
The rest are of earlier builds, on 16 cores at the lowest priority, beside compilers, fuzzers and one another. Something was
waiting for a core 60 to 98% of the time, so their counts and sizes are worth more than their times. Their data was on tmpfs,
where a sync is free, except in the runs marked *disk*.

## Packets and large clusters

| | aim | measured | |
|---|---|---|---|
| the rig, 600 nodes, 150,000 Zipf transfers/s | 8 letters a transfer | 8.2 | missed |
| the rig, 1,000 nodes, with measured costs | 600,000 Zipf transfers/s | none failed; p50 1.4 ms, p99 17 ms | met |
| 120 processes, 50 transfers/s each | 18 TCP segments a transfer | 21.4 to 21.9, for 8.2 to 8.4 letters | missed |
| 1,000 processes, 5,000 transfers/s, five moves a second | none given up; p99 ≤ 100 ms | 2,435 to 4,521 a second; p99 1.5 s at best; 24,146 given up in one run of three | missed |

    tessera-rig --duration 500 --warm-up 300
    tessera-rig --nodes 1000 --ranges 3000 --rate 600000 --duration 1000 --warm-up 250 \
        --turn 0.01 --packet 0.0015 --message 0.002 --request 0.006 --evaluation 0.006
    load="tessera bench transfer --accounts 100000 --skew uniform"
    tessera dev --nodes 120 --ranges 360 &      # segments are OutSegs in /proc/net/snmp, the client's included
    $load --seconds 8 --rate 6000 --moves-per-second 1
    tessera dev --nodes 1000 --ranges 3000 &    # once the other has been stopped, in a new folder
    $load --seconds 15 --rate 5000 --moves-per-second 5

The processes ran three times on 32 AMD EPYC cores and one disk, with clean audits. That build also had [a patch](idle-wake-ups.md) that saves an eighth of the turns, of which the product has only a part.
A thousand fill both the processors, with wake-ups, and the disk, with 12,500 to 15,700 syncs a second.

The rig's costs are those of one protocol thread, with the [sockets on other threads](../decisions/socket-threads.md). With them, six nodes at 75,000 transfers/s are 86% busy, where real ones were 88 to 97%.
**The next limit is the protocol thread of the hottest range's nodes.** The busiest is already full at 600,000/s, when it sends 73,000 letters a second, and at 800,000/s 2.7% of the transfers fail.
With uniform load it is 24% busy. With the sockets on that thread (`--packet 0.005`), 2.8% fail at 600,000/s.

## 1. A thousand processes, 3,000 ranges

| aim | measured | |
|---|---|---|
| ready within two minutes | 5.4 s | met |
| idle on 3 cores and 20 GiB | 0.98 cores and 10.7 GiB, with the autopilot on | met |
| an epoch reaches 99% within 2 s | 100 random nodes all had it in 0.06 to 0.09 s, ten times out of ten, counting the command and the asking | met |
| 50 nodes frozen for 300 epochs return without a storm | all current after 0.07 s, each having adopted one whole map. Each other node sent 5 messages and 41 kB beyond idle; the cluster used 1.6 cores for the next 10 s | met |
| 2,000 transfers/s with five moves a second | 1,990 a second, the rest being declined for lack of funds; 100 moves begun in 20 s, and none failed | met |
| a clean audit | clean after every run | met |

The first row below is the script's run, whose client waits longer before it probes or resends. The second is a fresh cluster, and the client's defaults.

    tessera dev --nodes 1000 --ranges 3000 &
    tessera bench transfer --accounts 100000 --skew uniform --seconds 20 --rate 2000 --moves-per-second 5 [--slow 0.36]

| | committed a second | moves begun, ended in the run, failed | p50 | p99 | errors | cores used |
|---|--:|--:|--:|--:|--:|--:|
| `--slow 0.36` | 1,990 | 100, 95, 0 | 4.9 ms | 90 ms | 0 | 15 |
| defaults | 1,991 | 100, 93, 0 | 12 ms | 481 ms | 0 | 19 |
| defaults, at `ffea246` | 1,991 | 100, 95, 0 | 4.6 ms | 295 ms | 0 | 17 |
| defaults, at `d02b441` | 1,763 | 100, 46, 40 | 2.5 s | 5.7 s | 0 | 25 |

At `ffea246`, the latest build that was run at this size, the cluster was ready in 4.3 s, and idled on 1.1 cores and 10.6 GiB, with shared pages counted once. Its audit was clean.

Since `d02b441` an epoch goes down a tree and has no sync of its own, and a quiet range [forgets later](../decisions/leisure.md).
On a crowded machine `tessera dev` also stretches five of its nodes' times, up to twelvefold, so **these nodes do not run with the usual timing**.
[journal/decisions/waking-a-thousand.md](../decisions/waking-a-thousand.md) has each step. At 200 transfers/s without moves the p50 was 2.6 ms and the p99 4.4 ms.
With a third of the nodes killed and the autopilot off, an epoch took 1.9 to 3.3 s to spread, on 8 cores.

## 2. Growth

![Costs at 10, 100 and 1,000 nodes](scale/earlier/growth.svg)

Means over all nodes, with the largest in brackets. A *message* is one envelope, which holds all that a node has for one
peer in one turn. Idle traffic is subtracted from the figures for transfers and epochs. Transfers were uniform, a fifth of
them across ranges, one every five seconds for each node. Epochs were changes of a setting.

| nodes, ranges | 10, 30 | 100, 300 (*quiet*) | 1,000, 3,000 (*quiet*) | 100, 30,000 (*disk*) |
|---|--:|--:|--:|--:|
| idle: messages a second | 5.2 (8.0) | 3.0 (9.4) | 2.7 (8.8) | 2.9 (8.4) |
| idle: bytes a second | 440 | 251 | 237 | 243 |
| idle: connections | 16 (18) | 31 (40) | 34 (44) | 33 (42) |
| idle: MiB | 5.4 | 5.9 | 11.0 (16.0) | 53 (66) |
| messages per transfer, all nodes together | 32 | 57 | 56 | 31 |
| bytes per transfer, all nodes together | 3,732 | 7,173 | 7,335 | 3,677 |
| under transfers: connections | 18 | 57 (92) | 61 (117) | 54 (78) |
| under transfers: MiB | 30 | 10.4 | 12.1 | 56 |
| messages per node and epoch | 24 (44) | 2.1 (30) | 1.2 (30) | 6.6 (48) |
| bytes per node and epoch | 2,646 | 282 | 180 | 964 |
| after 30 epochs: connections, MiB | 16, 6.3 | 36, 6.0 | 38, 11.0 | 33, 53 |

The aim is that messages grow by at most half from 100 to 1,000 nodes, and from a small map to one of 30,000 ranges.

- **Per node and epoch: met**, both ways. The run with 30,000 ranges is from before the tree, when the small map took 6.3.
- **Per transfer: met**, both ways: 57.2 at 100 nodes and 56.1 at 1,000. A late turn puts more in one envelope, so the busy
  machine's counts are lower, and compare only with each other. There, 100 nodes sent 27 and 40 with the small map, and 31 with the large.
- **An epoch's spread** took 0.04 to 0.06 s at 100 nodes. With 30,000 ranges, on the busy machine, it was timed at 1.4 to 7.2 s.
  That includes the command, which fetches the whole map, so it bounds the spread only loosely.
- **Memory grows with the map**, which every node holds whole: about 1.6 kB a range.

![Memory over 10,000 epochs](scale/earlier/epochs.svg)

**Over 10,000 epochs** of moves (10 nodes, 300 ranges, 30 moves a second asked for), memory rose while the load began and then
stayed flat: 17.8 MiB at epoch 2,508 and 17.4 MiB at epoch 10,009.

**What does grow.** A node that plans moves reads every member, and the autopilot's plan every replica set; a steady
cluster plans nothing. One replica of the system range hears of every move's steps. A client fetches the whole map when it
changes. A transaction or scan over many ranges costs the square of their number, since all their replicas write to one another.

## 3. The autopilot

![Bytes on the emptiest and the fullest node, and moves](scale/earlier/autopilot.svg)

30 nodes with 300 ranges (*disk*) were filled with Zipf transfers, with `--range-size 4MiB` and `--repair-after 10s`.
The autopilot split them into 347 ranges and balanced them, with 64 moves of 131 MB in all. Then, under 200 transfers/s, 30 more nodes were started at once,
the cluster was watched for 30 s, and one node was killed. No command was given. The runs of this section shared a machine of 32 cores with
builds and other tests.

| aim | measured | |
|---|---|---|
| bytes even within 10% | 0.955 to 1.033 of the mean by the gauges; 0.921 to 1.187 by the table files on disk | met by the gauges only |
| at most 1.2 times the least data | 848 MB in 375 moves, 0.986 times an exactly even share, in 21 s | met |
| a steady cluster makes no moves | none in 30 s under load | met |
| a dead node's ranges are whole again | 17 s after the kill, 10 s of it the wait | met |

The 347 ranges were on 150 replica sets, against a limit of 360. Both loads had no errors and a clean audit, and the second
a p99 of 168 ms and a longest wait of 465 ms. Nodes that join one at a time copy more, since the early ones take shares that they must later pass on.

**While the data grows fivefold.** Twelve nodes took 500 Zipf transfers a second, with `--range-size 8MiB` and `--range-load 100`, until their
replicas held 424 MB. In two runs the autopilot copied 31 and 50 MB, no move went back, and every node ended within 5% of the mean.
[journal/decisions/ledgers.md](../decisions/ledgers.md) has other workloads, and the comparison with the earlier design.

## 4. Separate machines

**Thirty servers of four cores carry 150,000 skewed transfers a second, but at a p99 of 232 ms against an aim of 60.** Four times as many do not carry twice that.

Each server is a virtual machine, in one of three zones, and there is a generator of eight cores for every ten. The load is Zipf, with a fifth across ranges and a move a second.
Thirty servers had 600 ranges and 40 million accounts, and 120 had 1,200 and ten million. **Traffic goes through tunnels on the servers' own cores**, so packets cost far more than in a data centre.
Processors differ up to twofold, and the hosts kept back up to a quarter of a server. These are single runs, of 60 s unless given, with times in milliseconds. Every audit was clean; the rows marked ‡ had none.
The build is `0006590b` with two protocol threads, which is the default on such a server. The rows marked † are of `77d839f4` with one, and before [a lagging node could catch up](../decisions/long-lag.md).

| servers | load | p50 | p99 | on moving ranges | stall | given up | CPU, µs | bare round trip: p50, p99 | aim |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 30 | 150,000/s | **79** | **232** | **322** | 333 | 0 | 264 | 3.3, 13 | none given up; p50 of three round trips; p99 60 |
| 30 | 100,000/s, with a zone cut off for 15 s | 77 | **313** | 758 | **480** | 0 | 387 | 3.4, 15 | none given up; twice the usual p99, which was about 125; stall 250 |
| 30 | 150,000/s, through a power cut of a hot node, a drain and a stalled disk † | 121 | **2,376** | 2,310 | **4,352** | **18,035** | 297 | 3.8, 17 | none given up; twice the first row's p99; stall 250 |
| 30 | 80,000/s, half to one merchant, 30 s † | 81 | 651 | 688 | 331 | 0 | 446 | 3.7, 18 | none given up |
| 30 | 10,000/s of 20 legs, 8 s †‡ | 49 | 169 | 203 | 337 | 0 | 3,292 | 3.6, 21 | |
| 120 | 300,000/s, 10 s, with a timeout of 4 s ‡ | 193 | **endless** | endless | 3,871 | **345,789** | 494 | 20, 61 | 600,000/s, none given up |
| 120 | 450,000/s, uniform, 15 s, with the same | 196 | 1,516 | 1,606 | 1,630 | 5,256 | 320 | 13, 50 | |

Measured from outside, with the tunnels, the median machine of the first row was 90% busy, and the busiest 96%. Tessera itself had a third of each. The other rows have no such reading.
With 120 servers the round trip grows sixfold, and each coordinator sees too few payments to the hottest account to share much of their work. That account committed 4,250 a second.
A cluster of 249 servers of one core **has no figure**, since opening its accounts flooded one range. On the thirty, `tessera check` compared 47 million rows in a minute, which was a quarter of the ranges.

![Throughput against servers](scale/earlier/sizes.svg)

![Commits and p99 through the faults. A p99 of 10 s means that transfers were given up](scale/earlier/faults.svg)

    # on each server, a third of them in each zone
    tessera serve --name $NAME --zone $ZONE --data-dir data --listen 0.0.0.0:7401 --advertise $HOST --join $SEEDS --insecure
    # once
    tessera init --addr $ALL --ranges 600
    # on generator I of G, all at once
    tessera bench transfer --any-cluster --addr $SOME --part $I/$G --run peak --accounts 40000000 --threads 4 \
        --warmup 5 --seconds 60 --rate 150000 --moves-per-second 1 --timeline peak.csv

[scale/machines.json](scale/earlier/machines.json) has each run's flags and figures, and [the journal](peak-on-separate-machines.md) says where the time goes.

## 5. A full-size move

The largest range that fitted on our machines had 15 GB. On disks capped at 125 MiB/s it moved in 222 s, under 5,000 transfers a second, of which none was given up or waited over 109 ms.
The benchmarks of that build have that run, and those with power cuts, slow links and slow disks.

## 6. Twelve terabytes: arithmetic, not measurement

For 12 TB before replication, three replicas, 600 nodes and the default settings:

| | | from |
|---|---|---|
| data on a node | 60 GB | 36 TB over 600 |
| ranges | about 15,000, and 75 replicas a node | 0.8 GB each, between a half and the whole of `range-size` |
| the map in each node's memory | about 24 MB | 1.6 kB a range |
| a move every second | 0.4 to 0.5% of a core on each node | four epochs at 1.0 to 1.2 ms |
| replacing a dead node | 5 minutes' wait, then under 4 minutes | 60 GB at one source's `copy-rate`, if disks and links allow; there are several sources |
| two random nodes share a range | at most 6% of pairs | 3,600 replica sets of three pairs each, among 179,700 pairs |
| doubling to 1,200 nodes | 18 TB copied, 30 GB from each old node | 1.0 times the least |
