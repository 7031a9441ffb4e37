# Lag explains lateness

Status: current.

**Problem.** Replicas probe for an attempt that is 20 ms old, take a peer that is silent for 20 ms more for quiet, and then recover its attempts. That is right for a frozen node.
For one that is only behind, each probe and recovery is more to read, so it stays behind. In the rig, sixty machines whose speeds differ threefold failed 2,000 of 40,000 transfers at a rate that they can carry.

**Decision.** A node measures how long its letters wait, and says so. Chasing, silence and the probes for attempts allow for that. [protocol.md](../../docs/internals/protocol.md#overload-and-slowness) has the rules.

## What it gains by itself

All in the rig, with seed 0, a timeout of 2 s, each call sent once, and clean audits. A turn costs 0.05 ms. *Small* servers pay 0.1 ms a letter, 0.015 a message and 0.03 a request, and *large* ones 0.02, 0.008 and 0.01.
The cells count calls that failed or were answered too late. "Deadline" is [the caller's timeout](deadlines.md), told to its node.

| case | neither | deadline | lag | both |
|---|--:|--:|--:|--:|
| 60 small, speeds differ threefold, 8,000/s | 2,000 | 2,000 | 0 | 0 |
| 120 small, one set of replicas ten times slower for 1 s | 198 | 132 | 126 | 103 |
| its p99 for calls begun 1 to 2 s afterwards, in ms | endless | 968 | 155 | 150 |
| 6 large, 12,000/s and seven times that for 2 s | 108,145 | 82,690 | 108,449 | 83,530 |
| 6 large, 24,000/s, a pause of 50 ms | 0 | 0 | 0 | 0 |
| 60 large, a merchant, 8,000/s and six times that for 2 s | 78,112 | 78,841 | 56,132 | 61,508 |

So it helps where many nodes send to a few that are behind. Where a node is overloaded by its own clients it does nothing, since the intake already keeps that node's lag near 20 ms.
No gain has been shown on real processes: four cores cannot hold enough nodes for some to bury others.

On the unequal machines, 15 calls failed if probes did not back off, and 263 if attempts that hold up nobody were not left alone either. Those two rules made no difference to the slow set, and little to a merchant.

## A calm queue needs a bound

The last row is a collapse: two seconds after the surge, 441 of 8,000 calls a second were answered. Tallies that can pass were never refused, and each of sixty coordinators has room for 512 requests.
With exact adds, on thirty nodes, the hot key's queue refused the excess, and all was normal within a second. So quiet adds had made this worse. A queue is *long* if it has more writers than an eighth of those lately served.

| a calm queue refuses when | 30 nodes: failed | p50 and p99 from 0.75 s after | 60 nodes: failed | answered in the surge's second second | p50 and p99 from 1 s after |
|---|--:|--:|--:|--:|--:|
| never | 11,543 | 569, endless | 61,508 | 20,876 | endless |
| (exact adds, and neither change) | 21,901 | 6, 13 | | | |
| it is long, and its first is 80 ms old | 17,262 | 5, 12 | | | |
| the same, and the node is crowded | 15,923 | 5, 12 | 45,873 | 24,844 | 54, 149 |
| **the same, but the node lags 80 ms** | 10,905 | 20, 636 | 41,431 | 28,004 | 120, 853 |
| the same with 160 ms | 10,949 | 21, 711 | 41,988 | 26,642 | 123, 881 |
| it is long, and the node is crowded | 15,993 | 5, 12 | 46,601 | 24,180 | 55, 146 |
| it has 64 writers, and the node lags 40 ms | 12,992 | 6, 245 | 42,146 | 26,601 | 88, endless |
| the same with 80 ms | 12,154 | 7, 403 | | | |

Before the surge those waits were 5 and 14 ms on thirty nodes, and 52 and 180 on sixty. Without a condition on the node, a pile of transfers in doubt would close the key.

**I first chose crowding, since it recovers at once, and real processes showed that to be wrong.** Three nodes that their own clients saturate are crowded too, although their intakes hold the excess. Under a Zipf load they
refused 27,655 votes in 20 s, against 692 without the bound, and thousands after a mere pause. With 80 ms it was 103 in 8 s. That rule also fails the fewest calls in the rig, and its backlog takes a second or two longer to clear.

The bound is for one key. Many coordinators that flood one *range* over many keys still meet nothing but the limits on memory.

## Choices

- **Under 10 ms there is no lag.** The prototype counted any wait. A healthy node near its peak has turns of 2 or 3 ms, and sixteen of those would double the time to find a frozen coordinator. Its letters also stay as they were. This was reasoned, not timed.
- **A message, not a field.** `Message::Lag` ends each letter of a node that lags, from cluster version 8 on. Before that a node allows only for its own lag.
- **Waits in sockets.** The core thread reads them only between turns, so a turn with letters counts the length of the turn before. The prototype read the thread's CPU time, at a system call a turn.
  Wall time also counts the wait for a processor, which makes letters just as late. Taking the least over two periods keeps one pause from counting.
- **Only the probes for attempts back off.** In the prototype, backing off for all broke six scripts, two with needless halts, since a quarantine goes by the pace of probes. They do not back off where either node has a stranded replica, either.
- **The wait for piled-up letters stays.** It keeps a paused node from condemning a needed disk.
- **A false lag** is believed up to a second, and one replica's never explains an attempt, since a quorum's lag counts.

**Crowded scripts.** With `SIM_CROWDED=1`, 150 seeds passed, and 683 of 692 scripts. No monitor failed and no range halted. Four of the nine bound a wait or set lags themselves. Two expect another set of replicas in quarantine:
by the one trace that I read, that turns on whether a node hears a peer just before it learns of the removal. In the other three a call is refused or a change is not made. Those five fail alike if no probe backs off, so the cause is the longer patience. I did not trace them further.

**A wrong guess.** At first the pause between looks went by an attempt's whole age. After 640 ms that lag had explained, the first probe's silence was then looked at only 160 ms later, and a script found it. It now goes by the unexplained part.

**What it costs.** A node that freezes while its peers lag 20 ms holds up its keys for about half a second, and not for 40 ms. A broken connection is still acted on at once.
