# Clients refused certificates with a byte-order mark

Status: fixed.

**Found by** an independent, model-run test of the fixes for TLS.

**How it showed.** Go and Java refused such a `ca.crt`, and Go and Python failed with such a `tls.crt`, although nodes accepted both. A running Go or Java client took such a `ca.crt` for half written, and so kept its old authority.

**Cause.** The clients handed the bytes to their TLS libraries as they were. Nodes, commands and the Rust client dropped only a mark at the very start of a certificate file. So they refused such a key, and silently skipped the second authority of a bundle that was joined from two such files. `tessera txn` took a mark on its input for part of the first step.

**Fix.** Each language reads these files through one function, which drops every mark. `tessera txn` drops one at the start of any line. The settings file and `tessera import` already accepted marks.

**Cost.** None. Files in UTF-16 are still not PEM, and are refused like any other unusable file.

**Test.** `testing/acceptance/conformance/test_byte_order_marks.py`, in every client. Its files also have Windows line ends.
