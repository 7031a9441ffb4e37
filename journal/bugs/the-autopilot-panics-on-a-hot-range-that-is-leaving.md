# The autopilot panicked on a hot range that was already leaving its node

Status: fixed.

**Found by** an independent, model-run test of the simulator's seeds, with
`SIM_CROWDED=1 tessera-sim trace 4200100046 --archive --clean-stops --without late-fences` at `9552655c`. Nobody has shown
it on real processes.

**How it showed.** The planning node ended with "attempt to subtract with overflow" in `placement/hot.rs`. Every planner
reads the same map, so the next one would have ended too.

**Cause.** `part_hot_ranges` counts a moving range's load at its destination, but looked for ranges to take off a node
among their present replicas. For a range that was on its way out, it subtracted a load that it had never added. The
tests of placement by load let the moves end before they steered again, so they never had such a map.

**Fix.** Only a range at rest is offered for a move. A moving one was refused a few lines later anyway, so no plan
changes. A saturating subtraction would have hidden the wrong sum.

**The same mistake elsewhere.** The new property test gives every planning function 24,000 maps with arbitrary loads,
sizes, capacities and settings, and with ranges in every step of a move. Its first seed meets this panic. It also found
that a huge `ranges_per_node_min`, which the map accepts, overflowed in `tidy.rs`. Reading the other uses of the settings
showed the same for `moves_per_node` in a learner of the system range, which has no test. Both now saturate, since a
stored map may already have such a setting.

**Cost.** None.

**Test.** `every_map_has_plans_and_they_are_allowed`, in `crates/map/tests/placement/arbitrary.rs`. It failed at each of
the two places before they were mended.
