# Another range went by the word of an outvoted replica

Status: fixed.

**Found by** harsh seed 9203741 of the simulator, which replays at `f719f545`.

**How it showed.** An operator kept one replica of the payer's range, which outvoted both others. The payer was debited, but the payee's range took the payment for declined. A schedule then showed the reverse with no operator: the payee was credited for an overdraft that its payer's range had declined.

**Cause.** The payee's range still held the wrong replica's ruling. A second replica abstained, or took its own word back, which counted as an abstention. The third was absent, so one witness was believed (W7). [The same fix for coordinators](an-outvoted-replicas-part-is-believed.md) had left other ranges out.

**Fix.** A replica that knows a fellow to be outvoted abstains from no earlier attempt, whoever asks. Taking a word back is no longer an abstention, so an outvoted replica sends one as well, under the same rule. No form has changed.

**Cost.** While the third replica is absent, such an attempt waits in the other range until the second has caught up. Each restart renews that for all earlier attempts, for as long as the closed dispute is saved.

**Tests.** `no_other_range_goes_by_a_replica_that_is_outvoted_meanwhile` and `a_word_that_is_taken_back_lets_nobody_go_by_another_outvoted_replica` make money without the fix. The seed draws another storm on later builds, so it could not be run with the fix.
