# A put whose expiry had passed did not delete its key

Status: fixed.

**Found by** an independent, model-run test of the store.

**How it showed.** A put with an expiry of ten seconds ago was read back for up to 337 s.

**Cause.** The given time was rounded up to a tick before it was compared with the attempt's age.

**Fix.** From cluster version 11 on, it is first compared unrounded. That changes what an attempt means, so replicas of version 10 cannot do it. A coordinator cannot turn the put into a delete either, since a resend would then be another transaction under the same id. It costs nothing.

**Test.** `a_put_whose_expiry_has_passed_deletes_its_key`, with the mutant `L1-rounded-lapse`.
