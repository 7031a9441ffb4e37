# A Python scan under TLS never ended beside busy threads

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** With twelve threads that compute, a scan of 4 MB on loopback ended in `NotApplied`. The client of 0.8.0 took about a second.

**Cause.** The proxy that checked a server's role passed each TLS record on in Python, and had to win the interpreter's lock back three times for each.

**Fix.** [The proxy is gone](the-python-client-takes-a-feeds-certificate-for-a-node.md), and gRPC does its own TLS again.

**Test.** `test_a_connection_takes_one_file_and_no_thread_of_python` in `conformance/test_python_tls.py` shows that no proxy is in the way. The story itself is the script of this name in `testing/reproductions/clients`.
