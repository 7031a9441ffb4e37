# From three replicas to five in one move

Status: current.

**Problem.** `--replicas 5` added one replica at a time. Four replicas need three for a majority, and in three zones one
has two of them. With copies of a real size a range stayed at four for long, and the loss of a zone then stopped 7 of 48
ranges in a cluster that outlasts it with three replicas and with five. The way back passed through four too, and so did
the system range whenever a cluster reached five nodes.

| option | verdict |
|---|---|
| Add the fifth at once after the fourth | It only shortens the window, which still lasts a whole copy. |
| Fill one learner, and make the second a voter with no rows | No new form. But after a zone's loss that empty voter can be part of the only majority, which can then forget nothing until it has its copy. |
| Rest in a joint generation of two sets of three while the fifth is filled | It outlasts each zone, but a joint generation with a learner is a state that no rule was written for. |
| Two learners, which report in turn by swapping places in the move | It needs no new change, but the move's epoch is its name, and a swap would have to renew that. Cancelling and the marks on second-hand rows go by it. |
| Two learners that copy side by side, and report by name | **Chosen.** |

None but the last was built. The joint step already allowed any two sets, so ordering did not change. A move gained a
second node and a note of which learner has caught up. The first to report waits, and the second begins the joint step.
Dropping two needs no learner, and is allowed only if a majority of the remaining three has just said that it is fit.

**Either learner's failure turns the whole move back,** and the good copy is thrown away. Keeping it would need a move
that changes its ends, for a rare case. The replicas' complaint of silence names no learner, so it is unchanged. Whoever
proposes to turn back blames the learner that it has missed for longest, and a wrong guess only bars a node for one round.

**A leaver during a shrink.** With `a a b b c`, a drain of `c` and a setting of three, dropping `c` and one more leaves a
majority in a zone. So the leaver is replaced first if that avoids crowding.

**A wrong guess.** We took it that a range with five replicas always has a pair to drop that includes the leaver. The test
with arbitrary maps found a panic: the search for a lagging voter's replacement also looks at ranges that are already
moving off it.

**Evidence.** Scripts lose each region at each of five moments on the way up and three on the way down. 400 seeds with
the fault `resize` began 625 growths and 345 shrinks, and none failed. On nine processes under load, a region was killed
with 12 ranges copying, and later another with 48 ranges in their joint and last steps. No range stopped, and the audit passed.

Under cluster version 9 the old way remains, and `settings` says so. The planner's pause before it grows the system range
again is needed mostly for that, and can be looked at when version 9 goes.
