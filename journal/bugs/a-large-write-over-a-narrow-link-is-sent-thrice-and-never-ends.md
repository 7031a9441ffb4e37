# A large write over a narrow link was sent thrice, and never ended

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A transaction of 2 MB on an uplink of 4 Mbit/s always ended as unknown, and was never written.

**Cause.** The node looked silent while the request was leaving, so three copies shared the link.

**Fix.** [One rule for large messages](a-scan-over-a-narrow-link-is-fetched-thrice-and-never-ends.md) now holds in all four clients. Counting the bytes that leave would not do, since the system's buffers take megabytes at once. So a request gets a second for each 256 KB, and a large write to a frozen node fails over that much later.

**Test.** `conformance/test_narrow_links.py`, for every client, and the script of this name in `testing/reproductions/clients`.
