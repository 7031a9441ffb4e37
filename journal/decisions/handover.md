# Stopping without a client error

Status: current.

**The problem.** On SIGTERM a node first refused new requests, and closed its connections last. Our clients resend, but
for a bare gRPC client each call in between was UNAVAILABLE, which means an unknown outcome.

The order is now the reverse. The ports close and every connection is told to go away while the node still serves, so a
call either is answered or never reached it. Only then, or after three seconds if a client does not leave, does the
node refuse requests and flush its store. There is no leader, so nothing else needs handing over.

A test sends unary calls that are never repeated across a SIGTERM, and finds exactly the answered ones in the balance.
Following the runbook under 500 transfers a second (a join, a drain, a removal, a lost disk, a rolling restart and a new
authority) gave no error and a clean audit.
