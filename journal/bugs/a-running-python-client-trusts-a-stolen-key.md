# A running Python client trusted a stolen key after the authority was replaced

Status: fixed.

**Found by** an independent, model-run test of Python's TLS. The client of `9552655c` has it too.

**How it showed.** The authority was replaced while some clients were idle. A stand-in with a node's old key then confirmed 2 to 7 of 24 payments, which the cluster never saw.

**Cause.** gRPC reconnects by itself, with the certificates that it was once told to trust. The client reads its folder again only after trouble with a node.

**Fix.** The client also reads its folder before a call, at most once a second for each node. The Go, Java and Rust clients were not tried.

**Cost.** Three small reads a second for each node that gets calls.

**Test.** `a-running-python-client-trusts-a-stolen-key-after-the-authority-is-replaced.py`.
