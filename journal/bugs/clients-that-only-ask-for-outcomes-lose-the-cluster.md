# Clients that only asked for outcomes lost the cluster

Status: fixed.

**Found by** an independent, model-run test of the clients against every promise.

**How it showed.** A service asked for outcomes and sent no transactions. Every node that it knew was then drained and removed, its first choice last. Each later question ended as unknown, in all four clients.

**Cause.** The answer to a question has no epoch of the node's map. A client fetched a map only after a transaction's answer with a newer epoch, or after a node that it had asked failed.
The [first fix](a-rust-client-that-only-asks-for-outcomes-never-follows-the-map.md) gave Rust that second rule, which comes too late when the node that fails is the last that the client knows.

**Fix.** Every question asks for a newer map in the background. That replaces Rust's rule about a second node.

**Cost.** A question can cost one more small call, which carries no map unless there is a newer one. The rest between two fetches bounds these calls, as it did before.
A client that sends nothing at all while all its nodes and seeds are replaced still cannot find the new ones.

**Test.** The script of this name, which CI plays.
