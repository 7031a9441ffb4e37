# Anyone could stop payments by asking for `/readyz`

Status: fixed.

**How it showed.** A caller without a certificate asked for `/readyz` on 1,000 connections to each node, and no payment went through while it did
(`testing/reproductions/intruders/strangers-stop-payments-by-asking-for-readyz.py`).

**Cause.** Each request had the core thread walk all its ranges for a report, and one turn ran up to 1,024 of them.

**Fix.** All who want a report wait in one line outside the core thread, and share the next one (`node/src/reports.rs`). The order stands when its caller hangs up, and the next caller collects it. After a report
comes a pause of 20 times what it took, up to 250 ms. `/livez`, `/metrics` and the admin's calls go through the same line, and every caller still gets a report that was begun after it asked.
A page that needs a certificate now keeps its turn until it is made, since hanging up got round the limit of four at a time there as well.

**Test.** `callers_who_stay_and_callers_who_hang_up_order_one_report_between_them`, in that file.

**Fixes that failed.** Keeping the last answer of `/readyz` for 50 ms did nothing against a caller who hung up before the answer came, since nothing was then kept.

**Cost.** A report that follows another closely waits for the pause.
