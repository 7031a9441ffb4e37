# One range's trouble stays its own

Status: current.

**Problem.** Under load, a range without a majority took everything else down with it. Nine nodes on 16 cores had eight ranges and 35,000
transfers a second, and two replicas of two ranges were paused for 12 s. Three things were shared, and the doomed requests took them all.

| commits a second, while the two were paused | before | now | if only those ranges were lost |
|---|--:|--:|--:|
| uniform | 24,600 for six seconds, then **0** | 24,600 | 24,700 |
| Zipf | 1,400, then **0** | 6,700 | |
| of 1,000 uniform transfers within ranges, from a second client beside the Zipf load | 360 to 560 in the first four seconds | 720 to 760 | 750 |

## The coordinator's room

Calls that would wait out their five seconds filled it. Options, weighed on paper:

1. *Count only young calls.* Alone it is not enough. A range that answers probes but casts no votes fills the room again each time
   it is emptied, and a cluster that is slow all over would be let in ever more.
2. *Answer old calls early.* That takes away the only back-pressure on attempts that do not end.
3. *A room for each range.* A range's share of the load is unknown, and a key in doubt would still shut its whole range.
4. *Old calls count only against requests that would join them* (chosen). A call has *stalled* after 250 ms, unless its peers' round
   trips explain that. Its ranges and keys are then suspect. Once three quarters of the room are taken, a suspect gets one request at a time,
   and one prompt answer clears it for 250 ms. No blame has to be right, since a healthy range that was crossed into clears itself.

## The client's places

Refused requests were kept until their deadlines, and new ones found no place. We first meant to bound the places of each range. But under Zipf
most refusals are for hot keys of *healthy* ranges, held up by a transaction in doubt, and a client knows only a request's home. So a new request
displaces the oldest that no node is working on, and only when the client is full. Ranges take turns at the budget for resends. A node that refuses
is also preferred to one that is silent: refusing for one range had made it look no better for the others.

The first version displaced calls in doubt like any others, and a restart of all nodes left 44,000 and 52,000 outcomes to be asked for. They now keep half
the places, and nearly all while nothing is answered. It helped little, 16,000 to 43,000, since nodes come back one by one and a starting node's refusal is itself "unknown".

The Python client has no places to share: each call has its caller's thread. `tessera bench` has no bound but the Rust client's.

## The copy rate

A node's copies share one rate, and the first range to ask took all of it. Under a low rate a second copy stood at 0 B/s for as long as the first
lasted, and so its [brake](copy.md#slowing-writers) let in one write in a thousand. A full client resends 50 requests a second, so that range committed
about once in 20 s. That is as long as two stalls that were never explained, but it is not proven to be their cause. Copies now take turns, and a long tail
leaves writers a quarter of their allowance.

## What it cost

Nothing that we could measure. Six nodes, 120 ranges and two million accounts shared 16 cores with the load, twice each:

| commits a second | before | now |
|---|--:|--:|
| 120,000 offered for 8 s | 66,223 and 72,756 | 67,230 and 72,240 |
| 4,096 clients in a closed loop | 83,661 and 85,868 | 85,738 and 86,303 |

## What is left

Under Zipf three quarters of the transfers on healthy ranges still fail. A transfer in doubt holds a hot key, those that have lined up behind it
hold their other keys, and so on until the queues refuse. They are committed, so nothing may take them out of line.
