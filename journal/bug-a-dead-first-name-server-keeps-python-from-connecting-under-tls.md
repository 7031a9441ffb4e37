# A dead first name server keeps the Python client from connecting under TLS

**Found by** an independent, model-run test of the fixes to the clients.

**How it showed.** The first of two name servers is dead. A Python client with TLS can then open no connection by name.

**Cause.** `_tunnel.py` looks the name up within each of gRPC's attempts to connect. The lookup takes 5 s, an attempt has 2 s, and no answer is kept. That is new with the tunnel, which checks the server's role.

**Fix.** **This is still open,** and no fix was built.

**Test.** The script of this name, which is expected to fail.
