# A burst of appends over 32 ranges locks its keys for a minute

Status: fixed.

**Found by** an independent, model-run test of the fixes to memory.

**How it showed.** The burst that `55714b10` mended for four ranges is spread over 32. About 1,200 of 1,500 appends end
as unknown, and all 64 keys are unreadable a minute later.

**Cause.** The bounds in `flow/admission/appends.rs` held for each range, and there was none for the node.

**Fix.** The account is the node's. A range may owe 64 MiB as before, and all together 192 MiB, in which the range that
asks counts twice. So a few flooded ranges leave room for the others. The node votes for appends to 64 values without
knowing their sizes, where each range did so for 64 attempts. In one run of the script, 41 appends were answered, 1,459
refused and none left unknown, and every key could be read a second later.

A replica that was behind also put off its votes until it had rows that it never loaded. It now votes at once.

**A fix that failed.** With 64 MiB for the whole node, a test failed in which two ranges take 125 MB at once.

**Cost.** More of a wide burst is refused. A turn that is divided among lanes leaves the votes on large appends to the
next one.

**Test.** The script of this name, and `a_burst_of_appends_over_many_ranges_has_one_bound` in `schedules/appends.rs`,
with the mutant `appends-node`.
