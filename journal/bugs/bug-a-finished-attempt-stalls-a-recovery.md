# A recovery never ended if only one living replica had finished an attempt

Status: fixed.

**Found by** seed 2112197 of the simulator's suite `lost-ranges`, one of two failures in 300 new seeds.

**How it showed.** The recovery waited for ever for the archive of a healthy range, where an attempt waited for the lost range's parts.

**Cause.** Two of the healthy range's replicas had applied and finished the attempt, and one of them was then destroyed. The third lacked
even its body at the hearing. Replicas named only unfinished shares, so the plan had no settlement, and one applier's word is not enough.

**Fix.** A healthy range's replica names every stricken share that it has not forgotten. Seed 2112284, which had stalled on a gap beside a
waiting attempt, passes too, but was not traced to the end. 400 seeds then passed.

**Cost.** Each page of a hearing looks through all of a healthy replica's records.

**Tests.** `a_recovery_settles_what_only_one_living_replica_has_finished`, which is that seed, and the mutant `D3-finished-unnamed`.
