# A copy that ran short of room partway was tried for ever

Status: fixed.

**How it showed.** A copy found room at its start, ran short later, and began again without end. Its move was never turned back, so no other node was tried, and the range could not
be repaired when one of its replicas died. The reproduction is `testing/reproductions/no-room/a-copy-that-runs-short-partway-is-never-turned-back.py`.

**The cause.** A taker gave up only if two staged chunks in a row found no room. The first chunk of each new try fitted, and wiped out the memory of the last shortage.

**The fix** is in `on_staged` (`replica/catch_up/incoming.rs`). The taker remembers in which quarters of the range a copy has run short, and gives up at the second shortage in the same quarter.
A shortage that lasts stops each try at about the same point, and passing ones seldom do. There are at most five tries.

**The tests** are `a_copy_that_runs_short_twice_at_the_same_point_is_turned_back` and `a_copy_outlasts_two_passing_shortages`, with the mutants `bug-short-partway` and `bug-short-anywhere`.

**A fix that failed.** Giving up at the second shortage of any kind turned a move back for two passing ones, however far apart. A limit in time would not do either, since the lasting
shortages of a copy that takes an hour are an hour apart.

**What it cost.** Two passing shortages that happen to fall in the same quarter still turn a move back. The planner then tries the others, and that node again after a pause.
