# One machine's clock jump expired every id and stopped all writes

Status: fixed.

**Who found it.** An independent, model-run test of clocks, slow links and many ranges, with `one-machines-clock-jump-expires-every-id-and-stops-all-writes.py`.

**How it showed.** One machine's wall and monotonic clocks jumped three days ahead for three seconds. The horizon followed, so a fresh outcome was gone, and every write was refused for two days, also after restarts.

**Cause.** A node kept its peers' clocks as offsets from its monotonic clock, so all votes on the time jumped with it. The time for which the horizon had stood, which was to be the second check, came from the same clock.

**Fix.** A jump cannot be told from a pause, so after any pause of a second all samples lapse, and the gap counts neither for timestamps nor for the horizon (`crates/protocol/src/clock.rs`).
An expiry also needs a reading that another zone has really sent, at most 5 s before the time that it goes by. That holds even for a monotonic clock that runs fast without a jump.

**Fixes that were rejected.** These were weighed and not built. Moving the samples back by the gap would leave those of dead peers slow for good. Having replicas check an expiry would put time into the evaluation of the map's transaction.

**Cost.** After a pause of a second, a node's first requests wait for a round trip, or for a second if no other zone answers. A planner's pauses delay expiry. No format changed.

**Tests.** `a_jump_of_one_machines_clock_source_moves_neither_the_horizon_nor_a_timestamp` and `a_jump_of_every_clock_source_expires_nothing` in `schedules/clocks.rs`, and seeds with `--with clock-source-jump`.

**What is left.** A jump that ends before the node's next timer, or is shorter than a second, is not noticed, and can put that node's timestamps ahead. [A clock source that runs fast](one-clock-source-that-runs-fast-ends-every-hold-early.md) was dealt with later.

## A horizon that is already ahead has no way back

Let H be the horizon, and u any id from before it. Take two histories. In the first, a payment ran under u. In the second, the same payment ran at the same moment under another id from before H, and u was never sent.
Both can happen even if u lies in the true future, since a node takes ids up to an hour past the fastest clock, and a client on the faulty machine makes such ids. In both, the horizon then passes the id, and its row is dropped.

That row was the only lasting record of the id, so the nodes now hold the same in both histories. Whatever they do with a request under u, they do in both. If they run it, the first history pays twice.
So no procedure can admit any id from before H on what the nodes know. A mark of the highest id ever dropped would narrow that, but version 8 kept none, and the clusters in question are of that version.

What is safe needs no change: writes resume when the clocks reach H, and the horizon stands still until then. An operator who knows that no old request will be sent again can move the rows to a new cluster.
`tessera status` now names the time, and the manual has both ways.
