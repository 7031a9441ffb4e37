# A peer's impossible letter can end a node

**How it showed.** By [reading](bug-panics.md). A wide route with no generation has no hub, and a replica that looks for the hub panics.

**Cause.** A letter is checked for its form. For the rest, [members are trusted](../docs/security.md#what-this-does-not-protect-against).

**Fix.** An empty route is refused where it is decoded. The rest of its letter counts as lost, as with any message that cannot be decoded.

**Tests.** `an_empty_route_is_not_decoded` in `protocol` fails without the fix. `a_share_that_cannot_be_decoded_counts_as_lost` in `schedules/impossible.rs` shows that the range goes on, and passes without it too.

**Cost.** None. No sound node sends such a route.

**What is left.** Ten other forgeries were tried in the simulator. Three ended the node, each by an overflow of the highest timestamp: in an attempt's id, in an accept and in a notice.
A body under another generation's id left its call without an answer. A bound on timestamps would not close the family, since a forged effect can also write an outcome row that does not decode.
`a_share_from_the_end_of_time…` stands for them, and is expected to fail.
