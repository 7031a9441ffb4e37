# Nodes that wait for cores

Status: current.

**Problem.** On [600 real nodes](../measurements/where-the-time-goes.md) a transfer cost eight times what it does on six, and `peers` took nearly as much as `core`. Slow flags, gatherers and the ranking had run only in the rig
and on a few cores.

**Decision.** Only the time on a core calls a thread for peers. The Rust client allows for how few calls a node has before it probes. Three other changes lost, or showed nothing.
[docs/scale.md](../../docs/scale.md) has the results, and [version-10.json](../measurements/scale/version-10.json) every run.

## The questions for separate machines

These were written down first. One machine has no hosts that keep time back, and no packets that cost their receiver's kernel as much as its node. Its 32 cores cannot offer 150,000 transfers a second to 30 servers.

1. On 30 servers of four cores, do flags help or flap, does the thread for peers pay, and what stops one account at 36,000 a second?
2. Is the tail on 120 servers no worse than on 30, and half that of release 0.9.0, also through a power cut and a drain?
3. Do 600 nodes carry the peak for a minute, and if not, what is the next bottleneck?

| runs | machines | the new build | core-hours |
|---|---|---|--:|
| `a` | 30 servers, 4 generators | `4113072f`, with the rule for threads | 18 |
| `b` | 30 and 6 | `e02daa98`, which has early parts, with the longer turns below | 31 |
| `c` | 120 and 6 | the same, with the client's change. Longer turns change nothing from 113 nodes on | 90 |
| `d` | 75 of eight cores, and 12 | the same | 52 |
| `e` | 200 and 28 | the same | 111 |

All had switches for these trials, which were off unless named. In `a1`, `c2` and `e1` the nodes logged what one packet in 199 held. Release 0.9.0 served in `a2`, `b1`, `b3`, `b5`, `c1`, `c3`, `c5` and `e2`.

## A turn has no large cost to remove

Twelve nodes on four cores, at 250 transfers a second each, took 1,034 µs for a transfer, in 5.3 turns and 5.8 packets. Only copying memory had over 1.2% of the profile.
We guessed at misses of the TLB, and copied each process's code into huge pages. That took 1,185 and 1,250 µs, beside 1,131 and 1,071 without, on the same cores at the same time.
Processes then no longer share their code in the caches, so this test says little of a node that has its machine.

## Threads for peers

A node called that thread when its turns were long by the clock. They are also long while it waits for a core, and the thread then only adds wake-ups. Now both times are multiplied by the share of its ready time
in which `core` ran. The gauge of that also keeps its file open, which saves four system calls in five.

| | by the clock | by the time on a core |
|---|--:|--:|
| twelve nodes on four cores: `peers`, µs | 0; 165 | 0; 0 |
| all threads, and the p99 in ms | 1,091 and 13; 1,210 and 24 | 1,126 and 15; 1,102 and 14 |
| 30 servers, `a3` against `a6`: `peers`, and all threads | 37, 227 | 39, 226 |
| 600 nodes, against 0.9.0, with all other changes: `peers`, and `core` | 610, 673 | 22, 874 |

So it changes nothing for a node that is really busy. With `--lanes 1` the 30 servers took 210 µs, at a p99 of 279 ms against 219, so a fork gains little on such machines.

## Probes from clients

A client probed a node that had been silent for a third of 30 ms plus the median wait. Among 600 nodes each has about one call from a client, and is silent for as long as that takes, so most calls drew a probe.
The earlier run at 37,500 a second had 57,304 answers. Silence now counts only beyond the median divided by the node's open calls. A busy link is left as soon as before, and a lone call fails over one median later.

With a clock turned by hand, lone calls of 60 ms now draw no probe. **On real machines no gain was shown.** At 25,000 a second 4% of the answers were reads, but at the peak there were 22,300 a second, against
21,300 with 0.9.0. We suppose that those go to shunned nodes, which each client probes every 50 ms. The two clients were not run against the same servers, and Go and Java keep the old rule.

## Flags

