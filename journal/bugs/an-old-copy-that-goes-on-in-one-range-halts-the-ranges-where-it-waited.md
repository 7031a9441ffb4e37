# An old copy that went on in one range halted the ranges where it waited

Status: fixed.

**Found by** an independent, model-run test of the fix for starts that never voted. `9552655c` has it too.

**How it showed.** Among five nodes, one was started on an old copy of its folder, and then on the right one. The system range halted with a false alarm, and the right disk was set aside. No write was lost.

**Cause.** A start is idle or not as a whole. Once one of its ranges went on, it counted as having voted in all.

**Fix.** Below, B is the start on the copy, and X the right disk. From cluster version 9 on, B is *waiting* while some replica has yet to go on, and none has gone on without its witnesses or as a learner. Its packets say since when, and peers journal that as they do [idleness](a-start-that-never-voted-halts-ranges.md).

If X has that point, it is still set aside, but first gives its peers a second to speak. It spares a range if all of these hold:

1. No peer has shown a start that is no longer waiting.
2. Each of the range's quorums with X in it has a peer that has shown the waiting start, or has vouched for X. So no quorum can have gone on with B unseen.
3. The holders that have not shown B make a quorum. Otherwise one of X's partners has forgotten X, and so has an old disk too.

**Why that is sound.** Where B has heard its witnesses, every quorum has a member that has met B. That member would have exposed B if X had gone on earlier, and would not have vouched for X afterwards. In the other ranges B has cast no vote. So setting X aside is the loss of one disk.

**What was weighed and dropped.** Naming each range in which B has gone on would put hundreds of spans on every packet. Letting X keep its place would drop promises that B has made.

**Cost.** Packets to and from a waiting start carry about 15 bytes more. An exposed node may run for one more second. The right disk is still refilled. Until an upgrade is finalized, such ranges halt as before. They also do if the only peer that could have gone on with B is absent, since nobody else can tell.

**Tests.** The script of this name. In `idle_starts.rs`, `an_old_copy_that_goes_on_in_one_range_halts_no_other` and `an_old_copy_that_was_trusted_after_it_was_last_seen_waiting_halts_its_range`, with the mutants whose names begin with `R14-waiting`.
