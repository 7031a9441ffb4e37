# Slow nodes must not coordinate

Status: current.

**Problem.** On [600 real nodes](../measurements/where-the-time-goes.md) the slowest tenth had no more work than the others, and their requests took nine times as long. A slow voter costs a second round.
A slow coordinator delays every step of all its calls. Only the Rust client spared such nodes, and it still sent them a third of their share.

**Decision.** A node judges itself, and has the map flag it. The [routing reply](preferred-coordinators.md) lists it last, and every answer carries the epoch, so all four clients follow unchanged.

- Its *delay* is the mean wait of its packets plus the mean time of its syncs. From 5 ms on, it asks up to eight other replicas of its ranges for theirs, four times a second.
- It is slow if three looks in a row find 10 ms or more, and three times the peers' median. It is also slow if two looks find it refusing requests while it catches up.
- A flag for delay lasts until the node has been prompt for 8 s. Each relapse makes that four times as long, up to 512 s. One for catching up lasts 2 s.
- At most a third of the nodes are flagged, and flagged peers are not compared with. Otherwise each flag would make the next node seem slow.

| option | verdict |
|---|---|
| Each client measures | It has to be written four times, a client with few calls learns nothing, and clients disagree. It had taken thirty servers' p99 [from 782 to 489 ms](../measurements/peak-on-separate-machines.md). It is deleted. |
| Peers accuse a node by its echoes | A far node would be slow. |
| Any node that lags is flagged, and the planner ignores floods | Near the limit it would flag whoever crossed the threshold first. |
| At most one flag in each replica set | With twelve slow nodes of 120, several share a set. |

## What it gains

In the rig, with 120 nodes, 1,200 ranges, 150,000 Zipf transfers a second and the costs in [the note on gatherers](gatherers.md). Clients now go by the real ranking, and have each map
100 ms late. Twelve nodes run at a third of their speed: `--fault slow --replicas 1 --slowdown 3 --at 0 --victims 101,207,303,409,505,611,707,813,909,1015,1111,1117`.
Each figure is one run, from about 3 s into the load. Every audit was clean.

| | p99 of all calls, ms | of those that need a slow node |
|---|--:|--:|
| no flags, from 1 s on | about 800 | 1,514 |
| flags | 127; 187 in a run that began measuring 0.2 s sooner | 205; 206 |
| flags and gatherers | 213 | 417 |
| and fellows' packets paced by a quarter of the lag | 89 | 138 |
| by half of it | 84 | 128 |
| **as built,** with a third | **90;** 118 with `--seed 1` | 134; 236 |
| the same with 9 replicas on each node, and other victims | 137; 290 without that pacing | 237; 1,110 |

In those last three runs each of the twelve was flagged once, the last after 3.4, 1.9 and 1.6 s, and one other node in all. Without gatherers the hottest ranges' replicas are flagged too, which takes their other ranges off them.
That alone took the p99 without slow nodes from 124 to 81 ms, though the ranking differed too.

**Flags were not enough.** A slow node that only votes was still 97% busy, and one set with two such nodes had over 1% of the calls. We blamed the gatherers' stars for the 213 ms. But
the slow calls were all that set's own, with or without a star. Its nodes took 20 to 35 turns a second, while a dozen fellows each wrote to them in every turn of theirs.
So fellows now [pace](pacing-packets.md) their packets to a flagged node too, by a third of its lag. Half gains a little more, but breaks the older script that fellows are hardly held up.

On three real processes, one was stopped for 30 ms in every 33. `status` named it, and the Rust, Go, Java and three kinds of Python client all left it, and came back after its recovery.

## Wrong guesses

- **A node knows how long its packets wait.** It cannot see the time that they lie in a socket while it waits for a core, which was the largest wait on real machines. So the delay also counts
  how late its timers fire, weighted by time. That sees only a node that has work.
- **Any peer is a fair comparison.** The first version asked the gossip peers, and so flagged all three replicas of one slow range, which helps nobody. It also flagged replicas that were
  behind in a range that had no better. Two older scripts failed, and showed both.
- **Equal nodes are equally late.** Six processes in a closed loop on eight cores flagged one or two within seconds, in six runs of seven. At the limit the queues gather at one node: it had a lag of 49 ms where
  four others had 2 to 3, with all threads over 80% busy. Now a node whose turns take 80% of its time reports at least 40 ms. Six nodes in the rig, whose speeds differ by a quarter, then flagged none at
  8,500 and 9,000 a second, where they had flagged two and one. At 9,500, with a p99 of 370 ms, they still flag one. The flags changed that p99 by under 5% either way.
  The only later real runs shared their cores with a load five times their number, and three of four still had flags.

## What is left

A hot range's coordinator looks slow too. Its role then passes from replica to replica, until the cap or the longer flags stop that. With one payer at 36,000 a second in the rig, up to 12% of the calls
failed in those three seconds, against 3.5% before them and none after. Telling a busy node from a slow one would need its cost for each request, which batching hides.
