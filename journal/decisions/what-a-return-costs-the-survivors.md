# What a return costs the survivors

Status: current.

## The problem

At 105,000 transfers a second on six nodes, [one return of a zone in six collapsed](../measurements/wide-ranges-measured.md#failures-at-105000-transfers-a-second), and only 7 of 24 failures had a p99 within 50 ms.
The rows gave one figure for a whole run. So this time each node's metrics and threads were sampled twice a second, and the rate was raised to 130,000 to make collapses likelier.

## The collapse

A slow spell of the host was the trigger. It took the capacity of four nodes below the load, which alone costs the excess and no more.

**The returned nodes then made it worse.** A replica that replays asked for no bodies while its two fellows answered. But it took a fellow for failed after 20 ms of silence, and then asked the other for up to 4,096 bodies in each tick.
Those are served between forks, so that fellow fell silent in its turn. The bodies were of no use, since a replica that is behind executes nothing. One such moment also ended a replica's rejoining for good, and it then called off every delegation that it found overdue.

| at 130,000 a second, on a slow host | before | asking nothing until a fellow is absent |
|---|--:|--:|
| bodies that a returned node fetched in the worst second, after its first | 6,988 | 0 |
| commits in the worst second | 32,000 | 92,000 |

Both runs were overloaded, and gave up 157,000 and 175,000 transfers. On three crowded cores the older build fetched a third of all bodies for minutes on end.
**That this was also the earlier collapse is an inference:** it has the same signs, which are refusals, delegations called off and falling CPU, but none of 19 zone losses at 105,000 collapsed now, with either build.

A replica now stays passive only while no fellow is quiet, as before, since votes cost the others little. It asks for nothing until a fellow has been silent for 200 ms, or has lost its connection.

## The p99

In the absence's first second the median was 11 ms, against 8.4 at rest. It rose to 17 when the survivors began to spill, and at 130,000 from 12 to 55. Their turns took up to four times as long, while their `core` threads used *less* CPU.

Making blocks took 5.7% of the protocol's threads, half for decoding effects from the journal and half for noting their keys. [We had called that cheap](a-cheap-return.md#two-voters). But it came in pieces of some milliseconds, in one lane, while all others waited at the join.
So it took about a tenth of the time of a thread that was 85% busy. Now each attempt's effect is *drafted* as it is applied, while a holder is away, and a spill only collects those.

Two smaller changes concerned the return, of which the first has stayed.

- **The floors do not wait for a replica that has over two seconds to replay.** They had waited a second for any that answered. That doubled the survivors' records, and each report to it listed them all.
- **A run of remembered effects goes from the asker's floors to the next that a quorum has reached.** It used to go from all that was forgotten to the source's own floors. We expected that to be made anew after every spill, and sent many times over. It was not: in the simulator the last blocks took 148 kB without this change and 163 with it, and real runs showed no gain either. **It was taken out after the runs below,** in which *all* includes it.

These are zone losses on 32 cores, with 16 ranges, four million accounts, and an absence of 6.8 s in 17. One build had a switch for each change. A star marks a run in which the cores waited over 5 s for the host's. The runs at 130,000 with a median of over 90 fell in that slow spell. Every audit was clean.

| | p50, ms | p99 | current after, s |
|---|--:|--:|--:|
| **105,000 a second** | | | |
| before | 30\*, 14, 13, 15, 23\* | 90\*, 56, 62, 63, 81\* | 6.0\*, 4.5, 6.5, 6.5, 8.0\* |
| asking nothing, the shorter runs, and the two changes that lost | 15, 14, 14, 20 | 57, 60, 67, 70 | 6.0, 5.5, 5.5, 6.5 |
| only the first two of those, in a slow spell of the host | 66 | 212 | over 8 |
| only the two that lost | 18 | 68 | 7.0 |
| drafts alone | 12, 13\* | 45, 60\* | 6.0, 6.0\* |
| all | 11, 23\* | 34, 70\* | 4.0, 7.5\* |
| all, with blocks served at 2.5 times the writes and not 4 | 12, 11 | 34, 35 | 4.5, 4.0 |
| **130,000 a second** | | | |
| before | 33, 127, 27 | 105, endless, 106 | over 8 |
| asking nothing, the shorter runs, and the two that lost | 26, 161, 96 | 92, endless, 1,966 | over 8 |
| all | 14 | 61 | 5.5 |

The two smaller changes were not timed apart. In the simulator, not waiting halves a survivor's records, from 953 to about 430, and takes the remembered blocks from 136 to 77 kB.
The build that was timed also fetched no bodies beside a replay when a fellow had really died. That cost a script a round trip after the replay, and was taken out.

[The benchmarks](../measurements/benchmarks-before-version-10.md#failures-moves-and-overload) have the other faults. Three rows in a row of one cluster missed the target, by up to five times, and were slow in the absence too. We do not know why.

## Two voters

With a zone away, a survivor's protocol threads took 1.9 cores at 105,000 a second, and 1.8 to 2.0 with all nodes back. That says little, since turns fill whatever the load. The median says more: 11 ms in the absence against 8.4, where it was 13 to 17.
What is left is the second round, and that four nodes coordinate what six did. The profile has no other function that stands out. The capacity with a zone away was not measured in a closed loop.

## What lost

| option | why not |
|---|---|
| Coordinators do not wait for the vote of a node that is flagged as slow, nor choose it as a delegate | The p99 did not move. The flag outlasts the catching up by 2 s, in which the median was worse. |
| The backlog's writes are always urgent, so that no read waits behind them | The disk's budget stood at 300 MB/s or more, and held nothing back. It may matter on a capped disk. |
| A lower floor for serving blocks | It made no difference, since the budget hardly holds blocks back once turns are short. |
| Making blocks on the backlog's thread | Not built. The note of keys must be journaled with the floors, and the journal's ring belongs to the state machine. |
| Reproducing it in the rig | It has no lanes, and charges nothing for a spill. A failure there showed neither cause. |

## Wrong guesses

- We expected the survivors' memory to reach the bound at which they refuse votes. It peaked at 90 MB of 320.
- We expected the shared disk. Syncs took about two turns throughout, so they followed the turns and did not lead them.

## Found, and not changed

- A node with lanes does not notice the writes that it only votes for, since those bypass `Member::handle`. While it coordinates nothing, its CPU budget takes it for idle.
- When a node returns, each survivor calls off some 500 delegations, because the gap in its packets counts as a disturbance.
- A restarting node replays its own journal at full speed, outside any budget. Beside other nodes on two cores, that alone refused transfers.
