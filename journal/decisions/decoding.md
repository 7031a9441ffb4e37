# Decoding requests straight into bodies

Status: current.

**Problem.** The clients' thread took 17 of a transfer's 115 µs. A request was decoded into prost's generated message, with a counted reference for each key and
value. It was then copied into a `Request`, and that was encoded as a body. An answer became a generated message before it was encoded. A profile showed no one hot function,
but allocation, copying and those references everywhere. A prototype that read only plain transfers, and only without TLS, had saved 7 µs.

**What we built.** One decoder reads every request where it lies, into a `RequestView`. The contract's checks, the access rules, the pacer's bounds and the body all work on that view.
The pacer now holds bodies, so a read that must run again is not copied either. Answers are measured and then written from the protocol's own values.

| Option | Why not |
|---|---|
| A quick decoder for plain transfers, and prost for the rest, as in the prototype | Every check would exist twice, and the access rules too. It also wanted one order of fields. |
| The decoder in `server`, beside the body | The client's tests check its probes against the contract and the access rules, and the client must not know the protocol. So `Action` moved to `model`. |
| A limit on the bytes as they were sent | Simpler, but a request with unknown or replaced fields could be refused where it was accepted. Only a message over the limit is measured again. |
| Writing a message's length afterwards, and moving its bytes if the length is long | An answer of 4 MiB would be moved once for each of its four levels. |

**What it gained.** These are the least of 300 loops, with warm caches, for one transfer of five steps:

| ns | prost's messages | now |
|---|--:|--:|
| decoding and checking | 911 | 405 |
| making, encoding and dropping the answer | 313 | 178 |
| the body, of which the digest takes 534 | not changed | 719 |

The host had a load of 60 to 80 on 32 cores, and like runs one after another differed by half. So two clusters of three nodes ran **at the same time on the same four cores**, and met the same
disturbances. Each had three ranges, its data in tmpfs, and a closed loop of 2,048 clients for seven seconds. The builds were incremental ones, and every audit was clean.

| µs a transfer, in three pairs | `8a234b3a` | with the decoder |
|---|---|---|
| the clients' thread | 17.8, 18.9, 14.0 | 14.4, 15.7, 12.7 |
| the protocol thread, as a yardstick | 85.2, 81.9, 63.7 | 83.1, 81.9, 72.1 |

That is about a sixth of the thread, and 2% of the node. **We had expected the prototype's 7 µs, and were wrong.** The old path ran for only 2 µs with warm caches.

**What is left.** The thread's profile is flat, and most of it is paid for each message or wake-up and not for each request: the scheduler, TCP, HTTP/2 and tokio. The largest of our own items are
the allocator and SHA-256, at 3% each. [Fuller batches](load-generator.md) saved as much as the decoder did. We left out three things, each of which could save a few tenths of a microsecond by these figures:

- One allocation for sixteen bodies, as in the prototype. A request that waits would keep the other fifteen alive, uncounted.
- Gathering the digest's input, for one call of the hash instead of fifteen.
- Keeping the list of steps from one request to the next.

**How we know that it is the same.** `testing/decoders` keeps the old path as a reference, and demands the same request or the same words of an error, and the same bytes of an answer.
Its test makes 180,000 messages with shuffled, repeated, unknown and mistyped fields, cuts and flipped bits. libFuzzer ran five million more, without a sanitizer, and found no difference. Two are known, both in malformed or absurd input:

- Unknown groups may nest a hundred deep wherever they are. prost also counts the messages around them, and keeps that count private.
- A long request with too many steps or none, which is also malformed within a step or its id, is now called malformed. Before, the count was checked first.
