# While the horizon lagged, a recovery's report overlooked a row that was still there

Status: fixed in part.

**Found by** an independent, model-run test of lifetimes. [An earlier fix](bug-a-recovery-found-rows-that-had-gone.md) had caused it.

**How it showed.** After an outage, ten torn transactions had each read 900. The report gave them no former value, so the books seemed off by 0 and not by 9,000.

**Cause.** The report asked the present map for the age of an old timestamp. That kept 16 earlier limits, and before version 11 it keeps none.

**Fix.** The map keeps 256. Before version 11, the report takes the horizon to have gained all that it could since the transaction, by the command's clock, and counts a row as gone only if it had gone even so. Using the present lag was rejected, since it overlooks rows once the lag is over.

**What is left.** Version 10 records nowhere how far the horizon lagged, and its forms may not change. So a late report can give a former value for a row that had just gone, as release 0.10.0 did for all such rows. By default that begins 40 minutes after the transaction, and the doubt grows by an eighth of the further delay. A row can still be overlooked if the horizon then made up for a long standstill in one step, as after the system range was away. From version 11 on, see [the forgotten limits](bug-limits-are-forgotten-after-a-retention.md).

**Tests.** In `lifetimes/recoveries.rs`, `a_torn_write_to_a_row_that_outlasted_its_expiry_has_its_former_value` and `nor_has_it_before_version_11`. `nor_has_it_before_version_11_if_the_recovery_is_late` is expected to fail.
