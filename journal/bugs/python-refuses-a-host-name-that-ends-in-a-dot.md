# The Python client refused a host name that ends in a dot

Status: fixed.

**Found by** an independent, model-run test of the fixes to the clients.

**How it showed.** Under TLS the command reached `db1.internal.`, but Python did not.

**Cause.** To check the server's role, the client had begun to do its own TLS in place of gRPC's. Python's `ssl` compares the name with the certificate's as it is, with the dot.

**Fix.** The dot is kept for the lookup, and left out of the comparison. That costs nothing.

**Test.** The script of this name, in `testing/reproductions/clients`.

**Later.** [The proxy is gone](the-python-client-takes-a-feeds-certificate-for-a-node.md), and gRPC does its own TLS again.
