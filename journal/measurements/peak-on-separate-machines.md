# The skewed peak on separate machines

Status: a record of the builds that it names.

## The questions

Six nodes on one machine share nearly every letter, and a hop there takes microseconds. So one machine cannot answer these:

1. With tallies, bundles, delegates and windows, do thirty servers of four cores carry 150,000 skewed transfers a second? If not, which thread of which node is full, and with what?
2. Do lanes help or harm a server of four cores?
3. Why did the median transfer take 28 ms where a bare round trip took 5?

Thirty servers are the smallest cluster that can answer the first, since that is where the last measurement stopped.

## The method

Thirty virtual machines of four cores served, in three zones, and three of eight cores made the load. There were 600 ranges and a move a second, and a fifth of the transfers crossed ranges.
Traffic went through tunnels on the servers' own cores, which took about 0.8 of a core on each. A bare TCP round trip under load had a median of 3 to 8 ms, and a p99 of 12 to 28.
The hosts kept back 2 to 5% of the median server, and up to 39% of the unluckiest. **The runs below are single ones of 8 to 14 s, and were not audited.** They were for finding the limit.
[The scale page](scale-of-earlier-builds.md) has the audited ones. Times are in milliseconds, and *turns* is the share of time that the median and the busiest protocol thread spent in turns.

## The first run collapsed, with threads to spare

| `52815b39`, Zipf, 40 million accounts | p50 | p99 | given up | turns |
|---|--:|--:|--:|--:|
| 50,000/s | 34 | 211 | 0 | 51/84% |
| 80,000/s | 73 | endless | 12,351 | 73/92% |
| the same with a target time of 1 s | 71 | 416 | 0 | 80/97% |

That was worse than the bare prototype of tallies, which had held 100,000/s. The median node had about 160 calls under way, and 4,000 in its line.
**Our own windows had closed.** They aimed at 50 ms whenever letters waited a millisecond, and here a call takes that long however few there are. So each window fell to its least size, and the backlog only grew.
Nothing on one machine could have shown it. The rig does once it has hops of 15 ms: it gave up 45% of the calls on nodes that were a quarter busy.

With the windows out of the way, we were still slower than `83d66be6` on the same machines.

| uniform, four million accounts | p50 and p99 at 100,000/s | turns | at 150,000/s |
|---|--:|--:|--:|
| `83d66be6` | 47, 125 | 61/91% | 71, 293 |
| `52815b39`, with a target time of 1 s | 67, 270 | 80/96% | 124, 754 |
| and `--last-vote 20ms --gather 8ms` | 60, 162 | 71/89% | 111, 561 |
| or `--lanes 2` | 72, 266 | 84/96% | 160, endless |

A quarter of the attempts took the slow path, and a fifth went round their delegates, because the waits for both had been set for a network a tenth as slow. With the flags, 202 a second went round their delegates, and not 15,890.
**A second lane does harm on four cores.** The protocol thread already spent a quarter of its time waiting for a processor, since the kernel's and the tunnel's threads displaced it 1,000 to 3,000 times a second.

## Four changes

1. **A caller's patience sets the target.** A call is late for a window only after an eighth of its timeout, up to 250 ms. And a node is busy only if its own waits are a fifth of a round.
2. **Patiences go by the measured round**, which is the usual time for a quorum's votes. We measure the quorum and not the decision, since the wait for the last vote would then feed on itself.
3. **The Rust client spares a late node.** It sends that node's ranges to their next replicas, an eighth more after each late 100 ms. Choosing the quickest replica for each call would split bundles, and would swing.
4. **A node rests between long turns**, so that they take half its time. It waits for at most a quarter of what the round takes beyond 4 ms, so little changes where packets are cheap.

Each row adds one change, on a second set of machines, with Zipf and four million accounts. The rest was tried as a fixed spacing.

| | p50 and p99 at 100,000/s | at 150,000/s | given up there | CPU there, µs |
|---|--:|--:|--:|--:|
| the caller's patience | 61, 259 | 139, 3,195 | 8,179 | 266 |
| and the measured round | 49, 158 | 103, 782 | 0 | 253 |
| and sparing late nodes | 47, 152 | 88, 489 | 0 | 253 |
| and turns 2 ms apart | 55, 133 | 87, 492 | 0 | 237 |
| or 5 ms apart | 62, 126 | 93, 221; again 96, 317 | 0 | 221 |
| and `--protocol-cores 1` | 60, 139 | 77, 208 | 0 | 217 |

At 180,000/s the last but one gave up 25,855 transfers. Pinning stays off, since a node cannot see who shares its cores.

**The second change brought a bug**, which three of 25,000 seeds found. On a commit, the coordinator worked out again when the attempt's first timer was due. If the round had grown meanwhile, that timer came early and was taken for stale.
A call without delegates then had no timer left, and hung for good if a message was also lost. The attempt now keeps the time. Setting a second timer would have mended it too, at a cost to most commits.

**What did not help.** A higher priority for the protocol thread, or the batch policy for all others, left the p99 at 444 and 1,155 ms, against 346 pinned and an endless one with neither.
Those four runs followed one another on one cluster, which grew slower as its data grew, so they show little.

## The next questions

4. Does the peak hold for a minute on 40 million accounts, and through a hot node's power cut, a drain, a stalled disk and the loss of a zone?
5. Do stars let thirty servers carry a merchant who takes half of 80,000 transfers a second?
6. If thirty servers carry the peak, do 120 carry four times as much, and what does a transfer cost on 250 small ones? The rig has no kernel, so it cannot say what packets cost.

