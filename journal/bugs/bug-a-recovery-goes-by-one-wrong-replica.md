# A recovery goes by the one wrong replica of a healthy range

Status: fixed.

An independent, model-run test of wrong replicas found it on real processes. A replica with too high a balance let an overdraft
pass a payment in doubt, while its two peers waited. The payee's range was then lost. The plan took that replica's ruling, and the
draft credited the payee.

**Cause.** The plan took the first ruling or part that any replica had.

**Fix.** Two replicas of each healthy range must bear a ruling out, unless a replica of another range has applied it, which needed
those two. Often the second cannot evaluate the share before the plan has ended an earlier one. The ruling is then conditional: that
range's replicas apply it only if their own parts allow it, and the draft goes by what the archive then has. From version 11 on,
other healthy ranges of the attempt wait for that range's word. Survivors of a lost range that contradict each other give no ruling.

**Options that were only reasoned about.** To drop all that one replica has applied would make sound replicas that are merely ahead
differ from their peers. A second hearing needs a new stage of the map, and so would not work before `finalize`.

**What is left.** A lone survivor of a lost range is believed, since there is no second. At version 10, a second healthy range of the
same attempt takes a conditional ruling as it is, and the transaction is then listed as torn if the first refutes it.

**Tests.** The first two schedules in `lost_ranges/witnesses.rs`, with the mutants `D3-one-word` and `D3-unrefuted`.
