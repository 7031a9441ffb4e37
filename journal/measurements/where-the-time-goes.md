# Where the time goes

Status: a record of the builds that it names.

## The question for separate machines

The main job has 600 nodes, and has never run on more than 249. One machine cannot answer how it behaves, since 600 processes would
have a twentieth of a core each, and loopback has no delay. So: do 600 real nodes carry 150,000 skewed transfers a second over 40 million
accounts, and if not, what do they spend their time on? The smallest cluster that can tell gives each node one core.

## Conditions

Release 0.9.0 (`f5448d2f`, plain `make build`) ran as 600 processes on 150 virtual machines of four cores, in three zones, with 1,800 ranges and 40 million
accounts. Eight more machines sent the load. A range moved every second, and the autopilot was paused. Packets go through tunnels on the machines' own cores, and
the least round trip is 2 ms. Each load ran once, after 10 s of warming up, in this order on one cluster. Equal runs on such machines have differed
tenfold in their p99, so trust the shares more than the times. The data was the accounts and these runs' ledger rows, a few gigabytes and not 12 TB.

    tessera serve ... --lanes 1 --client-threads 1 --reader-threads 2 --block-cache 256MiB --write-buffer 64MiB
    python3 scripts/time_spent record peak.xz      # on each machine
    tessera bench transfer --part I/8 --accounts 40000000 --warmup 10 --seconds 60 --rate 150000 --moves-per-second 1
    python3 scripts/time_spent tables */peak.xz

## How long it took

**Six hundred nodes do not carry the peak on these machines.** Every audit was clean. Times are in milliseconds, as the clients saw them.

| load | committed | p50 | p99 | given up | fast path | nodes' CPU for a transfer, µs | hottest account |
|---|--:|--:|--:|--:|--:|--:|--:|
| Zipf, 37,500/s for 30 s | 37,471/s | 33 | 2,294 | 773 | 53% | 3,941 | 2,322/s |
| **Zipf, 150,000/s for 60 s** | 133,631/s | 401 | over 10 s | 1,076,626 | 49% | 1,505 | 982/s, of about 9,300 offered |
| uniform, 150,000/s for 30 s | 150,124/s | 367 | 3,637 | 39,832 | 55% | 1,345 | |
| **the limit** | 150,000/s | about 6 | | none | | about 320 | |

The limit is counted, and not measured. A transfer needs a round trip from its client, one between replicas, and a sync. That is 2 + 2 + 2 ms here, where 2 is the
mean sync of the quicker nodes at the low rate. To reach all voters it needs 4 packets within a replica set and 11 across two, so 5.4 in this mix, and at 250
transfers a second for each node little can share a packet. At the peak a packet cost the nodes 40 µs in the kernel, and the machines 117 µs more in
the tunnels. So 5.4 packets cost the nodes about 215 µs, beside some 105 for the transfer itself, which is what six nodes on one machine take with wide ranges.
With the tunnels that is 950 µs, or 143 of the 600 cores. The run used 412.

## The peak

A stage is a part of a request's time at its coordinator, so their means add up. The last three columns rank the nodes by their own mean. Answers include
those to resent transfers, and leave out refusals. The threads named `tessera` serve the clients.

600 nodes gave 156,988 answers a second for 60 s. Each took 11.46 packets and 4,884 bytes between nodes.

