# Saying who and what is hot

Status: current.

**The problem.** Eight scanning threads raised the payments' p99 from 8 to 202 ms, and nothing could say whose they were. A scan's trace had an empty line "Keys:" and no caller. `status` named three hot keys, and only while requests waited. An admin could rewrite a balance and leave no line in the audit log.

All figures are from three cores of a machine that others kept busy, so times are upper bounds.

## Where to count

- *Not tried:* the core thread, which has a request and its reply side by side. It is the bottleneck, and never sees what the inbox or the pacer refuses, which is most of a flood.
- *Not tried:* counting only while someone asks. It costs nothing, but every answer takes a second or more of waiting on 600 open calls.
- *Not tried:* labels on metrics. Callers and keys are unbounded, and any certificate may read the metrics.
- *Chosen:* the client threads, once when a request is let in, and once more in the pacer when a get or a scan has its answer. Payments have no second count.

A request carries an `Origin`, one pointer, to the inbox. A stream's requests share the one that is beside their reply channel, so they pay nothing, and the tracer looks it up only for a slow request. It has the `Holder` by which memory is already budgeted, which is what a fair share would go by.

## The sample

A fixed one in 64 would make nonsense of a cluster with ten requests a second, and a stride that follows the last period's rate is wrong just after a flood. So each period of 5 s begins by counting everything, and halves its sample after each so many keys. A quiet node is exact, and the work grows with the logarithm of the load. The price is that the early samples are worth little: about 40% of the samples would give the same error at an even stride.

A request's chance grows with its size and scans are always counted, since the caller who hurts makes few requests.

| keys per halving | share of three saturated nodes' CPU at 19,000 to 28,000 transfers a second, by `perf`, in turn |
|---|---|
| 16,384, with new tables each period | 0.62%, 0.70%, 0.72% |
| 8,192, with the tables reused (chosen) | 0.43%, 0.39%, 0.46% |

The two changes were not measured apart. The shares are of the counting's own functions, without the allocator and the inlined draw. Throughput varied by a third between runs, so it shows nothing.

**A wrong guess.** A loop that only counts took 51 to 70 ns a request at 50,000 a second for a node, which promised 0.05%. On a real node the table is out of the cache, and a node with one core is saturated at 8,000 a second, where a quarter of the requests are still sampled. In that loop:

| requests a second at one node | for each | of one core |
|--:|--:|--:|
| 250 | 0.9 to 1.0 µs | 0.03% |
| 5,000 | 230 to 300 ns | 0.15% |
| 50,000 | 51 to 70 ns | 0.35% |
| 150,000 | 27 to 39 ns | 0.6% |

Reading a node's figures takes 0.2 to 0.4 ms.

## The sketch, and its errors

Each of callers, keys and spans has a Misra-Gries table of 4,096 entries, purged by the median. Count-Min would need a heap beside it to give names, and Space-Saving overstates a newcomer, which for a ledger's unique rows would be every line. An entry is kept by one weight, of requests, rows and bytes together, and can be ranked by any of them. Its main caller is found by a Boyer-Moore vote. Keying the table by key and caller would have split a merchant's key among a thousand payers, each too small to stay.

The pages of a scan all have other starts. So spans are grouped by the bound that they run towards, and shown from the furthest start. Unrelated scans with an open end therefore share a line.

These are 1.5 million transfers among a million accounts in 10 s, each sent to a random node. `cargo test --release -p tessera-server --lib top:: -- --include-ignored --nocapture` prints them.

| Zipf exponent | 1 node: of the true ten shown; worst error | 3 nodes | 600 nodes |
|---|---|---|---|
| 0.6 | 6; 146% | 8; 78% | 10; 36% |
| 0.8 | 9; 12% | 9; 8% | 10; 2% |
| 0.99 | 9; 23% | 10; 7% | 10; 0% |
| 1.2 | 10; 4% | 10; 2% | 10; 0% |

At 0.6 the tenth key has one transfer in 1,200, so no key is hot. A caller with a hundredth of the requests was within 15% on one node, 4% on three, and exact on 600. The first test asked for 20% on one node and failed with the 23% above. That led to the larger sample, whose cost then led back. The test now asks for 15% on 3 and 600 nodes, since no cluster takes 150,000 transfers through one.

On real nodes with TLS, 8,000 transfers a second were shown as 7,981 to 7,982.

## Asking 600 nodes

These were 600 processes on three cores, without TLS. With it they could not be founded there.

| | all answer | a zone of 200 is frozen |
|---|---|---|
| make sure of the map first, as other commands do | 1.6 to 1.7 s | 4.7 to 4.8 s |
| the same, with 1,024 calls at once for 256 (failed) | 2.7 to 3.8 s | 4.3 s |
| one round, and a second only if a node reports a newer map (chosen) | 0.6 to 0.9 s | 2.3 to 2.5 s |

The console asks only while its Top view is open. It gathers with the node's certificate, and encodes each round with and without keys.

## An admin's writes

- *Not tried:* waiting for the line, as admin actions do. Programs that run under an admin's certificate would stop with their log.
- *Not tried:* a line for every write. At 150,000 a second that is 45 MB a second, and the log's queue would drop other lines too.
- *Chosen:* 1,000 lines a minute for each name and node, and a count of the rest each second. An admin can hide a write's keys in a flood, but not the flood. The change feed has every write.

## Small faults

The command sorted a chain so that the holder's certificate came first, and three clients did not. Sorting was not enough for Java, whose default key store wants each certificate followed by its issuer, so it uses the older store. Python has no parser of certificates, so it asks OpenSSL's store which of them are authorities. It writes a temporary file only for a chain in the wrong order.

A renewed key now keeps its owner, group and permissions. Keeping only the owner would have broken `root:tessera` with mode 0640.
