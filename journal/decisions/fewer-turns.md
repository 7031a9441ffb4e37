# A transfer waits for fewer turns

Status: current.

## The problem

On a busy node turns follow one another. Whatever arrives waits half a turn to be taken, and its answer a whole one to leave. A sync cost two: the turn in which it ended, and the next, at whose end the votes left.
By that count the fast path takes nine and a half turns, and the slow path five more. A cluster with a turn every 3.8 ms had a median of 40 ms and a p99 of 80.

Once [the spikes](fresh-pages.md) are gone, **the p99 lies in the slow path**. A tenth or more of all attempts take it, and every star does. On thirty servers, the hottest coordinator's mean request spent 32 ms in its second round,
against 6 on the median node, and 37 ms in its inbox, against 3.

## What was built

| change | by count | measured on crowded cores |
|---|---|---|
| A sync that ends during a turn is taken before that turn's packets leave | a turn less for each sync, and no packet more | from asking for a sync to learning of it takes 1.1 to 1.4 turns, as before, but the votes then leave at once |
| Forecasts count in turns that fork | three turns less, within a range | 0.41 of them for each transfer, from 0.002 |
| Answers leave, and traces are kept, as soon as the coordinator has done its part of the fork | half a turn less | the stage `answer` takes 0.5 to 0.7 of a turn, from 1.0 to 1.2; about 5% of the core thread's time moves into the fork |
| Lanes take `Awaited` and `Prepare` | a contended replica stays in its lane | not measured; six nodes leave only 1% of messages, where hot nodes among 120 left over half |

**Forecasts had needed the coordinator's replica to vote in the very turn in which the share left.** That was more than the argument needs. The replica gets its own notices and the share through one queue, in the order in which they left for the seconder.
What the test of the time also ruled out was a share that is sent again, behind later notices. That now has a rule of its own, and the mutant `W4-resent`.

These are alternating runs on 32 quiet cores, with six nodes and two million accounts. The second build has the first two changes and the touching of fresh pages, which were not timed apart. Every audit was clean.

| | before | after |
|---|---|---|
| `peak@100000` for 20 s: p50, ms | 12.0, 13.1, 10.9 | 9.5, 9.9, 10.3 |
| p99 | 40.4, 29.3, 21.4 | 19.1, 19.6, 21.9 |
| CPU, µs | 193, 194, 192 | 193, 193, 194 |
| `peak@140000` for 8 s: p50 | 23, 43, 53 | 35, 114, 23 |
| p99 | 52, 118, 150 | 88, 4,719 with 5,070 given up, 88 |
| the closed loop for 8 s, thousands a second | 139, 135, 148 | 133, 141, 140 |

**So the waits fell below the limit, and the limit did not move.** 150,000 a second lie just beyond it, and no p99 is good there.

## On thirty servers

These are single runs of 15 s at 150,000 a second, without an audit, on a fresh cluster whose hottest range lay on two slow machines. The newer build also has other work on patiences, windows and stars, so no gain can be put down to this entry alone.

| | p50, ms | p99 | given up | packets a transfer |
|---|--:|--:|--:|--:|
| `dab16dd6` | 67 | endless | 27,178 | 1.24 |
| with all four changes | 63 | 1,901 | 4,758 | 1.18 |
| and `--gather 2ms` | 57 | 885 | 32 | 1.52 |

The shorter rest had [doubled the p99](../measurements/peak-on-separate-machines.md) with one protocol thread, so one run did not make it the default.

**Few forecasts counted there**: 67 to 250 a second on the median node, where one thread had used 625 to 770. We suspect that votes now leave before the rows of a cold account have been loaded, so that the forecast comes after the decision.
Believing a late forecast would be another change of W4, and would not shorten the slow path. It was not built.

The fullest nodes used only 1.55 of their four cores. Some left a sixth of their messages or more for after the join, while others left none. A replica that is moving takes no lane, and the autopilot moves ranges off just those nodes.

## What the limit is

[A patch](fewer-turns.patch) writes down the CPU time of each job of each fork, and of the serial part between two forks. From those we worked out how long forks would take on threads that never wait for a core.
Each row is one closed loop of 8 s, and has the least and the most of six nodes.

| lanes | serial time, as a share of the fork's work | a fork on two threads, against an even division | on four |
|--:|--:|--:|--:|
| 4 | 0.23 to 0.26 | 1.07 to 1.08 | 1.30 to 1.34 |
| 5 | 0.22 to 0.29 | 1.05 to 1.09 | 1.22 to 1.28 |
| 7 | 0.21 to 0.25 | 1.04 to 1.06 | 1.16 to 1.24 |
| 8 | 0.21 to 0.29 | 1.03 to 1.04 | 1.14 to 1.24 |

With four threads, then, nearly half of a turn is serial at that rate. That part has no hot spot. Of the core thread's time with two threads, the join takes 3.5%, grouping 3, admission 3, the heads of packets 2.7, the node's own messages 2.5,
the end of the turn 2, timers 1.5, and waking other threads 5.

## What lost, and wrong guesses

- **Seven lanes on four threads.** Eight lanes and the coordinator are nine jobs, so we expected one thread to do three, and a tenth to be gained. The jobs are too unequal for that, as the table shows.
- **The rest between turns was blamed for the idle cores of `few-ranges`.** Three nodes with one range committed 35,300 and 33,100 a second with it, and 39,800 and 31,800 with `--gather 1us`, on crowded cores.
  Either way, a third of a transfer's time or more was in the coordinator's inbox. We now suppose that the other two replicas idle while that node is the limit.
- **Shorter time slices**, by `sched_setattr`, so that a thread that wakes gets a core at once. At 10,000 a second the p99 was 150, 57 and 30 ms without, and 47, 48 and 29 with 500 µs for all threads on a transfer's way.
  With 100 µs for those of sockets and the journal alone it was 55, 111 and 160. Other work on the host varied more than that. It deserves a trial on servers of four cores.
- **Sending votes at the start of a turn, or the coordinator's messages in its midst.** Each would save half a turn or more, for up to twice the packets, and packets are what separate servers are short of. Not built.
- **Admission and grouping in the fork** would take about a fifth off the serial part. Grouping reads the queues of slots, which the lanes then own. Not built.
- **Stamping transfers across ranges a hop ahead**, so that they keep the fast path at a hot payee. The payee's own bundles would lose it in their stead. Not built.

## A mistake

Two of the three new scripts of forecasts passed with their rule broken. One stalled the journal too early and never had the share sent again, and in the other the forecast came before it could count. Only the mutants showed that.
