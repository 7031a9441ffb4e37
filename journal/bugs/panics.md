# A panic left a node running without one of its threads, and a log line could panic

Status: fixed.

**How it showed.** For two seconds the logs of two nodes could not be written, while the third restarted. From then on they never sent it anything,
so when one of them stopped, nothing committed although a majority was up and `/readyz` said 200. A log that filled the data disk ended its node with
exit code 101. The reproductions are `a-log-line-that-cannot-be-written-cuts-a-link-for-ever.sh` and `a-full-disk-ends-a-node-whose-log-is-on-it.sh` in
`testing/reproductions/crashes/`.

**Cause.** The logging library reports a failed write on stderr, which is where it failed, and that panics. And `panic = "abort"` stood under the
development profile, which nothing is built with, so the task that served the link died alone.

**Fix.** A log line that cannot be written is lost, and nothing else happens, except that [an admin's action is refused](change-without-an-audit-line.md). `tessera serve` installs a panic hook that aborts the process.
Since any panic now ends a node, the ones that its surroundings could cause had to go:

- Tokio's pool for blocking work panics when it can make no thread. A scrape of `/metrics` used it, and so did every dial by name, of a peer or of another
  node's client port. They now go through `access/src/dial.rs`, where that is an error: the scrape gets 503, and the dial is tried again.
- Overflow checks were on in the libraries that parse what callers send, which are neither shipped nor fuzzed that way. They are off there
  (HTTP, gRPC, TLS and X.509; `Cargo.toml` has the list), and stay on in Tessera's own crates.
- `Admin.Change` with the highest node number [overflowed](highest-node-number.md).

The systemd unit forbids core dumps, which would hold the node's key. The runbook and `tessera --help` name SIGABRT.

**Tests.** `shortages.rs` among the command tests runs a node with its log on `/dev/full`, and one that can make no thread while it is scraped and dials by
name. `a_panic_on_any_thread_ends_the_process` is in `crates/tessera/src/exit.rs`.

**What was not done.** `panic = "abort"` in the release profile would have the tests, which must unwind, compile every dependency a second time,
RocksDB included.

**Cost.** A bug in one task now ends the whole node, and its supervisor starts it again. Each scrape and each dial by name starts a thread. A process that
cannot even make the threads of its gRPC runtimes at its start still panics, and so ends with SIGABRT and not with code 71.

**Second reading.** Someone who did not write this read the `expect`s in the server, the API, the map and the node, and the places that start threads, and found no panic that a caller or a shortage could reach.
A peer is trusted: one that sends a well-formed letter with impossible contents, such as a share with the highest timestamp, [can end the node](impossible-letters.md).
