# A snapshot could not be read under a quota, and `top` missed its rows

Status: fixed.

**Found by** independent, model-run tests of the clients and of an operator's steps.

**How it showed.** Under 400 rows a second, a trial balance took 50,000 rows in two seconds and then failed, as did all else that its caller
sent for a minute. With no quota, `tessera top` showed 0 rows a second for a job that read 200,000.

**Cause.** Each page after the first had about 1 MiB, and was charged afterwards. That put its caller further in debt than its timeout was
long. The page was charged to the quota, but never told to `top`.

**Fix.** Under a quota of fewer than 65,536 rows a second, a page has at most a second's worth. The node decides that, so it holds for
clients of 0.10.0 too. `top` counts each page. The script now reads its 120,000 rows in 99 s, as plain scans do.

**Cost.** A node does not read ahead for such a caller.

**Test.** `test_a_quota_makes_a_trial_balance_slow_and_top_shows_its_rows`.
