# A failure's extra work belongs in the lanes

Status: current.

## The problem

At 70% of what a cluster carries, a failure and its return should leave a p99 of 50 ms, a stall of 100 ms and nothing given up. The node should catch up within the length of its absence.
Only a kill and a freeze had been timed with lanes. **That target is still not met.** The last comparison here ran at about 54% of the closed loop's rate.

## The method

Six nodes with three lanes each shared 32 cores that ran nothing else. They had 600 ranges and a million accounts. A node, or the two of a zone, failed after 0.9 s and was back at 4.5 s of 9.
The builds took turns, and a run's rows shared a cluster. Each cell has every run, in order. Times are in milliseconds, and every audit was clean. [A patch](failures-in-lanes.patch) has the script.

    compare threads=4 seconds=2 closed-loop threads=None seconds=9 kill@75000 freeze@75000 cut-off@75000 stalled-disk@75000 zone-loss@75000

## Where the time went

| p99 | `52815b39` | `27ff4a2e` |
|---|---|---|
| seconds waited for the host | 86, 60, 106 | 72, 84, 9 |
| closed loop, thousands a second | 72, 104, 85 | 99, 112, 117 |
| `kill` | endless, 4,653, 5,276 | 831, 2,056, 264 |
| `freeze` | 5,407, 4,948, 5,636 | endless, endless, 1,278 |
| `cut-off` | 4,653, 4,014, 5,341 | 1,262, 5,898, 45 |
| `stalled-disk` | 6,128, 5,505, endless | 1,614, 4,555, 164 |
| `zone-loss` | endless, endless, endless | endless, endless, 4,358 |

The host was busy, but nearly all timelines had one shape. The failure cost one step of 50 to 200 ms, and the waits fell again. **About 1.5 s later, when spills begin, they started to grow and did not stop.**

[An earlier entry](spilling-at-the-peak.md) had left spills on the protocol thread, since they took only 4.5% of it. With lanes, though, they ran after the join, in the part of a turn that limits the node.
In a profile of three crowded nodes, spilling took 9% of a survivor's protocol thread, and nearly half of that was the note of missed writes.
The returning node's thread was 95 to 99% busy, since a replica that was behind took nothing in its lane.

## What changed

1. **A lane makes its replicas' blocks.** Only their numbers need the whole node, so those are given after the join. A lane now also prefetches from the journal's ring.
2. **A replica that is merely behind stays in its lane.** It replays blocks there, lines notices up, and passes over new attempts. It asks for the next block after the join, under the node's quota.
3. **A lane answers chases.** One question had sent all of its replica's later input to after the join, just when the node was short of time.

The second column also had the two changes that were withdrawn below. **What ships was not timed without them, and no change was timed alone.**
The first column is `751ffe2b`, whose coordinator already runs beside the lanes. It was another machine, so the two tables cannot be compared.

| | before | after |
|---|---|---|
| seconds waited for the host | 3, 47, 1 | 12, 4, 1 |
| closed loop, thousands a second | 101, 132, 144 | 140, 139, 147 |
| `kill`, p99 | 110, 37, 31 | 35, 71, 41 |
| stall | 118, 55, 53 | 53, 105, 73 |
| `freeze`, p99 | 57, 7,209, 55 | 45, 39, 37 |
| stall | 71, 956, 76 | 83, 72, 66 |
| current after, s | never | 3.6, 3.6, 3.3 |
| `cut-off`, p99 | 48, 287, 41 | 322, 47, 40 |
| stall | 90, 152, 70 | 168, 77, 71 |
| current after, s | never | never, 4.1, 4.1 |
| `stalled-disk`, p99 | 97, 1,024, 54 | 64, 40, 44 |
| stall | 132, 565, 123 | 86, 63, 77 |
| current after, s | never, never, 4.4 | 3.7, 3.1, 3.4 |
| `zone-loss`, p99 | 2,195, endless, 49 | 76, 53, 62 |
| stall | 289, 666, 61 | 94, 75, 86 |
| given up, in all rows | 0, 8,421, 0 | 0, 0, 0 |

*Never* means not in the 4.5 s that were left, after an absence of 3.6 s. That holds for every killed node too, whose protocol thread hardly runs in the first half second or more.
The older build's second run was slowed by the host. In the quietest pair the newer one was better in three rows, and worse in `kill` and `zone-loss`.

Counts show which change did what. They are from the quietest pair.

| change | counted | before | after |
|---|---|---|---|
| 1 | the busiest survivor's protocol thread while it spills for a killed node, against 84 to 86% before it does | 89% | 82 to 84% |
| 2 | messages that the restarted node's lanes left for after the join, thousands | 634 | 194 |
| 2 | its protocol thread while it replays | 93 to 95% | 78 to 84% |
| 3 | messages that the survivors' lanes left in `stalled-disk`, thousands | 127 | 45 |

## What was withdrawn

The patch has both, with their scripts.

**Spilling before the journal's ring turns was a wrong guess.** By my arithmetic the ring's 64 MiB held two seconds, which is about as long as a straggler is waited for. Each record that outlasts it is made whole again, outside the lanes.
So a busy range stopped waiting for an absent holder at two thirds of the ring. A counter then showed that only 400 to 13,000 records of a run had outlasted it, of some two million.
The rule took that to none, but made all ranges spill together. The worst p99 around the first spills of a kill was 47, 146 and 81 ms, against 35, 29 and 44.

**Sending only probes to a peer that is down** and has been sent 256 KiB since it was last heard. A woken node's refusals of stale attempts fell from 56,000 to 80,000 to between 1,300 and 4,300, so some of `freeze`'s gain is probably this.
But a script failed in which a replica cannot hear its only live fellow, although that hears it and a coordinator hears both. Such a range commits today. With letters dropped, the fellow's stream breaks, and its request for a new one is never heard.
Silence does not show that a peer has stopped reading. Only its connection's receipts do, so the next attempt belongs there.

## Still open

- A woken node still reads up to three seconds of stale letters.
- A return is not paced by the survivors' load. In one `cut-off` the waits grew to 893 ms for two seconds after it, while the node fetched 21,000 bodies against the usual 3,000 to 5,000. Requests for bodies are still answered after the join.
- A node whose disk has stalled fetches 25,000 bodies and refuses 28,000 votes.
- The failure itself gives 100 ms of transfers a p99 of 43 to 75 ms. In a run of 9 s that alone is about 1% of them.
