# Windows and lines

Status: current.

**Problem.** A coordinator had room for at least 512 calls, however slowly they were answered, and replicas refused what their queues could not take. In the rig, thirty coordinators that paid one merchant got 8,204 answers a second within 150 ms.
On two real cores, the README's first benchmark gave up 2,235 transfers, with 11,743 votes refused.

**Decision.** A coordinator steers a window by how long its answers take: one for its node, and one for each crowded range or key. [protocol.md](../../docs/internals/protocol.md#overload-and-slowness) has the rules. No message was added.
The design in which a range's replicas lend places to other coordinators was not built, so the two have not been compared.

**Deleted:** the intake's trickle, its limit on lag and two patiences; piles noted for lag; the earned room, the hot room and the memory of jams; the credit of stalls; and refusals at a long queue that moves, or at a calm one.

## In the rig

The costs are those of [lag.md](lag.md). A surge lasts a second, and timeouts are 2 s unless given. These are single seeds of builds on the way, before bundles and delegates. Every audit was clean.

| case | | before | after |
|---|---|--:|--:|
| 30 large, a merchant, 3,000/s and 12 times that | answered a second, of the surge's second half | 24,324 | 35,152 |
| the same with 150 ms | | 8,204 | 21,998 |
| 30 small, a fee, 500/s and 16 times that | | 496 | 6,360 |
| 6 large, exact adds, 10,000/s and 8 times that | | 35,340 | 72,354 |
| | p50 and p99 in ms, half a second later | 295, endless | 58, 121 |
| 6 large, quiet adds, 150 ms | answered a second | 26,326 | 27,306 |
| 30 small, uniform, 3,000/s and 20 times that | p99 late in the surge; p50 just after | 982; 268 | **1,698**; 68 |
| 300 small, a fee, 300/s and 12 times that | answered a second, half a second later | 2 | 282, with a **p50 of 1.2 s** |

## What each part gains

- **Closing a range whose votes are overdue.** Without it the 300 coordinators commit nothing after the surge, since the answers that would teach them take seconds.
- **A least window of 64 at a node.** With 32, sixty machines of unequal speeds had a p99 of 586 to 1,704 ms, against about 230 before and with 64. A slow node starved its own clients.
- **A range's target.** With 125 ms in place of 80, the merchant got 18,974 answers in time, and not 22,212. With 50 it was no better than with 80.
- **Steps of a half or a quarter, and gains of 0.3 to 3 calls a round trip,** made no steady difference.
- **The Rust client's retries after an overload** multiply only while they are answered promptly. If they never multiplied, new requests' p99 two seconds after a real surge was 0.3 to 1.2 s, against 6 to 7.5 s, but an idle cluster
  would leave the backlog unserved. With the rule that was kept it was 0.5 and 4.6 s. Those are single runs.

## Wrong guesses

- A window that opened wide once its range stopped lagging swung between 2 and 750. It now grows by steps, unless it was closed only on a guess. Without that exception, slow disks left a line for over a second.
- A call that waits for one mute range closed its healthy one too. Only ranges that lack votes are closed now.
- Requests without a timeout were refused on a mere guess, after any delay of 120 ms. They now wait only where crowding is known.
- A key's line that kept only the mean time in hand let some answers come too late. It keeps half as much again.

## On real processes

The nodes shared two cores and the load two more. **The host was so busy that one build's capacity varied threefold**, and the last build also has bundles, delegates and verified writes. So only the first two columns, of neighbouring runs, compare this change alone.
A surge is three times the closed loop's rate for 4 s. Every audit was clean.

| answered within 150 ms, as a share of the closed loop's mean rate before and after | before | an early form | the last build |
|---|--:|--:|--:|
| a merchant, six nodes | 81% | 90% | 95% |
| Zipf, three nodes | 36% | 63% | **63%** |
| a merchant with exact adds | | | **61%** |

The README's benchmark on two cores gave no errors in two runs of two. Two seconds after a surge with timeouts of 10 s, new requests still had a median of 136 to 164 ms.

**Still open.** Callers without timeouts that resend exact adds after 20 ms still make a storm of refusals once a move takes their keys past what they carry. At 650 a second, 48% and 41% were answered within a second before, and 88% and 33% now;
the last run was overloaded even before its move. At 1,500, this build committed about a sixth less than the old one. A hot account in doubt with exact adds needs [a new rule of safety](../bugs/hot-account-in-doubt.md), and a flood of small shares a bound on memory.
What the windows cost while nothing is crowded was not timed.

Windows and lines were later [timed alone on 32 cores](../measurements/timing-each-change.md).
