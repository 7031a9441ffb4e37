# A range forgets a payment on a wrong replica's word

Status: fixed.

**Found by** an independent, model-run review of the design, and shown on real processes by a test of the witnesses.

**How it showed.** One replica of the payee's range could not add to its wrong row, and ruled that the credit had failed. A second was late.
Once the third was away, the late one believed that ruling, and a confirmed payment was lost. The same made money with a wrong decline.

**Cause.** The payer's range forgot the attempt when any two replicas had applied it, whatever their rulings. The late replica could
then get no part, and had to go by one fellow.

**Fix.** A replica of another range counts as having applied a write only if it has applied this replica's ruling (R12). A ruling that two
witnesses have found counts too, so that two ranges which have ruled differently still finish. The words are kept until the own ruling is
certain, so a hub's delegate takes over nothing that was counted blindly. It needs no new form, and holds once the other range's nodes have it.

**What it replaced.** [An earlier cure](a-replica-believes-a-fellow-against-its-own-part.md#bars-and-failed-operations) sent a hash of the rows with each ruling. It held
only from version 11 on, failed beside a second-hand fellow, and [could stop a range for good](a-wrong-row-and-a-lost-disk-stop-a-range.md). It is deleted.
A replica still reviews a lone ruling once it has its own part, because a node of release 0.10.0 forgets as early as before.

**Not taken.** Counting any quorum with one ruling would need no own ruling at all. But a replica that has copied the wrong one would make that quorum.
Striking an applier afterwards, as the first patch did, left the gap with delegates.

**Cost.** With one wrong and one absent replica, the other ranges remember the attempt until the dispute is settled. Each range of an attempt keeps up to three words
more. That was not measured at the peak.

**Tests.** `two_parts/forgotten.rs`, now at version 10, the unit test in `appliers.rs`, and the mutant `R12-any-ruling`.
