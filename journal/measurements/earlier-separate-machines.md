# Earlier builds on separate machines

Status: replaced by [The skewed peak on separate machines](peak-on-separate-machines.md).

Requests for 100 and for 600 virtual machines were refused every time. The most that could be had were 36 servers of one core,
and later [15 of four cores](#fifteen-servers-of-four-cores), which ran the newest build and the full 40 million accounts.

| aim | 36 servers of one core | 15 servers of four cores |
|---|---|---|
| 80% of linear, up to about 100 nodes | **63%**, from 12 | 89%, from 6; too few nodes to show the aim met |
| 150,000 transfers/s at p99 ≤ 50 ms, through the loss of nodes and a zone | 9,000/s at **186 ms** | 60,000/s at **222 ms** |
| a clean audit | clean | clean |

On the one-core servers the load is scaled down: 250 transfers/s and 66,667 accounts for each node, as 150,000/s and 40 million would be on 600.

**Conditions.** Single runs at cb49127, with default flags. Each server is a virtual machine with one core and 4 GiB, and there
is a generator with four cores for every twelve. The three zones have no added delay, because the network's least round
trip was already 2 ms, and 3 to 5 ms under load. **Traffic goes through tunnels that run on the same core as the node.** With
36 nodes saturated (an earlier build), Tessera had about 28% of each core, the tunnels 35% and more, and the hypervisor 28%.
So these runs weigh packets far more than a real network would. Speeds vary from run to run, and processors may
differ twofold between machines. The figures are in [scale/machines.json](scale/machines.json).

    # on each of N servers, a third of them in each zone
    tessera serve --name $NAME --zone $ZONE --data-dir data --listen 0.0.0.0:7401 --advertise $HOST --join $SEEDS --insecure
    # once
    tessera init --addr $ALL --ranges $((3 * N))
    tessera settings --addr $SOME --balance paused
    # on generator I of G, all at once
    load="tessera bench transfer --any-cluster --addr $SOME --part $I/$G --accounts $((N * 200000 / 3)) --threads 2 --warmup 5"
    $load --run steady --skew uniform --seconds 15 --rate $((250 * N)) --moves-per-second 1
    $load --run peak   --skew uniform --seconds 15 --clients $((256 * N))
    $load --run within --skew uniform --seconds 15 --clients $((256 * N)) --cross-range 0
    # on a new cluster, and again with --skew zipf
    $load --run faults --skew uniform --seconds 125 --rate $((250 * N)) --moves-per-second 1 --timeline faults.csv

## Throughput at three sizes: 63% of linear, against an aim of 80%

![Throughput and latency at 12, 24 and 36 nodes](scale/sizes.svg)

| nodes | 12 | 24 | 36 |
|---|--:|--:|--:|
| peak, a fifth across ranges: transfers/s | 24,551 | 36,370 | 46,168 |
| share of linear, from 12 nodes | | **74%** | **63%** |
| peak, none across ranges: transfers/s | 35,194 | 58,193 | 83,604 |
| share of linear, from 12 nodes | | 83% | 79% |
| 250/s a node and a move a second: p50, p99 | 23, 47 ms | 35, 97 ms | 56, 152 ms |

No run had an error, and every audit was clean. At the peak p99 was 0.3 to 0.7 s. The clusters of 12 and 24 ran at the same
time, on different machines.

A node sends one envelope a turn to each peer for which it has something. A transfer across ranges makes its replicas write to
nodes anywhere in the cluster, so the more nodes there are, the fewer transfers share an envelope. At 36 nodes and 250/s each,
one node sent 2,500 envelopes a second, ten for each transfer, and its core was 12% idle. At 600 nodes next to none would be
shared. **Nothing here suggests that 600 such machines would keep a p99 of 50 ms.**
[journal/measurements/separate-machines.md](separate-machines.md) has what was tried.

Twelve nodes are a flattering base: each has only eleven peers, so nearly every envelope is shared. From 24 nodes to 36 the peak is 85% of linear,
but that is too short a step to show the aim met.

## Losing nodes and a zone: the rate holds, and p99 is 186 ms against an aim of 50

36 nodes, 108 ranges, 2.4 million accounts, 9,000 transfers/s and a move a second. One node is killed at second 20 and started
at 35. Another is cut off from 45 to 60. A zone of twelve is cut off from 70 to 100. Zipf had no larger nodes.

![Commits and p99 through the faults](scale/faults.svg)

| | uniform | Zipf |
|---|--:|--:|
| committed a second (the rest are declined for lack of funds) | 8,959 | 8,982 |
| p50, p99 | 59 ms, **186 ms** | 86 ms, **582 ms** |
| p99.9, slowest | 272 ms, 1.3 s | 4.9 s, 6.5 s |
| p99 on moving ranges, and on the same at rest | 224, 196 ms | 602, 709 ms |
| longest stall of any range | 305 ms | 846 ms |
| transfers given up | 0 | 0 |
| moves completed; moves asked of a node that was down or cut off | 111; 14 | 111; 13 |
| audit | clean | clean |
| `tessera check` afterwards | replicas agree | replicas agree |
| CPU from outside the machines, tunnels included: median, busiest | 91%, 100% | 95%, 100% |
| memory from outside, of 4 GiB, page cache included: median, most | 21%, 31% | 21%, 32% |
| by the nodes' own count: CPU a transfer, most memory | 746 µs, 393 MiB | 743 µs, 300 MiB |

The figures from outside are for about the last half minute, and the median counts the three generators. The uniform run's
p99 was about 150 ms before any fault, so most of the miss is the full cores. The zone's return costs more than its loss. With
Zipf, where one account took 694 transfers/s, it left a p99 of 1 to 6 s for seven seconds. That is not diagnosed.

## A later build, on eight servers

A later request for 96 servers was refused too, and only nine machines could be had. So the runs above were not repeated, and
these say nothing about growth. They are of 22dceba, with eight servers in zones of three, three and two, and one generator. The commands and faults
are the same, and the zone that is cut off has three servers. The peak was 21,660 transfers/s, and 28,892 with none across ranges.

| 2,000 transfers/s and a move a second | no faults | faults, uniform | faults, Zipf |
|---|--:|--:|--:|
| committed a second | 1,990 | 1,991 | 1,996 |
| p50, p99 | 23, 41 ms | 25, 50 ms | 24, 52 ms |
| p99.9, slowest | 61, 98 ms | 77, 161 ms | 86, 236 ms |
| transfers given up | 0 | 0 | 0 |
| moves completed; moves that failed | 15; 0 | 110; 14 | 111; 13 |
| audit, and `tessera check` after the faults | clean | clean, replicas agree | clean, replicas agree |
| CPU from outside: median, busiest | | 46%, 60% | 57%, 70% |
| memory from outside: median, most | | 18%, 26% | 18%, 25% |

The moves that failed were asked of a node that was down or cut off. The figures from outside are for the half minute without the zone.

## Fifteen servers of four cores

**Conditions.** Single runs at 42c5cba, with default flags. Each server is a virtual machine with four cores and 16 GiB, and four more with eight cores
make the load. The three zones have no added delay, since the least round trip was 3 ms. Traffic goes through tunnels here too, which took 0.3 to 0.5 of
a core on each server. At the peak the host kept back another 0.3 of a core on average, and 1.4 from the unluckiest. The commands are those above, with
`--rate $((1000 * N))` and `--clients $((512 * N))`.

| nodes | 6 | 9 | 15 |
|---|--:|--:|--:|
| peak, a fifth across ranges: transfers/s | 51,855 | 68,186 | 115,587 |
| share of linear, from 6 nodes | | 88% | 89% |
| there, for each transfer: CPU, envelopes, syncs | 174 µs, 0.4, 0.05 | 183 µs, 0.9, 0.07 | 192 µs, 0.8, 0.05 |
| peak, none across ranges: transfers/s | 64,113 | 82,632 | 165,381 |
| share of linear, from 6 nodes | | 86% | 103% |
| 1,000/s a node and a move a second: p50, p99 | 10, 36 ms | 8, 27 ms | 12, 38 ms |
| at 313c1f0: the two peaks | 47,573, 63,360 | 70,857, 89,507 | |
| at 313c1f0: p50, p99 | 8, 18 ms | 9, 24 ms | |

No run had an error, and every audit was clean. At the peak p99 was 0.2 to 0.4 s, and the limit was the protocol's thread, whose turns took 81 to 92% of
the time. Fifteen nodes still share nearly every envelope, so **this does not overturn the 63%**.

The next runs had `--ranges 600`, `--accounts 40000000` and a move a second, and followed one another on one cluster. The faults are those above, a
second later, with a zone of five. Zipf had no larger nodes.

| | 60,000/s, no faults, 20 s | 60,000/s, uniform | 60,000/s, Zipf | 30,000/s, uniform | 30,000/s, Zipf |
|---|--:|--:|--:|--:|--:|
| committed a second | 59,711 | 59,716 | 59,815 | 29,873 | 29,963 |
| p50, p99 | 18, 50 ms | 22, **222 ms** | 35, **905 ms** | 19, **108 ms** | 21, **177 ms** |
| median p99 of a tenth of a second: before any fault, without the zone | | 48, 148 ms | 91, 438 ms | 35, 90 ms | 67, 92 ms |
| p99 on moving ranges, and on the same at rest | 48, 55 ms | 187, 156 ms | 522, 387 ms | 134, 112 ms | 223, 211 ms |
| longest stall of any range | 111 ms | 485 ms | 987 ms | 351 ms | 736 ms |
| transfers given up | 0 | 0 | **11,099** | 0 | 0 |
| moves completed; moves asked of a node that was down, starting or cut off | 19; 0 | 112; 12 | 113; 12 | 110; 15 | 112; 13 |
| audit | clean | clean | clean | clean | clean |
| CPU from outside: median, busiest | | 78%, 96% | 87%, 96% | 71%, 99% | 76%, 88% |
| memory from outside, of 16 GiB, page cache included: median, most | | 35%, 59% | 41%, 60% | 45%, 60% | 50%, 60% |
| by the nodes' own count: CPU a transfer, most memory | 297 µs, 2.5 GiB | 302 µs, 3.0 GiB | 314 µs, 3.3 GiB | 534 µs, 3.5 GiB | 523 µs, 3.6 GiB |

The figures from outside are for about the last half minute, and the median counts the four generators.

- **With Zipf at 60,000/s, transfers were given up from 6 to 16 s after the zone came back.** The hottest account took 3,585 a second. The busiest protocol
  threads were already at 93 to 99% without the zone, and then had to feed its return. The error that the generator kept was the refusal of a node that was not yet serving,
  which is what one says while it catches up. More than that is not diagnosed.
- **The peak of this cluster was 80,890/s**, after all those runs, with a p99 of 659 ms and no errors. So 150,000/s was not tried.
- `tessera check` was stopped after 100 s and 28 of the 601 ranges, so it does not show that the replicas agree.
- Two trials came first, on nine servers at 313c1f0, without errors and with clean audits. At 27,000/s, through a kill and the loss of a zone, p99 was 91 ms.
  At 36,000/s without faults, `--gather` of 0.2, 1 and 3 ms gave a p99 of 53, 60 and 56 ms, so the default stayed.

