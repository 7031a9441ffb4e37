# A frozen node at a name's first address kept clients out

Status: fixed.

**Found by** an independent, model-run check of every promise.

**How it showed.** One name had the IP addresses of three nodes, and the first node froze. No Go or Rust application could start with that name, and commands failed.

**Cause.** A frozen process's kernel still accepts connections. These clients took the first address that did, and began with the same one at every dial. Nodes dial their seeds by the same code.

**Fix.** The first dial of a name follows the resolver's order, and each later one begins with the next address. The turns go by sorted order, since a counter could cancel out with a name server that turns its answers too.

**Cost.** Such a name now behaves like a round-robin balancer. So a dial can meet a frozen or unreachable address that the resolver's order would have hidden, and a name with two addresses of one node has both used.

**Tests.** `each_dial_begins_with_another_address` in `crates/access/src/dial.rs`, `TestEachDialBeginsWithAnotherAddress` in Go, and [the script](../../testing/reproductions/clients/a-frozen-node-at-a-names-first-address-keeps-clients-out.py).