On 30 servers at 150,000 a second, the p99 was 215, 279 and 219 ms with flags, 2,294 without (`a4`), and 2,720 with 0.9.0. The very first run had flags too, and gave up 43,748 transfers: five hosts kept back over half, and their
nodes could not keep up even as voters. At the end of a run 3 to 10 of 30 nodes were flagged, 20 to 37 of 120, and 120 of 600.

## One payer

The hottest coordinator's rate was its turns times 128, which is what a turn may take among 30 nodes: 127, 149 and 245 turns gave 16,755, 19,520 and 32,245 answers a second. That looked like the whole cause.
[A patch](crowded-nodes-long-turns.patch) lets a turn take up to four times as much while packets wait over 2 ms.

| the payer's transfers a second, of 36,000 | without | with |
|---|--:|--:|
| the rig, 30 nodes, with the costs of tunnels | 23,162 | 32,316 |
| the same with `--packet 0.05` | 14,844 | 24,876 |
| 30 servers | 32,830; 35,341 | 18,291; 29,385 |
| the same without flags | 25,018 | 25,288 |

**It won in the rig and lost on real machines, so it is left out.** Turns grew from 7 ms to 25, a request from 110 ms to 300, and the range's window closed. In the rig a long turn is cheap for each request, since its
cost is all packets. The real machines were short of cores, with `core` and its lane at 0.8, the clients' thread at 0.3 and the tunnel at 0.6. The two columns had different machines, and only the second had early parts, so the loss is not certain.
It was in the runs `b` at 150,000 a second too, whose figures are like those of `a3` and `a6`.

[Gatherers](hot-replicas.md) later did better. The role also passes from replica to replica as each is flagged. [Another patch](crowded-nodes-heirs.patch) compares a node with the other replicas of the range that has most of its work. In the rig it changed nothing on 30 nodes, where
the coordinator is three times as late as those too. On 60 it left one flag of three, and the same 0.36% of the calls failed.

## A full network

We took 75 machines of eight cores for the fewest that hold 600 nodes. But a machine's tunnel is one thread, and it was 97% busy. At 150,000 a second the cluster committed 12,000, and at 50,000 it committed 6,600.

A bare round trip took up to 3.8 s. Nodes [spare](lag.md) a peer that says it lags, but these packets waited where no node could see them. So each node began 50 to 95 recoveries a second, against 4 to 60 attempts that it decided, and sent
2,000 to 3,900 packets. Each machine also dialled about ten thousand times while we watched, since connections were given up after 3 s. When the load ended, hops were back at 10 ms within about ten seconds.

Nothing was changed for this until [later](full-networks.md). The round's gauge is believed only up to 160 ms, and a recovery begins after a second. The rig has no link with a capacity, which is the first thing to build.
The earlier run, with four nodes on each machine and hops of 52 ms, was probably near the same limit. So are six generators for 120 servers, whose lateness had a p99 of 23 to 116 ms.

## Packets

These are the commonest contents of the packets between sets, as a share of those, on 600 nodes at the end of the peak and in its audit. Two fifths of all packets went between sets.

| | % |
|---|--:|
| a vote alone | 13 |
| a request for a vote | 13 |
| an early part alone | 9 |
| an accept, or its answer | 13 |
| a probe, or an echo | 13 |
| word that a quorum has applied | 8 |
| no message, or only the lag | 5 |

The rig has 6.9 packets for a uniform transfer on 180 nodes, with no slow path and hardly a probe. So what could go is the slow path of attempts that only lack a late vote, the probes, and early parts that miss their vote's packet. None of that was tried.

## Growing

A node that joined six others with 10,000 empty ranges took 10 of them a second. It had four moves at once, and each kept its slot for 0.4 s, of which the copy was a small part. Each of the 30 epochs a second also had every node
walk all its 5,000 replicas twice, which was about half of its profile.

A move now gives its slot back when its learner votes, up to eight moves for each slot, and an epoch visits only the ranges that it names. Together they give **50 a second,** on less CPU. They were not timed apart, and each figure is one run on four crowded cores.
Optional moves keep their slots to the end: with early slots the test of hot ranges ended with uneven loads, and such moves are in no hurry.

The mutant `W1-halted-move` then survived, since a halted range's move is stuck after its copy, and so no longer holds the slot of its script. That script is unchanged, and a new one with eight halted ranges kills the mutant.
