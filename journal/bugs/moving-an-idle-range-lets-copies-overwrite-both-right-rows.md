# Moving an idle range let copies overwrite both right rows

Status: fixed.

**Found by** a second independent, model-run test of the witnesses.

**How it showed.** A range was split, and its two right replicas moved before anybody wrote to it. Each heir later took a copy of the wrong one, and an overdraft committed.

**Cause.** A replica worked out what it had resolved from its floors. A generation without an attempt has none, so the heirs spared nothing.

**Fix.** A copy brings what its source has resolved, and the first copy of a restored cluster brings the time of its cut.

**Cost.** One small piece in each copy.

**Test.** `the_heir_of_an_idle_replica_keeps_its_rows_in_a_later_copy`, and the script of this name. The restored cluster has no test.
