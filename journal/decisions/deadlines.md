# A request waits for as long as its caller does

Status: current.

**Problem.** Once one request had waited 250 ms, the inbox refused all that had waited 20. Near the peak that turned a short backlog into a storm: a surge of three seconds drew 35,000 to 133,000 refusals, and 8,000 to 61,000 without the rule.
But [the rule could not simply go](../bugs/standing-queues.md). Without it, callers with a timeout of 300 ms got 1,348 answers a second, and not 12,584. The node did not know who was still waiting.

**Decision.** Callers say how long they will wait. A request is refused when an eighth of that is left, or less than twice the time that requests now take.

## Choices

- **Three lines that take turns.** In one line, patient callers would keep it half a second deep, and nobody with a short timeout, or an old client, would ever reach its head. Earliest deadline first would starve the patient ones instead. Neither was built.
- **Requests without a deadline keep the old patiences.** Giving them a deadline of 300 ms would have deleted three constants, but would refuse a burst after about 50 ms, which now has 250.
- **The forecast is the lesser of two estimates:** the mean of the last 50 to 100 ms of answers, and the requests under way over the rate of answers. With under 64 under way there is none, so a slow and idle cluster refuses nothing early.
- **On a slow node a period lasts until it has 32 answers, or 5 s.** At first it did not, and the forecast was zero just where it was needed. In the rig, six nodes that carry 270 transfers a second were offered 1,200, with a timeout of 1 s.
  They answered 68 a second in time without deadlines, 80 with fixed periods, and 211 with these.
- **A refusal near the deadline is final** in the clients, once less time is left than that sending waited. It would come back as the newest.
- **A line still holds only 4,096.** A longer one would fill a stream's 8,192 places, and the rest would wait in sockets, where no deadline is counted.

## Repeats

A resend used to get an attempt of its own, which lined up behind the first on every key only to read its outcome. It now waits for that attempt, and so does a question about the outcome. Only an outcome is shared. A failure speaks for one call,
so each repeat then begins by itself. It also does so after 500 ms, in case the first has lost its results. In 250 seeds, 2,624 calls joined another. The gain has not been timed: Tessera's clients resend to another node.

## In the rig

Six servers got 12,000 Zipf transfers a second, and seven times that for 2 s. [lag.md](lag.md) has the costs, and other cases.

| timeout | told to the node | answered in time, of the surge's 168,000 | p50 and p99 in ms, in the first and the second second after it |
|---|---|--:|---|
| 2 s | no | 60,014 | 4, 137; 3, 7 |
| 2 s | yes | 85,411 | 660, 1,008; 64, 466 |
| 150 ms | no | 34,504 | 4, 137; 3, 7 |
| 150 ms | yes, and with lag | 54,434 | 3, 95; 3, 7 |

So with short timeouts 91% of the capacity is answered in time, and not 57%. With long ones the gain is the backlog, which is served and not refused, and new requests wait behind it.

## On real processes

The nodes shared two cores and the load two more, on a host with a load average over 100. **One build's capacity varied between 5,000 and 20,000 a second**, so only neighbouring runs can be compared, and no share of the best rate can be given.
"After" has all of deadlines, repeats, lag and [the new client](hedging-by-trial.md). Every audit was clean.

| | before | after |
|---|---|---|
| 12,000/s with three pauses of 50 ms: refused | 3,807; 0; 0 | 0; 0; 0 |
| its p99 in ms | 618; 81; 165 | 391; 124; 672 |
| the same, earlier, with deadlines alone: refused | 41,570; 0; 0 | 4,495; 0; 10,711 |
| 45,000/s for 20 s, Zipf, 150 ms: answered a second | 12,096; 15,389 | 8,728\*; 16,743 |
| its longest stall in ms | 3,671; 1,721 | 326\*; 155 |
| the same with 10 s | 14,849; 6,354 | 11,210\*; 6,600 |
| a merchant, six nodes, 150 ms | 2,317; 13 | 3,074\*; 1,133 |
| the same with 10 s | 10,108; 2,320 | 11,406\*; 4,928 |
| one range, six nodes, 150 ms | 10,939 | 11,413\* |
| the same with 10 s | 12,076 | 16,211\* |
| a surge of 56,000/s for 4 s, deadlines alone, 150 ms and 10 s | 8,434 and 10,901 | 11,244 and 12,370 |
| an old client with 300 ms, far beyond capacity | 4,656; 3,966; 4,030 | 3,073; 5,026; 4,963 |
| the README's first benchmark on two cores: errors | 2,790 | 6,458; 4,626; 0 |

\* With the first bound on calm queues, which refused too much.

**What is missed.** With a timeout of 10 s, waits are not normal 2 s after a surge. The client still holds up to 32,768 calls, whose retries keep the lines full. The median was then 2,228 ms with deadlines, and 197 before.
A second later it was 3 ms, while the old build was still at 375. New requests would have to go ahead of that backlog. A merchant with a timeout of 150 ms also gets far less than its capacity, though more than before.
