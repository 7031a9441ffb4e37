# A worker that was forked during an outage never got a client

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A parent with no call open forked while the nodes were silent. The child's `Client` was `Rejected` for all its life.

**Cause.** A fork waits a second for gRPC's open calls. The client's own question for the map stayed open for ten, and the application could not see it.

**Fix.** After half that second, the fork cancels the calls that the application cannot wait for: refreshes of the map, probes and batches. A call in a cancelled batch is sent again under its id.

**Test.** `test_a_client_that_is_made_after_a_fork` in `test_forks.py`, with a refresh in the background, and the script of this name in `testing/reproductions/clients`.
