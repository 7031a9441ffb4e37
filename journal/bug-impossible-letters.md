# A peer's impossible letter can end a node

**How it showed.** By [reading](bug-panics.md). A wide route with no generation has no hub, and a replica that looks for the hub panics.

**Cause.** A letter is checked for its form. For the rest, [members are trusted](../docs/security.md#what-this-does-not-protect-against).

**Fix.** An empty route is refused where it is decoded. The rest of its letter counts as lost, as with any message that cannot be decoded.

**Tests.** `an_empty_route_is_not_decoded` in `protocol` fails without the fix. `a_share_that_cannot_be_decoded_counts_as_lost` in `schedules/impossible.rs` shows that the range goes on, and passes without it too.

**Cost.** None. No sound node sends such a route.

**The rest of the family.** Ten other forgeries were tried in the simulator. Three ended the node, each by an overflow of the highest timestamp: in an attempt's id, in an accept and in a notice.
A body under another generation's id left its call without an answer.

Now every message is checked once, where its letter is read (`message/possible.rs`), and one that fails counts as lost, with the rest of its letter. Timestamps and ballots must leave a quarter of their range
to count on, a share must be the one that its message names and lie on its own route, and the outcome rows in effects and in the tail of a copy must decode. Floors and fences may be the end of time, as before.
A throwaway fuzzer then changed one message in each of 30,000 simulated runs, during commits, moves, restarts and recoveries. It ended a node in only two ways. One was a transaction that wrote a delta which does not
decode, and such a delta is now ignored. The other was a chunk of rows that the simulator's own store could not read.

The tests are in `schedules/impossible.rs`, with the mutants `impossible-read` and `impossible-delta`. The check costs a few comparisons for each message, and was not measured.

**The rows of a copy** are in the store's own format, which the protocol does not read, so an outcome among them that did not decode ended the node that loaded it.
To answer for such a row instead would turn a row that was spoilt in memory into a wrong answer. So the thread that stages a chunk now looks for a row that passes its checksum and cannot be loaded. If it finds one, the taker logs that,
gives the copy up, and prefers another source. `a_copy_with_an_outcome_row_that_does_not_decode_ends_no_node` was expected to fail and now passes, with the mutant `impossible-rows`. The real store's check has a test in `copy/chunk.rs`.
No lying peer was played on real processes. Each chunk is read once more, and each outcome in it decoded, which was not measured. A source with such a row can give no copy of it until it is repaired, or the outcome expires.

A second reader looked for a sound row that would be refused, and found none: one function writes all outcome rows, and the check decodes them as a load does. `a_chunk_is_refused_only_if_it_has_a_row_that_cannot_be_loaded` in `node/src/disk.rs` now
gives a node's disk both kinds of chunk from a real store.

**What is left.** A chunk whose keys are out of order, or whose rows belong to another range, still ends its taker with an error. `rows_that_are_out_of_order_are_found` in `copy/chunk.rs` is expected to fail.
Maps and deltas that decode are not checked either, and the fuzzer did not change them. A lie that is possible still passes: a timestamp just within the bound drags the cluster's time along, and a second decision halts its range.
