# A snapshot without prefixes had its client probe a forbidden key

Status: fixed.

**Found by** an independent, model-run test of the clients.

**How it showed.** Applications that asked for nothing forbidden filled the audit log with denials of the key `\x00tessera-probe`, and the Python
client shunned healthy nodes.

**Cause.** A late call has its node probed with a read beside the call's home key. Such a snapshot had the empty key as its home.

**Fix.** The answer to `Routing` names a prefix that the caller's certificate covers, and the Python, Go and Java clients take that as the home.
Reading the certificate, as the Rust client does, would have given Python a new dependency. Letting everyone read that one key would have been a hole.

**Test.** `test_a_snapshot_without_prefixes_asks_for_nothing_that_is_denied`.
