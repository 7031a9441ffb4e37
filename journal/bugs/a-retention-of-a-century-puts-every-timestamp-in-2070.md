# A retention of a century put every timestamp in 2070

Status: fixed.

**Who found it.** An independent, model-run test of clocks, slow links and many ranges, with `a-retention-of-a-century-puts-every-timestamp-in-2070.py`.

**How it showed.** After `tessera init --retention 100years`, every `before_unix_ms` failed.

**Cause.** The first horizon is the time less the retention, which stops at 1970. Nodes added the whole retention to that, and took the sum for a time that had passed.

**Fix.** A horizon of zero vouches for no time (`crates/map/src/horizon.rs`).

**Fixes that were rejected.** Refusing such a retention would deny a reasonable wish, to keep outcomes for good.

**Cost.** None. A cluster that has already written such timestamps keeps them, since versions never go back.

**Tests.** `a_retention_that_reaches_back_before_1970_moves_no_timestamp` in `schedules/deadlines.rs`.