| stage, ms | mean | p50 | p99 | the median node's mean | 90% of nodes | the last node |
|---|--:|--:|--:|--:|--:|--:|
| inbox | 37.60 | ≤ 2 | ≤ 500 | 4.08 | 163 | 869 |
| line | 53.19 | ≤ 0.1 | > 1000 | 17.06 | 169 | 748 |
| no_attempt | 3.64 | ≤ 0.1 | ≤ 100 | 3.09 | 10.91 | 20.43 |
| earlier_attempts | 8.10 | ≤ 0.1 | ≤ 500 | 1.39 | 15.39 | 208 |
| quorum | 89.32 | ≤ 50 | ≤ 1000 | 66.96 | 196 | 630 |
| last_vote | 18.41 | ≤ 0.1 | ≤ 200 | 17.96 | 33.39 | 87.73 |
| second_round | 60.02 | ≤ 50 | ≤ 1000 | 40.46 | 122 | 513 |
| parts | 89.28 | ≤ 50 | ≤ 1000 | 62.82 | 215 | 927 |
| answer | 7.63 | ≤ 2 | ≤ 100 | 3.87 | 26.19 | 130 |
| **whole request** | 381 | ≤ 150 | ≤ 5000 | 237 | 930 | 3,087 |

| wait, ms | mean | p50 | p99 | the median node's mean | 90% of nodes | the last node |
|---|--:|--:|--:|--:|--:|--:|
| turn | 1.33 | ≤ 0.5 | ≤ 20 | 1.47 | 9.46 | 28.94 |
| sending | 0.03 | ≤ 0.1 | ≤ 0.5 | 0.03 | 0.17 | 0.61 |
| gathering | 1.69 | ≤ 1 | ≤ 20 | 2.32 | 5.66 | 9.48 |
| socket | 8.41 | ≤ 5 | ≤ 200 | 3.58 | 22.61 | 89.66 |
| lag | 2.65 | ≤ 2 | ≤ 50 | 3.06 | 13.22 | 42.03 |
| hop | 51.66 | ≤ 20 | ≤ 1000 | 28.19 | 116 | 361 |
| sync | 7.68 | ≤ 5 | ≤ 100 | 7.78 | 28.35 | 98.69 |

| threads | µs an answer | cores a node | the most | waiting for a core |
|---|--:|--:|--:|--:|
| core | 559 | 0.15 | 0.32 | 0.48 |
| peers | 466 | 0.12 | 0.28 | 0.72 |
| tessera | 115 | 0.03 | 0.10 | 0.23 |
| journal | 62.65 | 0.02 | 0.03 | 0.18 |
| store-write | 19.32 | 0.01 | 0.01 | 0.05 |
| store-load | 16.40 | 0.00 | 0.01 | 0.04 |
| bulk | 13.08 | 0.00 | 0.01 | 0.06 |
| reserve | 10.82 | 0.00 | 0.02 | 0.02 |

| the machines' cores | cores | % | µs an answer |
|---|--:|--:|--:|
| nodes, in their own code | 130 | 21.67 | 827 |
| nodes, in the kernel | 71.59 | 11.95 | 456 |
| other programs and interrupts | 210 | 35.08 | 1,339 |
| kept back by the host | 94.04 | 15.70 | 599 |
| idle while a disk works | 16.75 | 2.80 | 107 |
| idle | 76.73 | 12.81 | 489 |

| nodes | the quicker half | the slowest tenth | the slowest |
|---|--:|--:|--:|
| mean request, ms | 173 | 1,514 | 3,087 |
| answers a second | 255 | 202 | 16.92 |
| packets sent a second | 2,955 | 3,459 | 2,596 |
| % of the time in turns | 37.19 | 70.39 | 88.21 |
| % of the time that `core` waits for a core | 41.22 | 63.68 | 74.31 |
| % of the machine kept back | 10.71 | 32.73 | 51.24 |
| mean sync, ms | 6.22 | 41.59 | 81.39 |

## What that says

- **The machines were busy, and mostly with packets.** The kernel and the tunnels took 47% of all cores, and the nodes' own code 22%. Only 16% were idle, and a fifth of that for a disk.
  A transfer took twice the least packets.
- **The nodes' own code is eight times dearer than on six nodes,** at 827 µs an answer. It hardly depends on the load: at a quarter of the rate it took two thirds of the cores.
  So turns and packets cost the time, and transfers do not. Under the peak the `peers` threads alone took nearly as much as the state machines.
