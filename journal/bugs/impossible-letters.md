# A peer's impossible letter can end a node

Status: fixed.

**How it showed.** By [reading](panics.md). A wide route with no generation has no hub, and a replica that looks for the hub panics.

**Cause.** A letter is checked for its form. For the rest, [members are trusted](../../docs/security.md#what-this-does-not-protect-against).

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

**The rows of a copy** are in the store's own format, and [are now checked as they are staged](copied-row-ends-its-taker.md).

**What is left.** [Other impossible copies, and maps](an-impossible-copy-or-map-ends-its-receiver.md), were dealt with later. A lie that is possible still passes: a timestamp just within the bound drags the cluster's time along, and a second decision halts its range.
