# Clients refuse certificates with a byte-order mark

**This bug is open, and has no test yet.** It was found by an independent, model-run test of the fixes for TLS.

**How it showed.** Go and Java refused such a `ca.crt`, and Go and Python failed with such a `tls.crt`. Nodes accept both.

**Cause, by reading.** These clients hand the bytes to their TLS libraries as they are. A running client takes a file that it cannot parse for half written, and keeps its old authority.

**Fix.** One was begun, and not finished.
