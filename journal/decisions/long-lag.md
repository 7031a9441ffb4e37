# A node that lags by a second

Status: current.

## The problem

On thirty servers under Zipf, a zone's return left one replica of the hottest account at 98% of its protocol thread for 20 s, while it coordinated almost nothing.
Its letters waited 1.0 to 1.7 s. The returning zone's replicas were still behind, so its ranges needed it, and floors had exceptions on every node.

## The wrong guess

We guessed that the work for an attempt grows with the length of the hot key's queue. [A patch](long-lag.patch) makes the rig charge each turn its real CPU time, and names one node's turns for `perf`.
With a merchant, 10,000 transfers a second and hops of 8 ms, a replica that was slowed for 3 s lagged for 4 s more, and was behind for 8, with 14,000 records.
Its profile stayed flat. No function of the protocol took over 4%, and all of `memmove`, which a queue's removals use, took 2 to 3%. So we left the queues alone.
The real node had twice as many records, and was not profiled.

## What the metrics showed

| second | lag, s | replicas behind | blocks replayed a second | votes refused a second | records |
|--:|--:|--:|--:|--:|--:|
| 38 | 0.43 | 1 | 1 | 1,294 | 13,849 |
| 42 | 1.75 | 5 | 0 | 4,919 | 20,007 |
| 46 | 1.44 | 8 | 0 | 4,220 | 27,377 |
| 50 | 1.21 | 9 | 0 | 2,675 | 24,256 |
| 54 | 0.46 | 8 | 35 | 208 | 10,036 |

Three rules assumed that a node reads its letters promptly. Each change has a script in `long_lag.rs`, which fails without it.

1. **A block was given up after a second**, and dropped when it came. So a node that lagged by more asked for ever, and replayed nothing. The patience now grows by twice the two nodes' lags, or twice the round trip.
2. **A replica turned passive only after a block, with eight more awaited.** So this node kept every new attempt of the ranges in which it was behind, and so does one that is behind only in its hottest. A crowded node now counts too. A replica that is needed still votes.
3. **A replica fenced out its own inbox.** A round fences all ids below the highest that the last one saw, and a node sees its own attempts at once. In all three real runs refusals began at a lag of about 0.26 s, which is one round.
   The metric does not tell the reasons for refusals apart, so that is an inference. A replica's own fence now stays twice its lag behind the clock. It still follows the others' fences, and if all lag, records live up to 2 s longer.

## What each gains

**The rig could not tell.** These are the percentages of calls that failed, with seeds 2, 3 and 4 for the first column and 1, 2 and 3 for the second. They leave out the slow node's own calls.
The host was overloaded, and the rig charged its noise as CPU time. Every audit was clean.

| | one replica is dead, and another slow | one returns while another is slow |
|---|--:|--:|
| before | 19, 3, 37 | 25, 5, 10 |
| 1 alone | 40, 9, 5 | 10, 29, 15 |
| 2 alone | 19, 29, 14 | 26, 13, 4 |
| 3 alone | 36, 6, 8 | 23, 15, 22 |
| all | 24, 6, 12 | 19, 24, 20 |

In the second column the third change may be worse for these calls. With all three, 27, 74 and 42% of the slow node's own calls failed, against 57, 52 and 74% before.
Where both other replicas were well, no other call failed, before or after. The changes stand on the scripts and the real metrics, and have yet to run on separate machines.

## What is left

- A replica asks for one block of 512 KiB in each round trip, so it cannot catch up with a hot range until its lag is short.
- A slow replica that is needed for a quorum still fails half or more of the rig's calls while it lags.
- Four things take linear time, though no profile showed them: a removal near the head of a queue; `Queue::settle` while only a part of the queue is calm; `has_undecided_attempt_of` for a late coordinator;
  and the whole report and checklist with which each question about a forgotten attempt is answered.
