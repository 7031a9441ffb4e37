# A resumed range left accounts in other ranges stuck for ever

Status: fixed.

**How it showed.** A range lost transfers to an old disk, halted, and was resumed. Another range had committed those transfers, and waited for ever for the first one's parts. Their keys took no read or write, the range could not be
moved, and no alarm or command helped. `testing/reproductions/old-disks/a-resumed-range-leaves-other-ranges-stuck-for-ever.py` plays it. Since the anchor it needs `TRUST=1`, an operator's wrong word, to lose anything.

**Cause.** R12 says that a range forgets an attempt only when a quorum of each other range has applied it. Nothing handled a range that had broken that rule.

**Fix.** A committed attempt is an *orphan* if it has waited four seconds for a part from a generation that has forgotten it or is retired. It then asks every range on its route for the ruling, and is reported in `status`, `explain` and an alert.
`tessera range resume` ends orphans as if a premise had failed, with no writes and no outcome, and lists them with their keys. A replica that got the part in time has applied the attempt, so the command ends one only when a quorum
has called it an orphan for five seconds, every voter of its ranges answers, and none that has it disagrees. Otherwise it lists the attempt with the nodes that it needs.

**Tests.** `orphans.rs` in the schedules, with the three `orphan` mutants.

**What failed.** A first form ended an attempt as soon as all replicas that listed it called it an orphan. That could drop a write from a range which had lost nothing, in two ways.

- A replica that returns from an absence can hear that the other range has forgotten an attempt before it hears that its own peers have applied it. They no longer list the attempt, so nobody disagreed, and the resume of
  any range would have ended it on that replica alone. By R12 a quorum has applied such an attempt, so no quorum can call it an orphan. `a_replica_that_returns_late_takes_a_sound_attempt_for_an_orphan_until_it_has_asked` shows the state.
- A true orphan is reported at once, but asks the other ranges for the ruling only at its next turn, up to four seconds later. It could be ended in one sound range after another had applied it.

The unit tests in `crates/tessera/src/orphans.rs` guard both rules.

**What was rejected.** The replicas could end orphans by themselves, but a client may have been told that one committed, and nobody would get the list.

**Cost.** `range resume` takes five seconds to end an orphan, and can take 25 more while any attempt in the cluster is stuck.
