# A node that comes back must not slow the others

Status: current.

**Problem.** A frozen node cost its ranges 50 ms. Its *waking* stopped the whole cluster for a second: six nodes, Zipf, 30,000
transfers/s, one node frozen for 4 s. Earlier runs at 12,500/s had not shown it. An undecided attempt holds up its keys, transfers
across ranges pass that on to the hottest account, and the waiting transfers then fill every node's door. So one slow attempt is enough.

We found each cause by running `tessera explain --older-than 40ms` several times during the stall and following the oldest attempt.
The figures are the p99 in ms of runs of 7 to 9 s, on 16 cores of a busy machine, with data on tmpfs. From the third row on, the
node is mostly the one that coordinates the hottest account. The runs are few and noisy, so a single row proves little.

| what held the oldest attempt | change | p99 afterwards |
|---|---|---|
| | | 705, 1,311, 1,491 (another layout) |
| Its coordinator had lost the results and dropped it undecided | It is decided first | 483, 514, 586, 922 |
| Its votes were behind seconds of unread letters | No attempt begins until an echo has come through the pile | 13, 40, 268, 1,524 |
| A slow proposer, still talking | Replicas take over if a queue waits and a quorum is four times as quick | 122, 307, 1,106, 1,450 |
| The woken node outbid a healthy coordinator, and then fell behind | The coordinator takes its attempt back | 36, 53, 393, 922, 1,483 |
| One healthy replica refused, so it waited for the woken one | A split vote is given up after a moment | 346, 631, 872, 1,188 |
| The woken node coordinated while its inbox was a second deep | It takes no requests while envelopes wait over 20 ms | 52, 100, 121, 159 |
| The same, by retries, with ids from stale letters' clocks | Nor retries, beyond 80 ms | 31, 102, 137, 160, against 97, 167, 578, 1,352 in turn |

**Wrong guess.** We had let two requests a turn trickle into a lagging node, so that it would not starve its clients. But they lose
less by going elsewhere than everyone does by its attempts.

**Not done.** The woken node still reads all its stale letters, and replays blocks beside live traffic, so its return costs 100 to
200 ms at this load. A refused attempt still stands in its queues until it is decided.
