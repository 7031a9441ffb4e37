# A dead first name server keeps the Python client from connecting under TLS

Status: fixed.

**Found by** an independent, model-run test of the fixes to the clients.

**How it showed.** The first of two name servers is dead. A Python client with TLS can then open no connection by name.

**Cause.** `_tunnel.py` looks the name up within each of gRPC's attempts to connect. The lookup takes 5 s, an attempt has 2 s, and no answer is kept. That is new with the tunnel, which checks the server's role.

**Fix.** A slow lookup's answer also serves the next attempt, as [it does in a node](dead-first-name-server.md).

**Cost.** After a slow lookup, one attempt to connect may go to an old address.

**Test.** `test_a_slow_lookup_serves_the_next_connection`, and the script of this name.

**Later.** [The proxy is gone](the-python-client-takes-a-feeds-certificate-for-a-node.md), and gRPC does its own TLS again.
