# A repeated `tessera node trust` takes back an old disk

This bug is open.

**How it showed.** On commit `c483f53`, `tessera-sim trace 400000989 --without late-fences` ended in "needless halt: m1 halts a range, though no old disk has missed a witness".
The seed plays differently on later commits and passes there, but the bug remains.

1. The disk of n1 was set back. A peer exposed it, it was set aside, and the machine joined again as n5, its heir.
2. During the refill the heir lost power while n2 and n3 were down. Its replicas waited for witnesses, of which n1 was one.
3. The simulator's operator gave `TrustDisk` to end that wait. It gives the ruling once for each range that waits, so the node got it more than once. The trace does not show rulings, but it shows a wait end and the node exit with `Reinstate` at the same instant.
4. The first ruling ended the wait. The next exchanged the disks, and n1 voted from a disk that was known to be old, without n2.
5. n2 returned and showed what the disk lacks, and two ranges halted.

**Cause.** One ruling has two meanings. `Member::overrule` takes `TrustDisk` for "take back the disk that was set aside" if a range needs that disk and no replica is in doubt, and otherwise for "trust the disk that runs".
So the command is not idempotent: it removes the very doubt that gave it its harmless meaning. An operator who repeats it, after a timeout or because a range still waits, puts an old disk in service, and that disk is
trusted without a further word. A single command can do the same if the wait ends by itself just before it arrives. The command prints the same sentence in both cases.

The halt is right, since an old disk did vote without a witness. The simulator's rule is right to complain too, since its operator never meant to take a disk back. Only its wording misleads here.
Excusing every halt after a `Reinstate` would hide the bug.

**What it can cost.** A halt was shown. Writes that only the absent replica has may be lost as with any old disk that is trusted, but that was not shown: in the one script that tried, the third replica was behind, and the read got no answer. No disk is deleted.

**Tests.** In `wrong_folders.rs` of the schedules, `trusting_an_heir_twice_leaves_its_old_disk_aside` is expected to fail. `trusting_an_heir_leaves_its_old_disk_aside` plays the same story with one ruling, and passes. It was not played on real processes.

**Proposed fix, not tried.** Give the exchange a ruling of its own, which names the member whose disk is to come back: `Overrule::Reinstate(NodeId)`, sent by `tessera node trust NAME --set-aside`.
A node obeys it only if that member's disk is the one set aside, so a repeat does not exchange the disks again. `TrustDisk` then only ends doubts. A candidate, which has no other disk to trust, can go on taking either.
The alarms, the runbook, the `homecoming` fault and the scripts that take a disk back must then use the new ruling. The cost is one more ruling in the admin API, and one more flag.

Having the simulator's operator speak once for each node would only make such seeds rarer, and would leave the command as it is. Until the fix, a new seed can fail in this way.
