# The scale page before version 10 ran on separate machines

Status: a record of the builds that it names.

This is `docs/scale.md` as it stood at `4113072f`. It keeps the figures of earlier builds, which the page no longer has.

Thirty servers of four cores carry 150,000 skewed transfers a second, also through a power cut, a drain and a stalled
disk. Their p99 is 360 to 530 ms, which **misses the aim of 60**. Offered 600,000 a second, 120 such servers commit
574,000, and **give up 3% of the transfers**.

## Conditions

Each server is a virtual machine in one of three zones, with the default settings. Traffic goes through tunnels on the
servers' own cores, so packets cost far more than in a data centre. Processors differ up to twofold. The build is that
of `make optimized`, and lacks one later fix, to a call's timer.

A fifth of the transfers cross ranges, and a range moves every second. Each row is a single run, and times are in
milliseconds. A transfer is given up after ten seconds, and a p99 is *endless* if over 1% were. A *stall* is the longest
time for which one range had transfers waiting and answered none. The *round trip* is the median of a bare TCP exchange
under the same load. *Busy* is the median machine's CPU, measured from outside, tunnels included. Every audit was clean,
and the rows marked † had none.

    # on each server
    tessera serve --name $NAME --zone $ZONE --data-dir data --listen 0.0.0.0:7401 --advertise $HOST --join $SEEDS --insecure
    # once
    tessera init --addr $ALL --ranges 600
    # on generator I of G, all at once
    tessera bench transfer --any-cluster --addr $SOME --part $I/$G --run peak --accounts 40000000 --threads 4 \
        --warmup 8 --seconds 60 --rate 150000 --moves-per-second 1 --timeline peak.csv

[machines.json](scale/version-9/machines.json) has each run's flags and figures, and `python3 scripts/scale --out journal/scale/version-9 plots` draws them.

## Thirty servers of four cores

These runs followed one another on one cluster, with 600 ranges and 40 million accounts drawn by Zipf. Each lasted 60 s,
except the last, which had 10.

| load | p50 | p99 | p99, moving | stall | given up | CPU, µs | round trip | busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 150,000/s, the first minute | 49 | 532 | 6,095 | 2,588 | 4 | 239 | 3.7 | |
| 150,000/s, the second | 50 | 426 | 446 | 583 | 0 | 264 | 3.4 | 96% |
| 150,000/s, through three faults | 52 | 356 | 424 | 587 | 0 | 266 | 3.3 | 94% |
| 100,000/s, with a zone cut off for 15 s | 44 | 138 | 143 | 257 | 0 | 351 | 3.1 | 66% |
| 80,000/s, half of it to one merchant | 47 | 131 | 156 | 246 | 0 | 466 | 2.9 | 74% |
| 10,000/s of 20 legs † | 33 | 122 | 150 | 275 | 0 | 3,303 | 3.5 | |

The aims for faults and for the merchant are met, except that a stall should last at most 250 ms. The p50 misses its aim
of three round trips fivefold. The machines are full, though Tessera has only a third of each, and most of a transfer's
time goes to [waiting for turns](peak-on-separate-machines.md).

In the first timeline, a hot node loses power at 8 s and returns at 18, a drain begins at 32, and a disk stalls from 42
to 50. In the second, the zone is away from 15 s to 30.

![Commits and p99 through the faults](scale/version-9/faults.svg)

Afterwards `tessera check` compared 169 million rows, in all ranges but one, in 235 s.

## 120 servers of four cores

The load is the same, on 1,200 ranges. The aim is 600,000 a second with none given up.

| offered | seconds | committed | p50 | p99 | given up | CPU, µs | round trip | busy |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 150,000/s † | 15 | 150,530/s | 38 | 2,425 | 181 | 690 | 3.6 | |
| 300,000/s | 40 | 292,681/s | 84 | endless | 213,051 | 403 | 7.1 | 91% |
| 450,000/s † | 20 | 440,350/s | 182 | endless | 166,827 | 315 | 12 | |
| 600,000/s | 15 | 574,256/s | 289 | endless | 300,566 | 281 | 17 | |

The limit is [the few servers that hold the hottest accounts](../decisions/hot-keys-among-many-nodes.md). The hottest
account committed at most 23,000 transfers a second, and would need 36,000.

![Throughput against servers](scale/version-9/sizes.svg)

## 249 servers of one core

The load is uniform, on four million accounts and 747 ranges. The aims are a p99 of 100 ms at 250 transfers a second for
each server, and a closed loop that reaches 70% of linear growth from 36 servers. It reaches 22%.

| load | seconds | committed | p50 | p99 | given up | packets a transfer | round trip |
|---|--:|--:|--:|--:|--:|--:|--:|
| 40/s each † | 8 | 9,955/s | 22 | 202 | 0 | 16 | 1.8 |
| 125/s each † | 15 | 30,771/s | 85 | 1,286 | 308 | 10 | 3.0 |
| 250/s each | 20 | 57,338/s | 807 | endless | 55,387 | 10 | 31 |
| 256 clients each † | 12 | 56,573/s | 721 | endless | 12,281 | 9.8 | 31 |
| the same on 36 servers, with 600,000 accounts | 12 | 37,228/s | 221 | 803 | 0 | 1.6 | 5.4 |

Packets are the limit. On a full server Tessera had 21% of the core, the host kept back 29%, and the rest went mostly to
the kernel and the tunnel.

## 600 nodes of one core

Release 0.9.0 of `make build` ran as four nodes on each of 150 servers, with 1,800 ranges and 40 million accounts. The aim is the
peak with none given up, and it is **missed**.

| load | seconds | committed | p50 | p99 | given up | packets a transfer |
|---|--:|--:|--:|--:|--:|--:|
| Zipf, 37,500/s | 30 | 37,471/s | 33 | 2,294 | 773 | 20 |
| Zipf, 150,000/s | 60 | 133,631/s | 401 | endless | 1,076,626 | 13 |
| uniform, 150,000/s | 30 | 150,124/s | 367 | 3,637 | 39,832 | 12 |

At the peak the kernel and the tunnels took 47% of all cores, and the hottest account committed a tenth of its transfers. The slowest
nodes were those whose hosts kept most back. `python3 scripts/time_spent` records and prints [such a breakdown](where-the-time-goes.md).

## The rig

The rig runs the protocol against a model of processors and links. Only its last row has
[gatherers](../../docs/internals/optimisations.md#gatherers), which no run above had.

| | aim | measured |
|---|---|---|
| 600 nodes, 150,000 Zipf transfers a second | 8 packets a transfer | 8.2 |
| 1,000 nodes, with costs measured on one machine | 600,000 Zipf transfers a second | none failed, at a p99 of 6 ms; the hottest range's busiest node is full |
| 600 nodes at the peak, [with the costs of tunnels](../decisions/gatherers.md#what-it-gains) | | a p99 of 43 ms |

    tessera-rig --duration 500 --warm-up 300
    tessera-rig --nodes 1000 --ranges 3000 --rate 600000 --duration 1000 --warm-up 250 \
        --turn 0.01 --packet 0.0015 --message 0.002 --request 0.006 --evaluation 0.006

Clusters of 120 and 1,000 processes on one machine, the spread of maps, and the autopilot's copying were last measured
on [earlier builds](scale-of-earlier-builds.md), with `scripts/scale`.

## Twelve terabytes, by arithmetic

With 12 TB before replication, three replicas and 600 nodes, each node holds 60 GB in 6 to 12 of 1,200 to 2,400
ranges. Replacing a dead node takes five minutes' wait and then under four minutes of
copying, if disks and links allow.
