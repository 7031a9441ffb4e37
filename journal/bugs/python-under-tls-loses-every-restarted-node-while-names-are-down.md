# Python under TLS lost every restarted node while names were down

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** While the name servers were down, a running client never regained a connection that broke.

**Cause.** The proxy that checked a server's role looked the name up for each connection. Unlike gRPC, it kept no last answer.

**Fix.** [The proxy is gone](the-python-client-takes-a-feeds-certificate-for-a-node.md), and gRPC does its own TLS again. A node that has renewed its certificate meanwhile still needs a lookup.

**Test.** `test_a_connection_takes_one_file_and_no_thread_of_python` in `conformance/test_python_tls.py` shows that no proxy is in the way. The story itself is the script of this name in `testing/reproductions/clients`.
