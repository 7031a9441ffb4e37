# An empty folder and one dead disk froze the map

Status: fixed.

**Who found it.** The simulator had it as an expected failure. An independent, model-run test then showed it on real processes.

**How it showed.** In a cluster of three, a node was started on an empty folder by mistake, and another's disk died just as the system range passed to that folder. Both folders were kept, but with neither could the map ever change again.

**Cause.** A joint step without the dead disk needs both folders at once, and only a change of the map can turn it back. [Three cures had failed](two-folders-at-once.md#the-system-range), and no choice of quorums works, since at some point
quorums with the one folder and quorums with the other must both be open.

**Fix.** They need not both be *working*. From cluster version 9 on, such a range is *handed over*: the old generation closes and the new one opens in one epoch, with no joint step, and the old one is fenced at once.
A replica votes for, runs and reads nothing in the new generation until it has reached the old one's last floor, and so has applied all that the old set can ever commit. That is how Paxos is stopped and begun again on other nodes.

- Closing takes a majority of the old set, which the first folder and the survivor are.
- The second folder then replays the survivor's effects, as any replica does that hears no quorum. The two are a majority of the new set, and the map changes again.
- A node with an older map can commit or read only with a majority of the old set. Before anything happens in the new generation, such a majority has fenced the old one, and has the new map.
- A replica now begins a recovery when it hears a quorum of the attempt's own generation, and not of the newest.

**What was weighed and dropped.** Running both folders at once would work, now that no replica relies on the heir's word. But it needs two members under one name and address, and an operator who mounts both volumes.
Data ranges keep their joint steps, which the map can turn back, and which never make a client wait.

**Cost.** The system range refuses attempts for about two round trips and two syncs, and whoever changes the map tries again. The whole move takes two epochs fewer, and lasts 14 ms in the simulator, where each of three steps took 120.
A handover cannot be turned back, so if the first folder returns just then, the range moves to it anew. The operator may have to run each folder twice if the survivor restarts. No form is new, but older builds lack the rule.

**Tests.** In `two_folders.rs`, with the mutants `R19-handover` and `R19-handover-early`: `a_system_range_of_three_that_is_between_two_folders_outlasts_a_dead_disk`, which was expected to fail and now has either disk die at 28 moments,
`a_handover_ends_whenever_the_first_folder_comes_back` and `the_new_set_of_a_handover_changes_nothing_until_the_old_set_is_closed`. The seeds' homecomings aim at a handover as they do at a joint step.
