# Lanes: several threads within a turn

Status: current.

## The problem

On 32 cores, six nodes carried about 100,000 transfers a second while twenty cores idled, because each node's one protocol thread was full. A prototype whose lanes were
whole members under one id had given 1.35 to 1.47 times the rate with two. It had no replay, moves or restarts, and so only priced the idea.

## The design that we dropped

The plan was to give each lane a lasting context, coordinator and ring. Reading the code showed what that would cost:

- The member calls some fifty methods of the replicas, and each would have needed a rule for several sets.
- A merge would have had to move a replica between lanes, with its slots, unstored writes and archived records.
- Several coordinators would split a range's bundles, the windows of admission and the repeats of a request, and would need a lane in each attempt's id.
- Every map and checkpoint would first have had to collect the lanes' open facts.

## What we built

**A lane has a context only during a fork.** Between forks there is one context, one coordinator and one set of replicas, as before, so those four problems do not arise.
The member reads only the heads of a letter's messages, and queues each for its replica's lane. The turn's loads and due timers are queued too. If enough is queued, each lane takes its
queue in a branch of the context, and the branches join in order. Otherwise the queues are taken on the core thread, with no branch. A node with one lane has no queues.

| what lanes would share | what is done |
|---|---|
| links, boots and quotas | They are lent for reading. A change is a closure that runs at the join (`Context::on_node`). |
| slots | Each lane has a table, and each slot's and owner's id names its table. A merge unpins in the old tables and pins in the new, as it always did. |
| the ring | There is one. An offset that was taken in a branch is the fork's offset, a lane and a distance, and the journal keeps where each lane's facts came to lie. |
| messages that wait for a sync | A branch holds them all, and the join puts them behind the open batch. |
| limits on memory | A lane sees the node's totals at the fork, plus its own. It stops after 1 MiB, and leaves heavy attempts for after the join. Loaded rows and retries are divided equally. |
| the backlog's numbers | A replica that must spill in order to forget does so just after the join. |

A map, a gap, a restart and an exposed disk first empty the queues. **The plan had missed the echo.** A read is answered once a quorum has echoed, because all earlier notices have then been read (R7).
With queues they have not, and the read would be stale. Emptying the queues at each echo would leave a node that reads little to fork, so the echo waits behind them.

The threads are a `rayon-core` pool of which the core thread is the first. It takes any lane whose thread has yet to wake, so a crowded machine costs a wasted wake-up and no wait for one.

## Options that were set aside, by reasoning

- **Correcting the offsets at the join** would have the core thread touch two records for each attempt, in another core's cache.
- **A current lane in the context**, with tables swapped in, is a hidden mode. One forgotten swap would read another range's slot, with no error.
- **Adding events changes every seed that has an ambush**, since that draws among all events. It made us think for a while that one lane had changed the digest. Ambushes now leave out the lanes' events.

## What a lane takes

We began with an attempt's messages to steady replicas. These are profiles of one node of three with three lanes, in a closed loop on 150 ranges, on seven cores of a busy machine. They show shares, and no speed.

| | messages left for after the join | of the core thread's time, outside forks |
|---|--:|--:|
| steady replicas only | 10.3% | 62% |
| also fences, floors, checks and ticks of replicas that are current and at rest | 0.9% | 49% |

In the second, about a third of all the protocol's work is outside the lanes. That is the coordinator, the heads of letters, the hand-off with its loads, the ring and the join.
So by arithmetic two lanes can give 1.5 times the rate and three 1.8, and no number gives 3.

## What it gains

Six nodes on 32 cores ran closed loops of a few seconds on two million accounts, with the first of those two variants. Every audit was clean. The host took one to seven cores away during the runs with a star.

| lanes | 1,000 commits/s | with three nodes |
|---|---|---|
| 1 | 72\*, 74\*, 67 | 35, 59, 39 |
| 2 | 54\*, 94\*, 75 | |
| 3 | 50\*, 99, 85 | 41, 61, 44 |

The one quiet round gave 1.12 and 1.27 times the rate. **While the host took most, lanes lost 30%**, probably because a join waits for a thread that has begun its lane and then lost its core.
An open loop at 110,000/s collapsed with any number. With three lanes the core thread was 90% busy, and each of the others 30%.

The second variant was timed on a quiet host, in three alternating runs of 6 to 10 s, against the commit before it.

| | one lane | three |
|---|---|---|
| closed loop, 1,000 commits/s | 77, 77, 84 | 111, 112, 109 |
| the same, when 150,000/s are offered | 80, 77, 82 | 106, 103, 114 |
| p99 at 75,000/s, ms | 81, 1,221, 69 | 18, 20, 19 |
| its CPU for a transfer, µs | 142 | 206 |

**So three lanes are the default where there are cores for them**, though they cost 45% more CPU at that rate. We have not measured how much of that is spinning. `serve` wants eight cores, since it cannot see who shares them,
and `dev` divides the cores among its nodes. One thread of the store then reaches 80 to 98% at times, and is probably the next limit.

## How it was tested

With one lane, 48 seeds had the digests that they had before. With one to three, 968 seeds passed, among them seeds with tallies, with new addresses and at version 7.
With three, the command tests passed, but for the three that need a bucket and were not run.

We also played all scripts with lanes, twice. Lanes shift a node's random draws, and some stories depend on those.

- Of 807, two failed that are not about lanes: `a_copy_comes_from_the_leaver…` and `a_change_that_is_delayed_on_its_way…`. With one lane and eight other seeds they failed five and eight times.
- On an earlier commit, eleven stories failed that take forged letters from a second run. In the one that we traced, those letters made their reader find its own disk old, which the stories try to avoid.
  The others use the same letters, and some ended in "decided twice". Two stories of refills failed there too, and were not traced. All thirteen passed in the later run.

**The harness's `lossy-majority` failed with seed 652078786**, twice with three lanes and once with one, on shared cores. For 90 s no scan of all keys got through, while thousands were fenced. We have not found the cause.
A `run` with seed 504224255 failed in the same way, with three lanes during a flood of resends, and with one while a disk failed its reads. The other seven scenarios passed with three lanes.

## What is left

[A later entry](serial-part.md) takes up the coordinator, the loads and the balance.

- `one-client` has not been timed with lanes. A test shows only that a few lone writes fork no turn.
  The threshold of 48 inputs for a fork is a guess. No real cluster has had lanes beside `83d66be6`.
- A node could stop forking for a while after a join that has waited long, which might remove the loss on a crowded host.
- Emptying the queues before a map, a gap or an exposed disk has no mutant. We found no story in which a later reading does harm.
- The coordinator could run beside the lanes, and the loads that memory answers could run in them.
- A replica goes to the lane that has the fewest, and stays there. A skewed load makes the others wait for the fullest, and one hot range gains nothing.
- A lane that changed the node other than by `on_node` would end the process. The compiler does not see that; the seeds and scripts with lanes do.
