# Ticks while timestamps lead the clocks

Status: current.

## The problem

A check of the promises set all clocks of a real cluster 48 hours ahead for 45 s, and then right. The archive and the feed stopped for all keys, and `tessera status` said that the archive was 0 ms behind.
[Ticks](cuts.md) fenced at the median of the clocks, but timestamps stay ahead after such a jump, for eight times its size. So an idle range got no tick, and held back every cut.
The lag was the node's own clock less the archive's end, which is zero if that end lies ahead. Bases were aged by that clock too, so one fast node wrote 16 in 5 s.

The scripts had missed it because they asked for a cut, which fences all ranges once.

## Decisions

The options in the last column were not built, except as the mutants that are named.

| decision | why | instead of |
|---|---|---|
| Ticks go by the timestamps only while those lead the median by over 3 s | One domain can take timestamps 2 s ahead, and no further. A fence there would refuse the others' attempts | Always the greater of the two. A holder that is 1.9 s fast then fences the future (`C2-believed-clock`) |
| A node observes the highest timestamp of each of its replicas | Only coordinators observed timestamps, and a restart forgets them. Fences are durable | The coordinator's knowledge alone (`C2-lead-forgotten`) |
| While timestamps lead, a node tells one random peer at each step of a tick | An idle range's holders may have seen none, for instance if the archive was set after the jump (`C2-lead-untold`). With right clocks nothing is sent | A question to all ranges at each tick, which costs messages by the range, for 16 days |
| The time that is told is the sender's own, and never rounded up | Otherwise nodes drag one another ahead (`C2-lead-feeds-itself`). In a script, ticks advance by 68 to 72 s in 80, so the clocks still catch up | |
| The timer still goes by the clocks | Leading timestamps run an eighth slower, so a timer aimed at them would fire early again and again | |
| The lag and the age of a base go by the same time as ticks | Shipping no longer reads the node's wall clock | |

Two earlier remedies went with this, and their tests stay: `backup now` asked again every five seconds, and a question fenced just past its cut.
The older scripts of `C2-tick-for-a-round` and `C3-no-fence` have leads that ticks now follow. Those mutants name new scripts, with a lead of 2 s.

## What failed

Telling one peer at a time was too slow after all nodes had restarted. In `a_later_generation_commits_nothing_below_what_is_resolved`, a tick had passed an attempt of a coordinator that had yet to hear,
and the request ended as unknown. A node that finds the lead in its own replicas now tells all members before it fences.

## Figures

On six real processes whose clocks had been 20 minutes ahead, the feed had not reached a commit after 60 s without the change. With it, it kept up in all three checks.
400 seeds with an archive passed, half of them with jumps of all clocks. So did 150 with jumps of single clocks, before a node told all members.

## What is open

- Clocks that are set back by less than 3 s still stop the ticks for that long, and so does the end of a lead.
- While timestamps lead, marks are not rounded to ticks, so a busy node may ship at each step, four times a second. That was not measured.
- No test counts the bases of a node with a fast clock.
- `backup prune` still goes by the clock of the machine that runs it.
