# The Rust client never left a node whose answer trickled

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** One node's link carried 60 KB/s. A read of 1 MB failed, and the payments behind it ended as unknown, although two nodes were healthy.

**Cause.** The first fix for narrow links took any arriving bytes for health, and forbade every hedge on that link for as long as they came.

**Fix.** [One rule for large messages](a-scan-over-a-narrow-link-is-fetched-thrice-and-never-ends.md) now holds in all four clients. Payments leave such a node at once. The read takes half its timeout, where 0.8.0 left at once.

**Test.** `conformance/test_narrow_links.py`, for every client, and the script of this name in `testing/reproductions/clients`.
