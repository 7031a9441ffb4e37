# Keeping the right replica leaves two ranges stuck

Status: fixed.

**This bug is fixed,** by [a rule](../decisions/going-by-the-winner-of-a-dispute.md) that has replaced the fix below. It needs a wrong row, and costs availability only. [An earlier fix](another-range-goes-by-an-outvoted-replica.md) brought it, and stays, because the bug before it made money.

**Found by** an independent, model-run test of that fix.

**How it shows.** A range has halted with three payments in flight, two of them to another range. The operator keeps the right replica. The payer's range stays down and the payee's key stays in doubt, even after all nodes restart.
It showed in five runs of five where the wrong replica and its copy were both outvoted. It showed in two of two where one replica was dead, another had been outvoted long before, and the wrong node restarted during the halt. The build before the fix passed both twice.

**Cause, by reading.** A replica that knows a fellow to be outvoted does not abstain, lest another range believe that fellow's word. Two outvoted replicas each know that of the other, and a restart renews it from any saved dispute.
So the payee's range has one word and waits. The kept replica then cannot apply a later payment that the others have applied, and gives them no copy.

**Fix for two outvoted replicas.** The other range notes who has taken its word back. Once those are a quorum and every holder but one, no outvoted word is left, so it believes that one. Like an abstention, the note lasts only until it asks again. No form has changed.

**Cost.** The kept replica is believed alone, as the operator has asked. If a wrong replica is absent, or a learner has not been outvoted, the ranges still wait, [even after it returns](a-wrong-replica-that-is-away-leaves-two-ranges-stuck.md).

**What stays open.** After the restart, the payee's range sees one word taken back, one voter absent and one word that stands. That looks just like the case that made money. A replica would have to journal how far each dispute taints, which is a new stored form, and was not built. Starting the third replica on its disk frees both ranges. An empty disk does not, and `node disown` is refused.

**Tests.** The script of this name and `the_replica_that_is_kept_is_believed_once_both_others_have_taken_their_words_back` fail without the fix. `one_of_two_wrong_replicas_takes_back_only_its_own_word` was meant to show that one such word is not enough. By a second reading it does not, since the right part has arrived before its cut, so no test guards that condition. The script `…-after-a-restart.py` is expected to fail.
