# The Python client refused a cluster whose authority is an intermediate

Status: fixed.

**Found by** an independent, model-run test of the fixes to the clients.

**How it showed.** `ca.crt` held only an intermediate. Nodes and the command connected, but Python did not.

**Cause.** To check the server's role, the client had begun to do its own TLS in place of gRPC's. Python's `ssl` by default wants a chain that ends in a self-signed certificate.

**Fix.** The client lets a chain end at any certificate in `ca.crt`. That costs nothing.

**Test.** The script of this name, in `testing/reproductions/clients`.

**Later.** [The proxy is gone](the-python-client-takes-a-feeds-certificate-for-a-node.md), and gRPC does its own TLS again.