- **A request waits for other nodes' processors.** The three stages that wait for peers are 63% of its time. A hop took 52 ms on average, of which the network needs 1.
  Each `core` thread ran for 15% of the time, and waited for a core for 48%.
- **The last nodes were on slower machines.** The slowest tenth had no more work than the others, but their hosts kept back three times as much, and their syncs took seven times as
  long. Their requests took nine times as long. Under uniform load the picture is the same, so this is no matter of hot keys. No fault was injected.
- **The hottest account is a limit of its own, and comes first.** At a quarter of the rate, with 34% of the cores idle, the slowest node sent nine times the usual packets, and was in
  turns for 89% of the time. At the peak that account committed less than half of what it did then, so it collapses where it should level off.
  It makes up about half of the transfers that were given up.
- **Half of all attempts take the slow path, even at the low rate and without hot keys.** With one slow voter in most sets, the last vote and the second round cost a fifth of the time.
- A move took 1 s at the low rate, and 7 to 8 s at the peak, where 17 of 60 had not succeeded when the run ended.

So the order of work at this size is to gather a hot account's transfers, to take coordination off slow nodes, and to send fewer packets, in that order. Cheaper evaluation gains nothing here.

## Six nodes on one machine

This is the benchmarks' `peak`, with the same release on 32 quiet cores, 600 ranges and 15 s. Each cell has three runs. The clients saw a p50 of 88, 34 and 29 ms, and a p99 of
7,012, 336 and 92. The first run gave up 9,849 transfers. The limit is about 1 ms, which is what a lone transfer takes, and no queue is needed while a quarter of the cores are idle.

| stage or wait, mean ms | all nodes | the last node |
|---|--:|--:|
| inbox | 15.7, 7.0, 3.3 | 38.5, 16.8, 8.4 |
| quorum | 34.6, 17.2, 13.6 | 35.9, 19.9, 13.8 |
| last vote | 6.4, 4.2, 2.4 | 6.7, 6.0, 2.8 |
| second round | 10.0, 4.2, 2.6 | 12.6, 8.3, 4.2 |
| parts | 21.5, 12.6, 9.5 | 23.1, 15.0, 10.0 |
| answer | 3.9, 2.1, 1.6 | 4.4, 2.4, 1.9 |
| **whole request** | 93.8, 48.0, 33.7 | 110, 61.2, 40.0 |
| one turn | 6.0, 3.3, 2.8 | 6.8, 3.9, 3.2 |
| one hop | 10.5, 5.0, 3.9 | 12.7, 6.1, 4.1 |
| one sync | 19.2, 6.4, 5.6 | 20.4, 7.4, 6.2 |

| threads | µs an answer | cores a node |
|---|--:|--:|
| `lane` | 59, 59, 58 | 1.43, 1.48, 1.47 |
| `core` | 35, 35, 35 | 0.85, 0.88, 0.88 |
| `store-flush` | 11.7, 9.7, 10.0 | 0.28, 0.24, 0.25 |
| clients | 10.2, 10.0, 9.9 | 0.25 |
| `store-write` | 8.5, 9.3, 9.5 | 0.21, 0.23, 0.24 |

The nodes' own code took 58 to 62% of the cores, their kernel time 7%, the load 5 to 6%, and 27 to 29% were idle, 1 to 4 points of that for the disk. So here the picture is the
opposite: packets cost nothing (0.03 to 0.07 a transfer), and all nodes are alike. A request waits for 12 to 16 turns of a `core` thread that is 88% busy, and the two state
machines' threads are two thirds of the CPU. The nodes differ only in their inboxes. The work here is to give `core` less to do, and to need fewer turns.

## Six nodes with wide ranges

This is `peak` with 16 ranges, one of which is always moving, for 12 s. [The comparison](wide-ranges-measured.md) has the conditions and the clients' figures. A star marks a busy host.

