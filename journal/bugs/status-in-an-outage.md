# `tessera status` looked healthy while no node reached another

Status: fixed.

**How it showed.** With the peer ports cut off from each other, nothing committed, and `status` said "3 of 3 nodes serving" with no flag or warning.

**Cause.** It ignored the quiet peers in the reports that it had fetched. Its flag `quiet` comes from the map, which cannot change in such an outage.

**Fix.** A range is unavailable if none of its replicas that answer the command has heard from a majority within a second. That covers a range whose nodes are
all dead, too. The first line counts such ranges, each has `no majority` beside it, a warning says what to do, and the JSON has `unavailable`.
It is not an alarm, since it waits for no operator's word. The exit code stays 0.

**Tests.** One in `tessera/src/status/majority.rs`, `status_names_the_ranges_that_have_no_majority` among the tests of the commands, and
`testing/reproductions/health/status-looks-healthy-while-no-node-reaches-another.py`.

**Cost.** An operator who can reach none of a range's nodes is told the same, though they may reach each other.
