# A generated client was told that committed payments were refused

Status: fixed.

**How it showed.** A client generated from `proto/tessera.proto`, with tonic's defaults, got RESOURCE_EXHAUSTED for payments that had committed. No node failed.
Other calls on its connection missed their deadlines, and after some 11,000 late answers its HTTP/2 library ended the connection with ENHANCE_YOUR_CALM, which gRPC reports with that code for every open call.
Fifty readers with a deadline of 10 ms, beside sixteen payers on one connection with 20 ms of delay, show it within 30 seconds.

**The cause.** The contract let a bare code say "this call applied nothing and never will". But libraries make up codes. All of them use RESOURCE_EXHAUSTED, PERMISSION_DENIED and UNAUTHENTICATED
for failures of the transport, tonic uses OUT_OF_RANGE for an answer over its limit, and a proxy may use any. The Python client believed all of these. The Rust client believed NOT_FOUND at the end of a stream,
and the command line believed any code for a change of the map.

**The fix.** A node marks each refusal with the trailer `tessera-refused` (`crates/api/src/mark.rs`), in the one place where it ends a call. The contract, the guide, both clients and the command line
read a failure without the mark as unknown. A stream that has begun never ends with the mark, since some of its requests may have run. A `Failure` within a stream is a message that only a node can write, and needs none.

**What was not chosen.** Reporting overload as ABORTED would mend one code of nine. It would not help a client that was written against the old contract, whose library goes on making up RESOURCE_EXHAUSTED, and
clients could no longer tell when to back off. With the mark, every code that a node sends keeps its meaning.

**The tests** are `crates/tessera/tests/commands/refusals.rs`, and `test_a_code_without_the_mark_is_no_refusal` in `testing/acceptance/test_resends.py`.

**The cost.** A refusal of a unary call has one more header, of at most 19 bytes. A client that goes by bare codes stays as wrong as it was, and **must be changed to look for the mark**; no node can prevent what its library tells it.
The new clients take the refusals of a unary call to an earlier node for unknown.
