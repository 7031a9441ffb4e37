# A half-connected planner stopped every repair and drain

**How it showed.** The first replica of the system range could reach only the second. Every range had a majority, but no dead node was repaired and no drain began. One broken link did the same if it lay
between that replica and the only node that could take a range. The reproduction is `testing/reproductions/moves/a-half-connected-planner-stops-every-repair.py`.

**The cause.** Only the first replica that answered made plans. The second heard the first, and all the others heard the second, so nobody planned but the one that could not write.

**The fix** is in `member/planner.rs`.
- A replica of the system range that hears no quorum says that it is [stranded](bug-stranded-ranges.md), and goes to the end of the order of planners and writers. The next takes over all its work, balancing included.
- The later planners also plan, each every 5 s times its place, for the case that the first can write but cannot reach a taker. They make no optional moves, and do not resize the system range.
- The map refuses a move that would add a replica to a range that already has all it should, since plans now arrive late more often.

**The tests** are the last three scripts in `schedules/half_connected.rs`, with the mutants `bug-one-planner`, `bug-stranded-planner` and `bug-two-sizes`, and `a_late_plan_adds_no_replica_too_many` in the tests of `map`.

**A fix that failed.** Letting the later planners plan, and no more, left balancing and merging stopped. A late plan could give the system range a sixth replica. And two planners that heard different nodes
grew and shrank the system range in turn for ever.

**What it cost.** Four more nodes make a plan every 5 to 20 s. A first planner that can write, but hears too few nodes, still keeps the system range at three replicas.
`the_system_range_grows_although_its_first_replica_hears_too_few_nodes` shows that, and is expected to fail.
