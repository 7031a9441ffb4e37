# Two limits that left real processes: were their replacements as strict?

Status: a record of the builds that it names.

**Problem.** Two scenarios of the fault harness judged speed by the clock. `old-map` wanted 70 of 75 moves started in 15 s, and `frozen-node` wanted a woken
node to have the newest map within 5 s. After the first had failed with 69 on an overloaded machine, `ab508d0` replaced both by a count on real processes and a
story in simulated time. A fault test may be replaced only by one as strict, so someone who had no part in that commit compared them.

**Verdict: neither replacement was as strict.** Nothing was given up in the checks of answers: errors, the audit and failed moves are judged as before, and over twice as many moves.

## The pace of moves

| where it was weaker | now |
|---|---|
| On real processes the least pace fell from 70 moves started in 15 s to one ended in 15 s. | Unchanged, since a rate needs a clock. `scripts/benchmark old-map` has the figure. |
| The story had 100 transfers a second, and the scenario has 500 and its other clients. | It has 500. |
| The story made up for a move however late it was, so a stall of seconds could go unseen. `tessera bench` owes five at most. | It owes five at most. |
| The story never checked that the late node had an old map. | It does. |
| The story gives the late node 3 s to notice that it is late. In the scenario it has only while the accounts are opened. | Unchanged. |
| The story's operator sees the newest map of any node, its copies are tiny, and its threads and sockets cost nothing. | Unchanged. |

**The lighter load hid a failure.** These are the moves started in the story's eight seeds, where 70 are needed:

| transfers a second | owed at most | started |
|--:|--:|---|
| 100 | any number, or five | 75 in each |
| 500 | any number, or five | 60 to 64 |
| 500, with the fix | five | 75 in each |

At 500 a second the late node nearly always coordinates some attempt in a closing generation. Replicas left that attempt to it for as long as no queue formed,
so a step took about 0.9 s even in a range that the late node did not hold. They now recover such an attempt as soon as its generation is fenced whole, by the rule that
already covered queues. Those steps then took 0.1 to 0.3 s, and about 0.55 s where the late node is a holder.

The story sends a seventh of its transfers to the late node, and a real client shuns a slow node, so the story is now harsher than the scenario in this. On real processes the fix
made no difference that one run can show: 71 moves started before it and 74 after it, both at a load of about 50 on 32 cores. Whether this caused the 69 is not known.

## Waking

| where it was weaker | now |
|---|---|
| The scenario counted only answers with an old map. A node that was too busy with its piled-up letters to answer at all had 90 s in place of 5, and that is the likelier failure. | It counts 200 reports of a *peer*, 20 ms apart, whatever the woken node does. That is about 4 s on an idle machine, and longer as the machine slows. |
| The story discarded all that was sent to the frozen node, where real sockets keep it. | It is played both ways. |
| The story's thousand epochs changed only a setting, so the node's own ranges never moved. | Ranges move throughout, its own among them. There are still no splits or merges. |
| No requests waited for the node when it woke. | A hundred do. |

None of these found anything. `scripts/benchmark frozen-node` has the real figure, which was 63 ms in one run and 50 ms in the other.

## What is left

A slowness of moves that only real threads, sockets or disks cause fails no test until it is seventy times too slow. It shows only in the benchmark's row.
