# A change of the map is lost beside a stopped zone

Status: replaced by [the note of its fix](a-change-of-the-map-is-lost-beside-a-stopped-zone.md).

**This bug is open, and has no test yet.** It was found by an independent, model-run test of the fixes for TLS.

**How it showed.** Nine nodes had links of 30 ms, and one zone was stopped. The first `cert revoke` through one node ended as unknown after 15 s, in three runs of three. A second try worked.

**Cause, by reading.** `Member::propose` probably refers the change to a stopped node, and `Amender::refer` sends it only once.

**Fix.** None was tried.
