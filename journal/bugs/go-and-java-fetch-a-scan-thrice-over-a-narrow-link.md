# Go and Java fetched a scan thrice over a narrow link

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A scan of 4 MB at 8 Mbit/s never ended. The journal had said that these two clients were sound.

**Cause.** They counted arriving bytes only to keep the connection, and still sent the call to both other replicas.

**Fix.** [One rule for large messages](a-scan-over-a-narrow-link-is-fetched-thrice-and-never-ends.md) now holds in all four clients.

**Test.** `conformance/test_narrow_links.py`, for every client, and the script of this name in `testing/reproductions/clients`.
