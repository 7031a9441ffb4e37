# A bare majority with one broken link stopped the map

Status: fixed.

**How it showed.** Two of the system range's five replicas were dead, and two of the other three could not reach each other. The third heard a majority, and so did every other node, yet after a few seconds every change of the map
ended as unknown, and no move or repair went on. A data range with five replicas refused everything in the same way. Three replicas cannot get into this state.

**Cause.** The two that heard no majority said that they were [stranded](stranded-ranges.md), so no coordinator counted on their votes. Without that rule they would still have stopped the range:
they could certify nothing, so they executed nothing, their queues grew old, and no quorum ever reached a floor.

**Fix.** A stranded replica is *carried* if its only trouble is that it hears no quorum, and it follows the stream of a voter that is not stranded (`replica/stranded.rs`). Its letters say so, and its vote counts. It does not judge attempts by its own queues,
and an operator's change that it is given goes to its carrier. It still counts as stranded where a planner is chosen or a newcomer is judged.

A replica that hears no quorum of some open generation asks for a block whenever a peer reports higher floors. Once it has reached all that a peer has, it forgets what that peer has forgotten, which is
[the rule for a block's basis](survivors-forgot-apart.md). So floors rise, memory stays bounded, and moves settle.

**A fix that failed.** At first only a carried replica caught up in that way. A move of the range itself then stuck at its last step, where a replica hears a quorum of the new set and none of the old.

**Tests.** The last three scripts in `testing/sim/tests/schedules/half_connected.rs` change the map, move the system range itself, and run transfers. The mutants are `bug-never-carried` and `bug-carried-forgets-nothing`.

**Cost.** Each entry of a letter's list of stranded ranges has one more byte. In such a state only the carrier executes at once, so a client whose node cannot reach it is told "unknown". For the two seconds in which a replica
has yet to find that it is cut off, a busy key is refused as overloaded. A coordinator must still reach a majority itself.

**A second reader** found no fault. In 100 random runs, the three survivors of five replicas each lost different rows again and again under load, while the broken link moved among them. Every run came back with the right rows, after 138 patches in all.
