# Python's pings broke a patient scan over a narrow link

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Even with `slow=45` and `timeout=45`, a scan of 3 MB at 1 Mbit/s never ended.

**Cause.** gRPC sends pings to size its window. A ping had five seconds, and its answer waited behind the rows.

**Fix.** Those pings are off, and the window is a fixed 4 MiB. The pings that find a dead node are sent only when no bytes arrive.

**Test.** `test_python_waits_for_an_answer_that_outlasts_its_pings` in `conformance/test_narrow_links.py`, and the script of this name in `testing/reproductions/clients`.
