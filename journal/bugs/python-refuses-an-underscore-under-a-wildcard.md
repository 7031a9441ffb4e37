# Python refused a name with an underscore under a wildcard certificate

Status: fixed.

**Found by** an independent, model-run test of the fixes to the clients, as a lead.

**How it showed.** A node `db_1.example.test` with a certificate for `*.example.test` was refused, although 0.8.0, Go and Rust took it.

**Cause.** The proxy that checked a server's role left the host to OpenSSL, whose wildcards stand only for letters, digits and hyphens.

**Fix.** [The proxy is gone](the-python-client-takes-a-feeds-certificate-for-a-node.md), and gRPC does its own TLS again.

**Test.** `test_a_server_must_have_the_name_that_was_dialled` in `conformance/test_roles.py`, for every client.
