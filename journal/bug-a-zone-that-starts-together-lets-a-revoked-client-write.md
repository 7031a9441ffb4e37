# A zone that starts together lets a revoked client write

**This bug is open, and has no test yet.** It was found by an independent, model-run test of the recent fixes.

**How it showed.** One zone of nine nodes was stopped, a client was revoked, and the zone's nodes were started at once. The client wrote rows in two runs of four.

**Cause, by reading.** A starting node trusts its list of revoked names once it takes requests. One peer with the same old map is enough for that.

**Fix.** A draft had a starting node wait until it had heard a majority of the system range, and passed the story four times. It was left out, since it was not shown that a node still serves without that range.
