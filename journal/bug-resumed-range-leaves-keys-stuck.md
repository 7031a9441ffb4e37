# A resumed range left accounts in other ranges stuck for ever

**How it showed.** A range lost transfers to an old disk, halted, and was resumed. Another range had committed those transfers, and waited for ever for the first one's parts. Their keys took no read or write, the range could not be
moved, and no alarm or command helped. `testing/reproductions/old-disks/a-resumed-range-leaves-other-ranges-stuck-for-ever.py` plays it. Since the anchor it needs `TRUST=1`, an operator's wrong word, to lose anything.

**Cause.** R12 says that a range forgets an attempt only when a quorum of each other range has applied it. Nothing handled a range that had broken that rule.

**Fix.** A committed attempt is an *orphan* if it has waited four seconds for a part from a generation that has forgotten it or is retired. It then asks every range on its route for the ruling, and is reported in `status`, `explain` and an alert.
`tessera range resume` ends orphans as if a premise had failed, with no writes and no outcome, and lists them with their keys. A replica that got the part in time has applied the attempt, so the command ends one only while every voter of its
ranges answers, and each that has it calls it an orphan. Otherwise it lists the attempt with the nodes that it needs.

**Tests.** `orphans.rs` in the schedules, with the three `orphan` mutants.

**What was rejected.** The replicas could end orphans by themselves, but a client may have been told that one committed, and nobody would get the list.

**Cost.** `range resume` can take twenty seconds more, while any attempt in the cluster is stuck.
