# The streaming call

Status: current.

**Problem.** A transfer may cost 150 µs of server CPU in all. A unary gRPC call is an HTTP/2 stream, a
task and a wake-up of the node's core thread for each transaction.

**Options.**

1. *One request per stream message.* Saves the HTTP/2 stream, but still a wake-up for each request.
2. *A unary call that carries a batch.* The slowest transaction of a batch would delay all the others,
   and p99 is the number that matters most.
3. *Tagged batches both ways, answered in any order.* Chosen. Each transaction keeps its own id, verdict
   and status code, so the contract of `Transact` holds unchanged.

Options 1 and 2 were not built.

**Shape.** The response stream does the reading (`crates/server/src/stream.rs`). With a reading task and
a channel, the channel needs a bound and the task needs a way to learn that the client has stopped
reading. Here both follow from HTTP/2's own flow control: nothing is read unless there is room to answer.
The bound of 8,192 unanswered requests is above the 4,096 that a node admits, so that overload is
refused with RESOURCE_EXHAUSTED and does not wait unseen in a socket.

That bound counts requests, not the bytes of their answers. [Those are paced apart](what-callers-cost.md).

**Oversized messages.** tonic answers them with OUT_OF_RANGE, which in our contract means an expired id. A layer
once rewrote that status by its wording. The server now cuts messages out of the stream itself, and says INVALID_ARGUMENT.

**Few bytes, much memory.** An empty request or operation is two bytes on the wire, and about a hundred when decoded. One call of 4 MiB
raised a node's peak memory by this much:

| | decoded whole | now |
|---|--:|--:|
| a batch of two million empty requests | 500 MB | 10 MB |
| one request of two million empty operations | 300 MB | 4 MB |

A limit on the requests in a batch would have been simpler, and would have changed the contract. So a batch stays encoded, and the stream
takes one request off it when it has room for one (`crates/api/src/decode.rs`). A request of over 2,000 bytes is first decoded into an
outline that only counts its steps, which a transfer is too short to pay for. The price: a batch that is garbled halfway has its first
half run and answered before the stream breaks.
