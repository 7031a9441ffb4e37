# A peer's silence is one event

Status: current.

## The problem

A broken connection has every replica look at the dead node's attempts at once. A frozen or cut-off node breaks none, and nor does a killed one until the kernel has freed its memory. Each attempt then had to find out for itself: wait for a tick, be excused as harmless or by lag, probe, and wait for another tick.
Where nodes lagged by 20 ms, the lag alone excused 320 ms, although other attempts had long found the node silent.

## The decision

A node keeps the peers that owe it an echo in a queue, and looks at them in the turns that it has anyway. When one becomes quiet, that is handled as a broken connection is. Lag excuses no attempt of a quiet coordinator, since being quiet already allows for lag.
There is no new timer. A node whose disk has stalled falls silent after a second, so it now stops taking calls one round of patience earlier, and has none open then.

These are the longest waits in `failovers.rs`, with hops of 4 ms and a client that leaves a silent node after 50 ms. A payment takes 9 to 27 ms at rest.

| fault | longest wait, ms | before, under six times the load |
|---|--:|--:|
| kill, zone loss | 35, 37 | 62, 62 |
| freeze, cut-off | 84, 84 | 115, 115 |
| stalled disk | 35 | 120 |
| freeze, while all lag by 20 ms | 210 | not run; by the rule, over 320 |

The columns do not compare. Under the same heavier load, the event alone left the longest wait at 113 and 124 ms, and took the payments that waited over 60 ms from 49 and 48 to 34 and 38. The longest are those that the frozen node had begun: it is found quiet after 41 ms, and a recovery and the parts take three more round trips.
So without lag I had overrated the ticks. On a quiet machine the longest stall of a kill or a freeze [was 21 to 38 ms](a-cheap-return.md#on-a-quiet-machine), and mostly under 40 before as well. The long stalls that had been blamed on the failure came with the return.

In the rig, sixty machines of unequal speed failed no call with or without this, and a set that was ten times slower for a second failed 15.6% of its calls against 17.5%. So it has not brought back [what lag was to cure](lag.md).

## What failed

- At first the event also asked again for every stream that was awaited, as a broken connection does. On a network that loses packets, peers are quiet all the time, and a script counted 3,160 requests for promises in place of 1,807. Only a peer that is down does that now.
- A quiet coordinator's last word on another range's lag must still count, since a recovery needs that range.
