# Python ran out of open files under TLS

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Under the usual limit of 1,024 files, a process had none left after about 250 connections.

**Cause.** The proxy that checked a server's role took three more files for each connection.

**Fix.** [The proxy is gone](the-python-client-takes-a-feeds-certificate-for-a-node.md), and gRPC does its own TLS again.

**Test.** `test_a_connection_takes_one_file_and_no_thread_of_python` in `conformance/test_python_tls.py` shows that no proxy is in the way. The story itself is the script of this name in `testing/reproductions/clients`.
