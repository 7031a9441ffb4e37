# Release 0.10.0 on separate machines

Status: a record of the last build.

## The questions

One machine cannot offer these loads to these many nodes, and has no hosts that keep time back. The rig and thirty servers have shown the [changes for hot replicas](../decisions/hot-replicas.md), but not among 600 nodes.

1. On 30 and 120 servers, are the p50 and p99 half those of release 0.9.0, with none given up, also through a power cut and a drain?
2. Does one account take 36,000 transfers a second, as payer and as payee?
3. Do 60 servers carry 300,000 a second, and if so, do 120 carry 600,000?
4. Do 600 nodes carry the peak for a minute with none given up, while ranges move and a node is paused?

## Conditions

The build is `aaca4ffe`, from `make build`, and its load generator served all runs. One cluster of virtual machines with four cores grew from 30 servers to 200, and took 243 core-hours.
Each numbered run began a fresh Tessera cluster, and its loads followed each other in the order of [release-0.10.0.json](scale/release-0.10.0.json), which has all the figures. [docs/scale.md](../../docs/scale.md) has the tables.

| runs | servers and generators | build |
|---|---|---|
| `f` | 30 and 4, on other machines | [the trial with switches](../decisions/hot-replicas.md#the-question-for-separate-machines), which were on in the odd runs. `f10` and `f12` lacked only those for the network |
| `g` | 30 and 6 | release 0.9.0 in `g1`, `g3` and `g5` |
| `h` | 120 and 16; 60 servers in `h7` | release 0.9.0 in `h1`, `h3` and `h5` |
| `i` | 200 with three nodes each, and 28 | `ec2cf762` in `i2`, which lacks the changes for hot replicas and full networks |

The nodes of `i` had `--lanes 1 --client-threads 1 --reader-threads 2 --block-cache 256MiB --write-buffer 64MiB`. Every audit was clean, and no node logged an error.
One move failed in each run with faults on 30 servers, and three in `i2`. Each drain ended well, in 5 to 19 s.

## The tail is in the first seconds

On 120 servers, the worst tenth of a second had a p99 of 2.8 to 6.4 s in the first 20 s of each Zipf load, and under 0.8 s in its last four. The run with faults came after such a load, on the same cluster, and had the best
figures of all: 29 and 103 ms. We presume that the autopilot had by then taken the other ranges off the hottest replicas. So that row does not show that faults cost nothing. Release 0.9.0 had the same head start, and gave up 26,321.

## The payer

**The trial's result did not repeat.** It had carried 36,000 a second twice, where the same machines gave up about 90,000 without the changes. Here all three runs on 30 servers gave some up, and 0.9.0 did about as well, with 29,300 a second and 80,036 given up.
The worst run followed a Zipf load, and the best began on a fresh cluster, as the trial's had.

| the payer's three replicas | the trial, `f3` | `g2` | `g4` |
|---|--:|--:|--:|
| answers a second | 34,411; 1,917; 1,319 | 14,465; 14,759; 2,621 | 8,808; 10,372; 4,912 |
| the first one's turns a second | 381 | 130 | 85 |
| its attempts applied | 2,839 | 4,954 | 4,868 |
| idle cores on its machine | 0.9 | 0.7 | 0.6 |

Gatherers were at work in all three. But in the failing runs two or three replicas coordinated, and had more attempts of other ranges. Some of these machines had older processors.
We did not run the trial's binary on them, so **a loss between the two builds is not ruled out.** The likelier reading is that one coordinator just carries this rate on a good machine. Once it refuses, clients try the other replicas, and the
account then gets less than one would give. Sending such a retry to the same node, or having the others forward it there, was not tried.

Sixty servers at 300,000 a second failed in the same way. The hottest account got 15,600 of about 22,000 a second, all three of its replicas coordinated, and their turns took 88 to 95% of their time. The median node's took 60%.

## 600 nodes

| 150,000 a second | `aaca4ffe` | `ec2cf762`, on the same machines | [the earlier run](../decisions/crowded-nodes.md), on others |
|---|--:|--:|--:|
| seconds | 60 | 32 | 60 |
| given up | 10.6%; 12% in the first 32 s | 16.7% | 3.3% |
| p50, ms | 159 | 229 | 56 |
| the hottest account, a second | 1,137 | 170 | 6,752 |
| bare round trip, ms | 29 | 36 | 4.9 |
| packets for a transfer | 12.0 | 12.9 | 9.8 |
| recoveries a second | 1,812 | 5,552 | 551 |
| moves completed | 63 | 14 | 60 |

The first figure was far worse than the earlier run's, so we ran the second column to see whether the changes had done harm. They had not, as far as one pair can show. **These machines were past the limit that the earlier ones were near.**
The bare round trip was six times as long while a fifth of the cores were idle, which points to the tunnels. At least nine nodes had requests of 0.6 to 1.4 s, and not three, and 25,000 calls a second were forwarded to gatherers.

Clients' probes made it worse: 50,000 of the 224,000 answers a second were reads. Each is a round among three replicas, and they grow with the delay. That is the same feedback as [the nodes' own](../decisions/full-networks.md), and it is still open.

So the changes for hot replicas were not shown to meet the aim at this size. The next run needs machines with room in their network, or two nodes on each.
