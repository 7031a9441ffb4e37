# After an outage, a voucher was spent after its refund

Status: fixed.

**Found by** an independent, model-run test of recovery, restores and upgrades.

**How it showed.** The cluster was off for 20 s, with a retention of a minute. Afterwards, with no fault under way, 9 to 13 of about 50 vouchers were found gone by a refund, and then spent by a purchase with a greater version.

**Cause.** While the horizon lagged, an attempt's age was the limit in its coordinator's map. A voter checked that only when it voted. A far range that had not heard of the next step then voted the purchase past the refund.

**Fix.** Voters keep ages in the order of timestamps (L3). A second hole of the kind needed only a fast clock, and L7 closes it. [The decision](../decisions/one-age-for-each-timestamp.md) has the options, the wrong guesses and the cost.

**Tests.** The scripts in `lifetimes/order.rs`, with the mutants `L3-no-wait`, `L3-not-above`, `L3-boundless-vote` and `L7-gone-first`, and the seeds with lifetimes.
