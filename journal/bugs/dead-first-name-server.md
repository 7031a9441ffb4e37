# A dead first name server kept nodes from ever connecting

Status: fixed.

**How it showed.** With the first of two name servers dead, every lookup took the resolver's five seconds. A node that restarted never reached its peer, and nothing committed.

**Cause.** A node gives a dial three seconds and the Rust client two, the lookup included. Each try threw its answer away, and the next began anew.

**Fix.** A process keeps the last answer for each name (`access/src/dial.rs`), even if that came after its asker had left. Every dial still looks the name up, but takes the last answer if the new one is not there within half a second.
One lookup of a name runs at a time. An answer that has grown old can lead to the wrong node, which [closes the connection](reused-ip-address.md), and by then there is a newer one.

**Tests.** `a_lookup_that_outlasts_its_asker_serves_the_next` in that file, and `testing/reproductions/stalls/a-dead-first-name-server-keeps-nodes-from-ever-connecting.py`.

**Cost.** A few bytes for each name that the process has ever dialled. While lookups are slow, a process's first connection to a name takes a whole lookup, and each later one half a second.

A second reader found no fault in this.
