# A reused IP address cut nodes off for ever

Status: fixed.

**How it showed.** Two nodes that advertise host names restarted on each other's IP addresses, and the name service was five seconds late. Long after the names were right,
nothing committed. Certificates for one host each prevented it, and those that share a wildcard did not.

**Cause.** The wrong node ignored the letters, but sent receipts for them. So the connection never ended, and the name was never looked up again.

**Fix.** A node closes a connection that has for five seconds brought only letters which it does not know to be its own, and the sender dials again. That covers letters for another member or another cluster,
and all letters to a node that has no map. Letters for a member whose address the node has taken count as its own, since both share a connection. Nothing is dropped that was delivered before, and the bytes on the wire are the same.

**Tests.** `a_connection_that_has_reached_the_wrong_node_is_closed` in `node/src/peers/tests.rs`, and
`testing/reproductions/stalls/a-reused-ip-address-cuts-nodes-off-for-ever.py`, with and without `TLS=1`.

**Cost.** A look at the map for each read from a peer. While a name leads astray, or a node has no map, each peer that writes there dials anew every five seconds, and both ends log it.

## Connections that bring no letters

**How it showed.** A second reader found that the fix covers only letters between members. An application to join, and the answer to one, name no member, so the wrong node sent receipts for them for ever. A new node whose only seed's name
had led astray for a moment, or whose own name had, would never have joined. This was shown by the test below, and not on real processes.

**Fix.** Only letters keep a connection from counting as idle. One that has carried none for 30 s is closed by its sender before the next message, which goes over a new one (`node/src/peers/outgoing.rs`).

**Test.** `only_letters_keep_a_connection_for_good` in `node/src/peers/tests.rs`.

**Cost.** A node that waits for a place dials each seed anew every 30 s.
