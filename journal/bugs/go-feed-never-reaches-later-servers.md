# A Go feed never reached the servers after a few frozen ones

Status: fixed.

**Found by** an independent, model-run check of every promise.

**How it showed.** Three of four feed servers froze. A Go consumer that looped again after each error never got a batch.

**Cause.** Each loop began with the first server, and its timeout ended it before the last one's turn. The other clients keep their place.

**Fix.** The feed keeps its place in the list from one loop to the next, beside its cursor. That costs nothing.

**Tests.** `test_further_loops_reach_the_servers_that_come_later` in `testing/acceptance/conformance/test_feed.py`, in every client, and [the script](../../testing/reproductions/clients/a-go-feed-never-reaches-later-servers.py).
