# Placement by the time that threads work

Status: current.

**The problem.** On thirty servers the busiest protocol thread was at 96% while the median was at 72%, and machines differed threefold in speed. The autopilot
knew only counts of transactions, which show neither a slow machine nor the work of coordinating. And it held bytes within 5%, so a node with a hot range kept all its cool ones.

## What was built

Each node reports a *capacity*: the load that the map gives it, divided by the share of time that its turns take. Since that is in the map's own units, it absorbs whatever the
gauges miss. Shares of load follow capacities. The one sum of strains stays, so plans still end, but a thread's strain weighs a hundred times a disk's. Hot ranges are placed first,
as if they were alone. Moves for load, and an operator's, are not undone for a week.

These lost on paper:

- *A benchmark at each start.* It sees neither a host that takes time away later, nor coordinating.
- *Shares of bytes that follow capacities.* Those are noisier than the band of 5%, so terabytes would be copied for noise, and a slow machine is a fine place for old rows.
- *An hour or a day of memory.* The balance by size would refill a slow node at night, and the morning would empty it again.

## What it gains

The rig can now move ranges. Its costs are high and its rate low, so that a run of 90 s takes a minute. Each pair is one run without the autopilot, from 5 to 20 s, and one with `--balance`,
from 60 to 90 s. Every audit was clean. The flags are `--nodes 30 --rate 3000 --speeds 3 --packet 0.07 --message 0.07`, and then:

| | median and busiest thread | balanced | p99, ms | balanced | moves to 60 s | after |
|---|--:|--:|--:|--:|--:|--:|
| Zipf | 69, 93% | 61, 68% | 147 | 30 | 96 | 11 |
| `--seed 1` | 67, 100% | 58, 79% | 983 | 41 | 121 | 11 |
| `--seed 2` | 78, 100% | 63, 76% | 365 | 44 | 127 | 24 |
| equal machines: `--speeds 1`, and costs of 0.15 | 63, 94% | 64, 73% | 111 | 32 | 52 | 6 |
| `--hot merchant`, at a rate of 1,200 | 44, 95% | 39, 76% | 180 | 36 | 187 | 2 |

The first moves came 17 s into the load. Copies cost the rig nothing, so real ones will take longer to help.

On nine processes, one of which was made to sleep 2 ms in each turn, that node went from 21 ranges to 13 within 34 s and to 8 within 45 s, and from always busy to 51 to 61%. It then stayed there, no other zone's
counts changed, and the audits and `tessera check` were clean. The host was too busy for latencies to mean anything. Nothing has run on separate machines.

## What each piece does

The planner's own test (`cargo test --release -p tessera-map --test placement skew -- --nocapture`) has 30 nodes, 600 ranges and Zipf. With threefold speeds the busiest thread begins at 119 and 123%
in two layouts. Without capacities it ends at 111 and 112%, and with them at 74%. On equal machines that test has no coordinators, and counts do nearly as well: 75% against 73 and 74%.

- **Gauges that show small loads.** The first rig run got only from 95 to 92%. Its cool ranges, at 3 a second, were all gauged as 0: the smoothing rounded down, and changes under 5 were no news.
  So they never moved for load, and moved freely for bytes. With an exact rate it was 70%, and the p99 fell from about 120 ms to 30. A cluster of 30,000 ranges has such loads at 150,000 a second.
- **Relieving a node down to its share**, and not to the edge of its band. Work grows more slowly than load, so each step fell short, and the next had to wait again. On equal machines the
  hot range's coordinator was at 83% after a minute, and with this at 75%. But noise then moved more.
- **A gap of 15% between the two nodes.** With each measurement off by up to 7%, the last hundred of 200 rounds had 37 to 80 moves without it, and 1 to 9 with it.
- **A larger margin for a node's only hot range.** Its coordinator looks 1.4 times slower than an equal machine, so the range moved there for nothing: 90 moves in the first minute, against 52.
- **A drain waits for nodes that have time.** It had filled the slow node, which had the fewest bytes and free slots, to 103%. Now it is 84%, in a zone whose mean is 79%.
- **Moving cooler ranges, and waiting longer below 60%** were tried only together. Beside a merchant all other ranges had counted as cold, and left one by one as their gauges wavered. Nodes near 45% gave
  ranges up, and took others back within seconds. That run had 108 moves from 60 to 180 s, and 83%; the table has it now.

## What failed

- *Counting no machine as over eight times slower than the fastest.* That was to keep a node from being emptied for work that no move takes away. But beside nearly idle nodes, one at 80% then passed for
  one at 37%, and kept its ranges. The test on real processes failed once the host was quieter. Only the share is now bounded so. The rig's figures are from before, but its machines differ less.
- *Refilling a relieved node only to 20% below its share*, in place of 10%. Noise moved as much, and a machine that had recovered got back only 41 of its 60 ranges.
- *Giving a move for bytes no credit for the thread that it relieves* was meant to stop the moves for noise, and changed no figure. It stays, since it keeps such moves from acting on a strain that has not lasted.

## What is left

- A thread at 100% cannot say how much more it is offered, and a node with one hot range looks fast, since its transactions share attempts. So a range that fills a slow machine by itself may stay there.
  Freezing the capacity at saturation would keep the wrong figures of a load's first seconds.
- A node that rests between long turns stays near 50% over a wide range of loads. Such nodes look alike until one exceeds that. The rig has no such rests.
- For some seconds after a load begins, capacities are far too low, since the gauges lag. Only the wait for a strain to last keeps that from moving anything.
- Clients choose the coordinator, and know nothing of capacities.
- Finer gauges write more epochs: about one a second on those nine processes, moves included. That was not measured on a thousand.
