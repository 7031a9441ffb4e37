# A Python feed died if it reconnected during a renewal

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A raw `ssl.SSLError` ended the loop over a feed that dialled between the copying of `tls.key` and that of `tls.crt`. A call that needed a new node failed at such a moment too.

**Cause.** Each connection loaded the folder anew, and had nothing to fall back on.

**Fix.** A client or feed keeps the last files that fitted together. A folder that never did gives `NotApplied` at once. That costs nothing.

**Test.** `test_a_renewal_that_is_half_done_keeps_nobody_from_connecting` in `conformance/test_python_tls.py`, and the script of this name in `testing/reproductions/clients`.
