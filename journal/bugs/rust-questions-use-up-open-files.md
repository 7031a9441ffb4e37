# Rust's questions about a stalled range used up the application's open files

Status: fixed.

**Found by** an independent, model-run test of the clients against every promise.

**How it showed.** A range had lost its majority. With 300 calls of `outcome` waiting for it, a Rust application held 3,129 sockets, where the other clients held 10 to 38. Payments on other ranges still committed.

**Cause.** A question tries an address that is listed again on a new connection, since a balancer may lead that to another node. Each call made such connections for itself, and held them until its deadline.

**Fix.** Calls share a new connection during its first second. Sharing it for good was rejected, because calls that overlap would then never leave a balancer's bad choice.

**Cost.** A call can join a connection that has just led to a bad node. The number of sockets now grows with the timeout, and no longer with the number of calls.

**Test.** The script of this name, which CI plays.
