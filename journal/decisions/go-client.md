# The Go client, and one conformance suite for all clients

Status: current.

## The problem

Payments backends are written in Go. From the contract alone, each team had to write resending, failover and the rule about `tessera-refused`, where a mistake pays twice.
A plain generated client with one address had failed 50 of 270 calls in a rolling restart. And each existing client had tests of its own, so nothing held them to the same promises.

## Decisions

The alternatives in this section were reasoned about, and not built.

**A call runs on its caller's goroutine.** The Rust client has one task that sweeps all open calls, which limits a client to a core. Python has a loop for each call, but no streams.
Go takes Python's loop and Rust's streams: a link holds the sendings to one address, and a writer sends all that wait as one batch.
A call does not poll for silence, since 30,000 waiting calls would then wake millions of times a second. One watcher ticks over the links, and wakes the calls of a link that goes silent.

**Doubt has one source.** A sending is marked as having left under the link's lock, and a call withdraws its sendings under that lock before it reports a failure.
So "not applied" needs no guess about what gRPC has done. There is nothing like Rust's `unsent_id`: a Go transaction can be run twice, and the second call would then deny the first.

**A connection is one socket, and never reconnects.** gRPC gets a socket that is already dialled, once. Its resolver (30 s between lookups), its backoff and its keepalive (at least 10 s in Go) thus decide nothing.
Each connection looks its name up, races the addresses, and reads the certificates anew. One rule covers balancers, changed names and lost NAT state: a distrusted connection that has served nothing for 2 s is replaced.
That rule alone would never let a 4 MiB answer through below 16 Mbit/s, so bytes that are moving count as service. No test covers that exception.

**Hedges wait a second.** Rust's trials for earlier hedges, and its growing penalty for relapses, are left out to keep the client small. A node that is slow but answers therefore keeps its calls for up to a second.

**The connections that find the cluster's id carry no transaction.** A stream names its cluster as it opens. Starting afresh costs one more handshake, and makes the id a constant.

**The module's path has `.git` in it.** Go then goes straight to git, where `insteadOf` can name any URL. Without it, Go first asks a web server, and the project has none.

**Generated code is committed, without comments, under `tessera/v1/`.** Without comments, rewording the contract changes no code. The prefix is there because a Go program panics at its start if two of its libraries register an `admin.proto`.

## Speed

All figures are from four cores that the three nodes and the client shared, on a host with a load of 75 to 115 on 32 cores, with the data in memory. Compare them only with each other.
The command is `go run -C clients/go ./internal/load -addr ...`. A transfer has a guard, two quiet adds and two ledger rows, payees follow Zipf's law, and 2,048 goroutines call.
CPU is that of the whole process, with the making of ids and keys. After every run on the cluster, every balance matched its receipts.

Each cell has three alternating runs. The stand-in is a gRPC server on the same cores that answers COMMITTED at once.

| | allocations for a transfer | µs of CPU, cluster | thousands a second, cluster | µs of CPU, stand-in | thousands a second, stand-in |
|---|---|---|---|---|---|
| builder makes generated messages (`4d7efba4`) | 56 | 35, 31, 53 | 20, 27, 9 | 22, 26, 26 | 99, 76, 81 |
| **builder encodes as it goes** | 29 | 29, 30, 43 | 23, 21, 7 | 20, 23, 19 | 86, 83, 107 |
| the same, and the writer does not yield before a batch | 35 | 32, 41, 43 | 23, 17, 11 | 19, 21, 22 | 102, 90, 79 |

- Encoding directly saves about 15% by itself, for 65 lines, and copies values at once. A test decodes every field with the generated code.
- Yielding saves allocations, as fuller batches would. Its gain in CPU is within the noise.
- I had guessed 10 µs. The first profile was flat: allocation 20%, encoding 10%, scanning stacks 10%, `select` 7%, decoding 7% and system calls 6%. Pooling calls and decoding by hand were not tried.
- 50,000 transfers a second should take one to one and a half cores. **The client exceeded that rate only against the stand-in**, since these cores could not run a cluster so fast.

One caller at a time, on `4d7efba4`:

| | p50 ms | p99 ms | CPU ms |
|---|---|---|---|
| get | 0.39 | 2.7 | 0.15 |
| transfer | 0.88 | 3.0 | 0.21 |
| get of 1 MiB | 2.3 | 8.8 | 2.1 |
| put of 1 MiB | 13 | 29 | 2.6 |
| scan of 10,000 | 17 | 49 | 8.9 |

In an open loop of 3,000 transfers a second for 5 s, p99 was 9 ms with no fault, 31 ms with a node frozen for the last 3 s, and 15 ms with one killed. No call failed. Each was run once.

## The conformance suite

A driver makes one call for each line, and the suite plays the application. So a new language costs about 80 lines, and no driver can hide a fault by resending.
All clients pay at once on one cluster, so the time does not grow with the languages. It takes about a minute. Every wait is for a condition: answers are lost until each client has really lost that of an applied payment.

- **It found a fault in the Python client.** After all names had passed to new addresses and the old ones went silent, the test took 63 s, since Python kept its connections. `grpc.keepalive_timeout_ms` had no effect. With `grpc.http2.ping_timeout_ms` the test takes 12 s.
- **It catches wrong clients.** Go's `-overlay` builds the real client with one line changed. One takes a new id after a failure, and is caught paying twice. The other forgets that a sending may have run, and is caught calling a paid payment unpaid.
- It runs without TLS. Each client's own tests cover that.