| | 0.9.0 | `7a4430f5` |
|---|--:|--:|
| **stage or wait, mean ms** | | |
| inbox | 17.5\*, 11.4\*, 0.8 | 1.5\*, 0.6, 0.5 |
| quorum | 42.1\*, 25.0\*, 6.6 | 12.8\*, 5.8, 5.4 |
| last vote | 4.8\*, 3.2\*, 1.2 | 1.6\*, 1.2, 1.0 |
| second round | 25.1\*, 14.3\*, 2.1 | 5.7\*, 1.6, 1.3 |
| parts | 16.7\*, 13.2\*, 4.3 | 8.9\*, 3.7, 3.3 |
| answer | 2.3\*, 1.8\*, 0.5 | 1.3\*, 0.5, 0.5 |
| whole request | 109\*, 69.2\*, 15.6 | 31.9\*, 13.5, 12.0 |
| one turn | 3.8\*, 2.7\*, 1.1 | 2.2\*, 0.9, 0.8 |
| one hop | 6.7\*, 4.7\*, 1.9 | 3.6\*, 1.5, 1.3 |
| one sync | 30.6\*, 11.5\*, 3.2 | 5.8\*, 3.0, 2.9 |
| **threads, µs an answer** | | |
| `lane` | 39\*, 40\*, 43 | 40\*, 42, 44 |
| `core` | 30\*, 30\*, 35 | 28\*, 33, 34 |
| `peers` | 5.4\*, 6.8\*, 12.0 | 8.4\*, 12.9, 13.8 |
| clients | 9.8\*, 9.8\*, 10.7 | 10.6\*, 11.1, 11.4 |
| `store-write` | 8.3\*, 8.9\*, 9.0 | 10.0\*, 9.4, 9.5 |
| `store-flush` | 8.9\*, 7.8\*, 8.0 | 8.3\*, 7.0, 7.9 |
| `store-load` | 4.1\*, 4.8\*, 6.2 | 5.1\*, 6.6, 6.7 |
| **% of the cores** | | |
| nodes, in their own code | 46\*, 49\*, 56 | 48\*, 55, 57 |
| nodes, in the kernel | 5\*, 7\*, 10 | 8\*, 11, 12 |
| kept back by the host | 2\*, 4\*, 0 | 10\*, 0, 0 |
| idle, also for the disk | 42\*, 38\*, 30 | 32\*, 30, 27 |
| packets an answer | 0.04\*, 0.06\*, 0.18 | 0.08\*, 0.21, 0.23 |

Against 600 ranges, a turn takes a third of the time, and so does a request. It still waits for about 15 turns of a `core` thread that is 82 to 84% busy, while over a quarter of the cores are idle.
The lanes take a quarter less, but `core` hardly less, and there are at least three times the packets. So a transfer at this rate costs as much CPU as before: the gain went into shorter turns.
One sync is now a quarter of a request's time.

## Six hundred nodes with version 10

Three nodes ran on each of 200 machines of four cores, with the same flags, ranges and accounts, and the autopilot on. The bare round trip was 4.9 ms, with a p99 of 89.
[The entry on crowded nodes](../decisions/crowded-nodes.md) has the clients' figures and the build. The nodes gave 177,206 answers a second for 64 s, and each took 8.37 packets.
Of those answers 22,300 were reads, which are the clients' probes.

