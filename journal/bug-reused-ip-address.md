# A reused IP address cut nodes off for ever

**How it showed.** Two nodes that advertise host names restarted on each other's IP addresses, and the name service was five seconds late. Long after the names were right,
nothing committed. Certificates for one host each prevented it, and those that share a wildcard did not.

**Cause.** The wrong node ignored the letters, but sent receipts for them. So the connection never ended, and the name was never looked up again.

**Fix.** A node closes a connection that has for five seconds brought only letters which it does not know to be its own, and the sender dials again. That covers letters for another member or another cluster,
and all letters to a node that has no map. Letters for a member whose address the node has taken count as its own, since both share a connection. Nothing is dropped that was delivered before, and the bytes on the wire are the same.

**Tests.** `a_connection_that_has_reached_the_wrong_node_is_closed` in `node/src/peers/tests.rs`, and
`testing/reproductions/stalls/a-reused-ip-address-cuts-nodes-off-for-ever.py`, with and without `TLS=1`.

**Cost.** A look at the map for each read from a peer. While a name leads astray, or a node has no map, each peer that writes there dials anew every five seconds, and both ends log it.
