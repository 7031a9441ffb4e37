# A half-connected planner stopped every repair and drain

Status: fixed.

**How it showed.** The first replica of the system range could reach only the second. Every range had a majority, but no dead node was repaired and no drain began. One broken link did the same if it lay
between that replica and the only node that could take a range. The reproduction is `testing/reproductions/moves/a-half-connected-planner-stops-every-repair.py`.

**The cause.** Only the first replica that answered made plans. The second heard the first, and all the others heard the second, so nobody planned but the one that could not write.

**The fix** is in `member/planner.rs`.
- A replica of the system range that hears no quorum says that it is [stranded](stranded-ranges.md), and goes to the end of the order of planners and writers. The next takes over all its work, balancing included.
- The later planners also plan, each every 5 s times its place, for the case that the first can write but cannot reach a taker. They make no optional moves, and do not shrink the system range.
- The map refuses a move that would add a replica to a range that already has all it should, since plans now arrive late more often.

**The tests** are the last three scripts in `schedules/half_connected.rs`, with the mutants `bug-one-planner`, `bug-stranded-planner` and `bug-two-sizes`, and `a_late_plan_adds_no_replica_too_many` in the tests of `map`.

**A fix that failed.** Letting the later planners plan, and no more, left balancing and merging stopped. A late plan could give the system range a sixth replica. And two planners that heard different nodes
grew and shrank the system range in turn for ever.

**What it cost.** Four more nodes make a plan every 5 to 20 s.

## The size of the system range

**How it showed.** At first the later planners did not resize the system range at all. A first planner that could write, but heard fewer than five nodes, kept it at three replicas for as long as that lasted.

**The fix.** The later planners may grow it too. What a plan wants still depends on whom its planner hears, so a planner resizes the range only towards the size that the map alone calls for, which is the same for all (`placement::system_size`).
That alone would leave a range of four for good if its fifth node died while the autopilot was paused, since the map then takes a dead node to be up. So the first planner shrinks it all the same, once it has wanted to for 40 s, in which each of the others plans at least twice.

**The tests** are `the_system_range_grows_although_its_first_replica_hears_too_few_nodes` and `a_system_range_that_loses_its_fifth_node_while_it_grows_goes_back_to_three`, with the mutants `bug-system-range-stays-small` and `bug-system-range-stays-even`. `bug-two-sizes` now lets the first planner shrink the range at once.

**What it cost.** While the autopilot is paused and a spare node is dead, the system range can have four replicas for 40 s longer.

**What a second reader found.** The size that the map calls for is not steady. With the autopilot on, a fifth node that only the first planner does not hear is marked quiet by that one, and up again by itself. If its disk is full as well, the range gets a fourth replica
and no fifth. In a script it was grown and shrunk again every few seconds, without end.

Every member now counts how often a growth was undone, and as a planner waits 2 s before the next, and twice as long each time, up to 68 minutes. A range with fewer replicas than the data ranges does not wait.
So planners can still undo each other's moves, but in the end only about once an hour, and any such move is safe. The count is kept in memory, so after a long dispute the range may get its five replicas that much later.
The test is `a_fifth_node_that_cannot_take_the_system_range_has_it_resized_ever_more_rarely`, with the mutant `bug-regrowth`.

A third reader found that [ordinary outages lengthened that pause too](outages-delay-the-system-range.md).
