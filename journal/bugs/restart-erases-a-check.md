# A restart erased the check of a wrong effect

Status: fixed.

**How it showed.** Seed 1748, on a build with forecasts, ended in "a wrong row stays". One of five replicas had a wrong row, failed an add that the others committed, and lost power 75 ms later.
No dispute ever opened. Later writes covered the planted row, and the wrong outcome stayed, where a resend could have met it.

**The wrong guess.** We took it for a gap around a replica that is away while the others compare, or around the split that had just begun. But the replica was back within 20 ms, got all four lists, and compared them.

**Cause.** An effect is journaled in short only if its vote lies behind the last checkpoint. Otherwise it is journaled in full, by the very fact that a *learned* effect takes.
A replay cannot tell the two apart, and a learned effect rightly has a check that says nothing. In the seed a checkpoint fell between the vote and the effect. The same happened to any attempt that a replica had evaluated without voting for it.

| option | verdict |
|---|---|
| Hash every effect that is replayed in full | A straggler would then second its source. |
| Journal the vote again, and then the short effect | It writes the body twice, and there may be no vote. |
| A new fact in place of the full effect | It takes two, since a record that is journaled again must not repeat its writes. |
| **A fact `Checked` behind the full effect, in the same batch** | Chosen. It has the id and the three hashes, and the usual attempt never writes it. |

After the restart the record still counts as learned for W2, so the replica abstains, as before.

**A second gap** lay where we had first looked. The checks that replicas keep for a straggler were dropped when their range began to merge. A straggler that returned before that had ended replayed blocks, and kept its wrong effect.
The successors now inherit those checks. One that returns later has missed a generation, and takes a copy. We expected the same of a split, but its mutant survived: a split makes its new replicas only as it ends.

**Tests.** `checks::a_check_outlasts_restarts…` and `checks::a_replica_that_was_away_keeps_no_wrong_effect…`, with the mutants of `lost-checks.toml`.

**What is left.** The checks for a straggler are in memory only, and are at most 2,048. If all its fellows restart while it is away, only the weekly comparison finds what it has applied wrongly.