## Where the time goes

At 150,000/s on `77d839f4`, a transfer spent a mean of 61 ms at its coordinator: 4 in the inbox, 25 until a quorum had voted, 7 for the last vote, 6 in a second round, 15 for the parts, and 4 until its answer left.
A turn took 3.9 ms, a hop 7.0, and a sync 8.0, of which the disk had 1.4. The bare round trip was 3.4 ms. **So most of it is turns**: a letter or a sync leaves when its turn ends, and its answer waits for the next to begin.
We have not removed that. Shorter turns cost more packets than these machines can carry. The same presumably explains the 28 ms at a third of the load, which was still 27.

## A minute, and faults

The first minute on `77d839f4` gave up 5 transfers, at a p99 of 373 ms, while the autopilot took most ranges off the two hottest nodes. The second gave up none, at 232, and the busiest thread was then within five points of the median.

A zone's loss at 100,000/s was cheap, but its return gave up 20,762 transfers over 20 s. A few nodes stayed full and coordinated nothing. We guessed at work that grows with a hot key's queue, and [that was wrong](../decisions/long-lag.md).
With those fixes and a second protocol thread, on other machines, it gave up none. We did not try the two apart.

## Lanes now help on four cores

That reversed once [the coordinator ran beside them](../decisions/serial-part.md). These are single runs of 8 s on `0006590b`, with Zipf and four million accounts.

| threads | p50 and p99 at 150,000/s | at 190,000/s | given up |
|---|--:|--:|--:|
| one | 106, 1,130 | not run | 3 |
| **two** | 82, 181 | 119, 717 | 0 |
| three | 81, 216 | 138, 1,401 | 276 |

The minute with two threads had the same p99 as the better minute with one, on other machines. So the gain that is shown is margin before the autopilot has acted.

## Larger clusters

**On 249 servers of one core we measured nothing.** The generator writes a note with each batch of accounts, and all notes lie in one range. So 249 coordinators flooded three small machines, which refused votes by the ten thousand,
lost their connections to each other, and could not be moved. Windows at each coordinator are too many to steer one range, as the rig had warned, and replicas that lend places were never built. One generator alone got through at 110,000 accounts a second.
Our second try failed by our own mistake, probably because we restarted some servers on empty folders while others still ran the old cluster. Thirty-six of them then committed 15,360 a second in a closed loop of 128 clients each,
and gave up 200, while the hosts kept back 27%. An earlier build had 35,966 on other machines, so **a regression on small servers is not ruled out**.

On 120 servers of four cores, 300,000 Zipf transfers a second took 5.2 letters each, against 1.1 on thirty. Only 463 stars formed in a second. The run was too short for the autopilot to act.

## The last questions

7. Now that a lagging node catches up, does the peak hold through a power cut, a drain and a stalled disk? If not, which of the three gives transfers up? One machine cannot cut the power of a node or cap its disk while 29 others keep their own processors.
8. On one machine, the first touch of a fresh page stops the protocol thread for up to 10 ms. Is that part of the tail on separate machines too?

**The first try answered neither.** By mistake it ran `0006590b` with one protocol thread. The host took 15% of one server, which fell half a second behind, and its fellow then had every hot range on the slow path.
That began before any fault, and gave up 499,788 transfers in 70 s. Keeping freed pages left the p50 at 83 ms against 81, and the same slow server spoiled its p99.

The second try had [the reserve of pages](../decisions/fresh-pages.md), [fewer turns](../decisions/fewer-turns.md), [longer patiences](../decisions/small-servers.md) and [larger turns](../decisions/hot-keys-among-many-nodes.md) together.
These are single runs of 15 s at 150,000/s, on four million accounts, each on a fresh cluster whose hottest range lay on two servers that could not keep up.

| | p50 | p99 | given up |
|---|--:|--:|--:|
| `dab16dd6` | 67 | endless | 27,178 |
| the four changes | 63 | 1,901 | 4,758 |
| and `--gather 2ms` | 57 | 885 | 32 |

One pair is too little to change a default, and shorter rests cost 29% more packets, so `--gather` stays. Once the autopilot had acted, the three faults gave up nothing, at a p99 of 344 ms.

9. With those changes, do 120 servers carry 600,000 a second, and what do 249 small ones carry? We ran both twice, so that the first runs could lead to fixes. This question repeats the sixth, and was written down after those runs.

On 249 servers the first load made every node connect to every other at once, and 6,400 connections timed out within twenty seconds. So the last run began gently.
We lost the first try's metrics by fetching the generators' logs together with the servers'. The feared regression on 36 small servers is gone: they commit 37,228 a second, with 256 clients each.

On 120 servers, [the two last fixes](../decisions/hot-keys-among-many-nodes.md) **showed no gain**. At 300,000/s the hottest account committed 11,678 a second, against 20,030 before them.
The machines, the number of accounts and the timeout all differed. That build also had a bug that could lose a call's timer where rounds are long, and we did not run the fix there.

**With 40 million accounts the p99 on thirty servers was worse than before,** 426 ms against 232, although the p50 fell from 79 to 50. These were other machines again.
The first minute went bad in its last ten seconds, as compaction rose from 70 to 235 MB/s in all and the autopilot copied 60 to 90 MB/s. We have not shown that those are the cause.
