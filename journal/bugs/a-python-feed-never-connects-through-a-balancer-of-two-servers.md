# A Python feed never connected through a balancer of two servers

Status: fixed.

**Found by** an independent, model-run test of Python's pinned certificates, before those were released.

**How it showed.** Two healthy feed servers stood behind a balancer that took them in turn. The consumer always ended with `CERTIFICATE_VERIFY_FAILED`.

**Cause.** The client's own handshake and gRPC's connection alternated. So the first always met one server, and the second always the other.

**Fix.** From its second try on, the client makes at least two handshakes in a row.

**Cost.** One more handshake at each reconnection.

**Test.** The script of this name.
