# A straggler replayed an overdraft that only the wrong replica had applied

Status: fixed.

Version 8 narrowed this, and version 9 closes it, as the last section tells.

**How it showed.** Replica 1 has 90 in place of 10, and 3 is down. An overdraft passes a slow payment on 1, while 2 rightly waits. No checks differ yet, since 2 has none.
Both forget a later write. A block holds all that its source has applied before its last attempt, so 1's has the overdraft, and 2's does not. When 3 came back, it chose its source at random.

**Why it matters.** A replayed effect has no check, so 3 cannot outvote 2 on that attempt. But if the payee is in the same range, 1 and 3 are a quorum that has applied it.
They forget it, and 2 must replay it too. If the payee is elsewhere, 2 later differs from 1, no third check can come, and the range waits for an operator.

**Fix.** A list of checks already shows which exceptions to its floors the sender has not applied. A straggler that gets a block with such an attempt drops it, and asks that sender, once (`Detour`, in `replica/catch_up/blocks.rs`).

My first version had the source refuse its blocks. I dropped it before it ran: a sound peer may be stuck because its disk hangs, and the straggler would then wait for it, or take a whole copy.

**Cost.** No letter has changed. A straggler may ask for one more block each time that it catches up, and wait once for a source that does not answer.

**What is left.** If the sound replica is down too, or has lost its backlog in a restart, the wrong one's block is taken. A copy from the wrong replica [has always carried its rows](move-spreads-a-wrong-row.md).
Nor is a block dropped before the sound replica has reported the attempt as an exception. To close these, a straggler would have to wait for as long as an unrelated range is down.

**Tests.** `a_straggler_replays_no_overdraft_…` and `a_straggler_does_not_insist_on_the_replica_that_is_stuck`, with the mutants `W1-detour` and `W1-detour-for-ever`.
`…_if_only_the_wrong_replica_has_blocks` was an expected failure.

## In version 9

An independent, model-run test of every promise showed what was left on real processes, with `a-returning-replica-replays-an-overdraft.py`.

A block now leaves out the attempts that a fellow has reached its floors without (`found_alone`), so the straggler evaluates those on its own rows. Where the source cannot be sure that this leaves a history which some replica had,
it leaves out nothing, and the straggler is [second-hand](../decisions/witnesses.md) until those effects are forgotten. Its report then does not let the wrong replica forget without the sound one. The expected failure and the script now pass.