| stage, ms | mean | p50 | p99 | the median node's mean | 90% of nodes | the last node |
|---|--:|--:|--:|--:|--:|--:|
| inbox | 6.36 | ≤ 1 | ≤ 50 | 0.98 | 3.28 | 410 |
| line | 11.82 | ≤ 0.1 | ≤ 200 | 4.31 | 14.44 | 261 |
| no_attempt | 12.07 | ≤ 0.1 | ≤ 200 | 7.39 | 27.17 | 319 |
| earlier_attempts | 0.61 | ≤ 0.1 | ≤ 0.1 | 0.00 | 0.07 | 27.95 |
| quorum | 16.19 | ≤ 10 | ≤ 200 | 10.93 | 18.21 | 98.43 |
| last_vote | 3.79 | ≤ 0.1 | ≤ 50 | 3.56 | 4.99 | 13.23 |
| second_round | 9.41 | ≤ 0.1 | ≤ 200 | 4.17 | 10.56 | 88.49 |
| parts | 6.33 | ≤ 0.1 | ≤ 200 | 3.03 | 6.22 | 86.13 |
| answer | 1.70 | ≤ 0.5 | ≤ 50 | 0.80 | 2.49 | 21.95 |
| **whole request** | 121 | ≤ 25 | ≤ 2500 | 63.13 | 157 | 1,103 |

| wait, ms | mean | p50 | p99 | the median node's mean | 90% of nodes | the last node |
|---|--:|--:|--:|--:|--:|--:|
| turn | 0.27 | ≤ 0.1 | ≤ 5 | 0.26 | 0.73 | 9.42 |
| sending | 0.13 | ≤ 0.1 | ≤ 2 | 0.14 | 0.30 | 1.02 |
| gathering | 0.64 | ≤ 0.5 | ≤ 5 | 0.64 | 1.35 | 4.27 |
| socket | 1.66 | ≤ 0.5 | ≤ 20 | 0.84 | 2.61 | 155 |
| lag | 0.47 | ≤ 0.2 | ≤ 5 | 0.45 | 1.23 | 11.51 |
| hop | 10.46 | ≤ 5 | ≤ 200 | 6.36 | 15.54 | 174 |
| sync | 2.97 | ≤ 5 | ≤ 20 | 2.92 | 6.03 | 32.00 |

| threads | µs an answer | cores a node | the most | waiting for a core |
|---|--:|--:|--:|--:|
| core | 874 | 0.26 | 0.34 | 0.36 |
| tessera | 149 | 0.04 | 0.13 | 0.13 |
| journal | 105 | 0.03 | 0.04 | 0.15 |
| store-load | 27.82 | 0.01 | 0.02 | 0.03 |
| store-write | 23.52 | 0.01 | 0.02 | 0.03 |
| peers | 22.17 | 0.01 | 0.28 | 0.02 |
| bulk | 14.16 | 0.00 | 0.02 | 0.03 |
| reserve | 13.29 | 0.00 | 0.02 | 0.01 |

| the machines' cores | cores | % | µs an answer |
|---|--:|--:|--:|
| nodes, in their own code | 147 | 18.38 | 828 |
| nodes, in the kernel | 76.40 | 9.56 | 431 |
| other programs and interrupts | 286 | 35.78 | 1,613 |
| kept back by the host | 58.91 | 7.37 | 332 |
| idle while a disk works | 38.46 | 4.81 | 217 |
| idle | 192 | 24.09 | 1,086 |

| nodes | the quicker half | the slowest tenth | the slowest |
|---|--:|--:|--:|
| mean request, ms | 50.19 | 319 | 1,103 |
| answers a second | 320 | 372 | 2,480 |
| packets sent a second | 2,569 | 2,386 | 5,188 |
| % of the time in turns | 25.35 | 34.89 | 82.87 |
| % of the time that `core` waits for a core | 34.80 | 38.01 | 49.78 |
| % of the machine kept back | 3.55 | 13.25 | 9.48 |
| mean sync, ms | 2.58 | 6.49 | 17.65 |

Release 0.9.0 then ran for 30 s on the same machines, without the light load that had opened the connections before the other run.

| | 0.9.0 | version 10 |
|---|--:|--:|
| packets an answer | 12.46 | 8.37 |
| `core` and `peers`, µs an answer | 673 and 610 | 874 and 22 |
| one hop, ms | 28.1 | 10.5 |
| quorum, second round and parts, ms | 51.8, 33.1, 49.0 | 16.2, 9.4, 6.3 |
| recoveries a second | 2,832 | 551 |
| the hottest account, a second | 1,324 | 6,752 |

