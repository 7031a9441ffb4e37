# An open connection went on believing a dropped authority

Status: fixed.

**Found by** an independent, model-run test of the recent fixes, which tried in the other clients what had been mended in Python's.

**How it showed.** A stand-in with a node's stolen key answered COMMITTED to everything. Running Go and Java clients connected to it, and the authority was then replaced as the manual says. They went on believing it: of 48 payments that each had confirmed afterwards, the cluster had 21. The feeds of Go, Java and Python likewise went on following a server with the old key. The Rust client was right in both.

**Cause.** They read their folder only when they dialled. A real node cuts such a connection itself, so the tests of the replacement never needed the client to. A thief does not.

**Fix.** No open connection outlives the trust in its server by more than a second.

- Go looks at `ca.crt` again before it passes on what it has read, at most once a second, and verifies the server's chain if the file has changed.
- Java does the same every second, beside the connection, since gRPC offers no hook between TLS and HTTP/2.
- Python's gRPC does not show the server's chain. Its feed looks at the folder before each batch, and dials again if the files have changed, as its calls already did.

A file that cannot be read ends nothing, because it may be half written.

**Cost.** Go and Java read one small file a second for each connection. Python's feed reads three for each batch, and reconnects at each renewal.

**Tests.** `testing/acceptance/conformance/test_replaced_authority.py` tries every client and every feed. The scripts are for [the clients](../../testing/reproductions/intruders/an-open-connection-believes-a-dropped-authority.py) and [the feeds](../../testing/reproductions/intruders/an-open-feed-believes-a-dropped-authority.py).