**The bottleneck has moved from all nodes to three.** In the second half minute the busiest nodes were the same three, presumably the hottest account's replicas, and their requests took about a second. Each `core` thread there ran
for a third of the time and waited for a core for half of it. They sent 5,000 to 8,000 packets a second.
The nodes' own code still takes 828 µs an answer, as before: the time that was freed went into more and shorter turns.

At 120 servers of four cores with one node each, the three pairs had these means.

| | 0.9.0 | version 10 |
|---|--:|--:|
| packets an answer | 5.4, 5.5, 5.3 | 4.9, 4.7, 4.9 |
| quorum, ms | 17.2, 19.9, 20.4 | 12.7, 14.5, 12.0 |
| second round | 10.4, 12.5, 12.9 | 6.4, 7.8, 6.0 |
| parts | 12.4, 14.8, 15.3 | 3.2, 3.6, 2.8 |
| no attempt, which includes the time at a gatherer | 0.5, 0.5, 0.7 | 3.7, 4.8, 3.1 |
| `core` and `peers`, µs an answer | 437, 441, 437 | 432, 426, 436 |

### With early parts, and votes in the order of ids

This is `peak` again, for 8 s, in the three quiet runs of [a later comparison](../decisions/the-turn-at-its-limit.md#against-release-090). The run of 0.9.0 had slow syncs.

| | 0.9.0 | `f959cf09` |
|---|--:|--:|
| **stage or wait, mean ms** | | |
| inbox | 2.7 | 0.6, 0.6 |
| quorum | 17.8 | 6.2, 6.0 |
| last vote | 2.2 | 1.4, 1.2 |
| second round | 8.4 | 0.9, 0.7 |
| parts | 8.8 | 2.8, 2.7 |
| answer | 1.1 | 0.6, 0.5 |
| whole request | 41.0 | 12.5, 11.7 |
| one turn | 1.4 | 0.9, 0.9 |
| one hop | 3.2 | 1.6, 1.6 |
| one sync | 6.5 | 3.3, 3.3 |
| **threads, µs an answer** | | |
| `lane` | 39 | 43, 46 |
| `core` | 31 | 32, 33 |
| `peers` | 8.9 | 12.5, 13.2 |
| clients | 9.7 | 11.2, 11.8 |
| `store-write` | 8.4 | 9.4, 10.1 |
| `store-flush` | 7.1 | 6.5, 7.7 |
| `store-load` | 5.2 | 6.6, 6.8 |
| `journal` | 3.0 | 5.0, 4.8 |
| **% of the cores** | | |
| nodes, in their own code | 49 | 57, 58 |
| nodes, in the kernel | 8 | 10, 11 |
| idle, also for the disk | 39 | 29, 26 |
| packets an answer | 0.12 | 0.20, 0.21 |

A request waits for 13 turns, and half of its time is the first round of votes. The idle cores are [worth less than they seem](../decisions/the-turn-at-its-limit.md#the-roofline).

## Wrong guesses

We expected founding and the first connections to be the trouble, as on 249 servers. Founding took 1.8 s, and opening 40 million accounts 4 s. The nodes did warn of
unanswering peers thousands of times in all, and we did not find out which of those were dials.
We also expected a quarter of the peak to be an easy baseline, and it gave up transfers.

## The other two loads

At a quarter of the peak:

600 nodes gave 57,304 answers a second for 30 s. Each took 13.01 packets and 4,031 bytes between nodes.

| stage, ms | mean | p50 | p99 | the median node's mean | 90% of nodes | the last node |
|---|--:|--:|--:|--:|--:|--:|
| inbox | 8.07 | ≤ 0.5 | ≤ 100 | 0.43 | 3.12 | 216 |
| line | 27.13 | ≤ 0.1 | ≤ 500 | 0.00 | 3.86 | 567 |
| no_attempt | 6.91 | ≤ 0.1 | ≤ 100 | 0.98 | 18.68 | 42.42 |
| earlier_attempts | 3.44 | ≤ 0.1 | ≤ 0.1 | 0.00 | 0.00 | 59.17 |
| quorum | 26.94 | ≤ 10 | ≤ 500 | 11.32 | 19.17 | 231 |
| last_vote | 3.67 | ≤ 0.1 | ≤ 100 | 2.92 | 5.08 | 25.96 |
| second_round | 19.35 | ≤ 0.1 | ≤ 500 | 6.57 | 13.41 | 193 |
| parts | 22.74 | ≤ 0.1 | ≤ 500 | 7.06 | 13.75 | 204 |
| answer | 3.02 | ≤ 0.5 | ≤ 100 | 0.34 | 2.20 | 32.43 |
| **whole request** | 121 | ≤ 25 | ≤ 2500 | 33.88 | 64.31 | 1,372 |

| wait, ms | mean | p50 | p99 | the median node's mean | 90% of nodes | the last node |
|---|--:|--:|--:|--:|--:|--:|
| turn | 0.16 | ≤ 0.1 | ≤ 2 | 0.12 | 0.67 | 15.25 |
| sending | 0.04 | ≤ 0.1 | ≤ 1 | 0.04 | 0.06 | 0.40 |
| gathering | 0.66 | ≤ 0.5 | ≤ 5 | 0.48 | 1.73 | 6.57 |
| socket | 1.21 | ≤ 0.1 | ≤ 50 | 0.29 | 2.84 | 19.32 |
| lag | 0.36 | ≤ 0.1 | ≤ 5 | 0.23 | 1.90 | 16.85 |
| hop | 14.32 | ≤ 5 | ≤ 200 | 7.33 | 18.20 | 123 |
| sync | 3.35 | ≤ 2 | ≤ 50 | 2.39 | 10.32 | 55.19 |

| threads | µs an answer | cores a node | the most | waiting for a core |
|---|--:|--:|--:|--:|
| core | 1,565 | 0.15 | 0.32 | 0.25 |
| peers | 346 | 0.03 | 0.33 | 0.15 |
| journal | 273 | 0.03 | 0.04 | 0.11 |
| tessera | 223 | 0.02 | 0.10 | 0.08 |
| store-load | 41.35 | 0.00 | 0.01 | 0.02 |
| store-write | 39.05 | 0.00 | 0.01 | 0.02 |
| bulk | 31.88 | 0.00 | 0.02 | 0.03 |
| reserve | 20.06 | 0.00 | 0.01 | 0.01 |

| the machines' cores | cores | % | µs an answer |
|---|--:|--:|--:|
| nodes, in their own code | 86.68 | 14.46 | 1,513 |
| nodes, in the kernel | 61.59 | 10.27 | 1,075 |
| other programs and interrupts | 143 | 23.84 | 2,495 |
| kept back by the host | 102 | 16.94 | 1,773 |
| idle while a disk works | 37.24 | 6.21 | 650 |
| idle | 170 | 28.28 | 2,959 |

| nodes | the quicker half | the slowest tenth | the slowest |
|---|--:|--:|--:|
| mean request, ms | 26.87 | 209 | 1,372 |
| answers a second | 72.37 | 200 | 853 |
| packets sent a second | 1,154 | 1,900 | 9,930 |
| % of the time in turns | 12.30 | 31.28 | 88.51 |
| % of the time that `core` waits for a core | 18.77 | 39.25 | 59.67 |
| % of the machine kept back | 9.96 | 31.55 | 19.89 |
| mean sync, ms | 2.08 | 17.10 | 31.62 |

Uniform load at the peak:

600 nodes gave 172,158 answers a second for 25 s. Each took 10.21 packets and 4,579 bytes between nodes.

| stage, ms | mean | p50 | p99 | the median node's mean | 90% of nodes | the last node |
|---|--:|--:|--:|--:|--:|--:|
| inbox | 54.40 | ≤ 2 | ≤ 1000 | 3.35 | 253 | 1,156 |
| line | 29.04 | ≤ 0.1 | ≤ 1000 | 1.98 | 150 | 728 |
| no_attempt | 2.66 | ≤ 0.1 | ≤ 100 | 1.89 | 7.57 | 21.37 |
| earlier_attempts | 3.62 | ≤ 0.1 | ≤ 0.1 | 0.00 | 10.18 | 248 |
| quorum | 75.50 | ≤ 50 | ≤ 1000 | 57.91 | 216 | 696 |
| last_vote | 20.77 | ≤ 5 | ≤ 200 | 18.27 | 44.67 | 119 |
| second_round | 42.56 | ≤ 20 | ≤ 500 | 30.78 | 110 | 549 |
| parts | 72.00 | ≤ 50 | ≤ 1000 | 48.77 | 268 | 916 |
| answer | 6.16 | ≤ 2 | ≤ 100 | 3.30 | 26.98 | 144 |
| **whole request** | 309 | ≤ 150 | ≤ 5000 | 174 | 1,074 | 3,596 |

| wait, ms | mean | p50 | p99 | the median node's mean | 90% of nodes | the last node |
|---|--:|--:|--:|--:|--:|--:|
| turn | 1.31 | ≤ 0.5 | ≤ 20 | 1.42 | 9.28 | 48.64 |
| sending | 0.03 | ≤ 0.1 | ≤ 1 | 0.03 | 0.23 | 1.01 |
| gathering | 1.68 | ≤ 1 | ≤ 20 | 2.29 | 6.20 | 9.82 |
| socket | 8.65 | ≤ 2 | ≤ 200 | 3.11 | 24.97 | 106 |
| lag | 2.62 | ≤ 2 | ≤ 50 | 3.07 | 14.18 | 67.41 |
| hop | 51.16 | ≤ 20 | ≤ 1000 | 23.95 | 132 | 521 |
| sync | 7.54 | ≤ 5 | ≤ 100 | 7.70 | 37.05 | 99.73 |

| threads | µs an answer | cores a node | the most | waiting for a core |
|---|--:|--:|--:|--:|
| core | 504 | 0.14 | 0.19 | 0.48 |
| peers | 424 | 0.12 | 0.19 | 0.72 |
| tessera | 105 | 0.03 | 0.05 | 0.23 |
| journal | 57.18 | 0.02 | 0.02 | 0.18 |
| store-load | 24.58 | 0.01 | 0.02 | 0.07 |
| store-write | 19.44 | 0.01 | 0.01 | 0.05 |
| bulk | 11.11 | 0.00 | 0.01 | 0.06 |
| reserve | 8.25 | 0.00 | 0.01 | 0.02 |

| the machines' cores | cores | % | µs an answer |
|---|--:|--:|--:|
| nodes, in their own code | 130 | 21.80 | 757 |
| nodes, in the kernel | 71.72 | 11.99 | 417 |
| other programs and interrupts | 210 | 35.14 | 1,221 |
| kept back by the host | 91.70 | 15.33 | 533 |
| idle while a disk works | 17.01 | 2.84 | 98.81 |
| idle | 77.12 | 12.89 | 448 |

| nodes | the quicker half | the slowest tenth | the slowest |
|---|--:|--:|--:|
| mean request, ms | 122 | 1,680 | 3,596 |
| answers a second | 301 | 122 | 15.99 |
| packets sent a second | 3,061 | 2,570 | 2,147 |
| % of the time in turns | 36.94 | 70.60 | 91.19 |
| % of the time that `core` waits for a core | 41.03 | 66.31 | 78.82 |
| % of the machine kept back | 9.25 | 35.72 | 24.10 |
| mean sync, ms | 5.95 | 47.61 | 99.73 |
