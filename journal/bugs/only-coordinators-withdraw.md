# Only a read's coordinator could withdraw it

Status: fixed.

Nothing passes an exact read, so one that waits for an add in doubt stops its key. In the first form of [tallies](../decisions/tallies.md), holders asked the read's coordinator to give it up. Both faults were found by reading, and no release had them.

- **A dead coordinator** could not be asked, so the key stood still until the doubt ended.
- **A coordinator with two lives,** whose address leads to two machines, withdrew in its new life a read that its old life then answered from another replica. That answer fitted no serial order.

## Options

| | |
|---|---|
| A life withdraws only its own reads | cures the second, and makes the first worse: a restart no longer helps |
| Holders drop the read of a coordinator that seems dead | unsafe. It may only be cut off from them |
| **Fence and confirm, as for scans** | cures both, with a promise that was already synced and recollected |
| Holders confirm unasked as they apply | saves nothing where the coordinator is a replica, since the others first need its decision. Not built |

The coordinator's withdrawal, its rule for earlier lives, the comparer's exception and one message are gone.

## What went wrong on the way

- **The first plan let any holder fence.** The others follow a fence, so a slow replica would have fenced every page of `tessera check` on a busy key. It now takes a second holder that has yet to apply the read (`Q6-slow-holder-fences`).
- **The coordinator ran a withdrawn read again at once,** as it does a scan. The add in doubt did not count as stuck yet, so the new attempt was in the way again. It now answers that it is overloaded.
- **Holders withdrew every fenced read.** That turned scans which are run again into refusals, and three older scripts failed. They now withdraw only those that hold up a tally.
- **Any read that had held up a tally for 20 ms was withdrawn,** as in the first form. Seeds and scripts passed. But the harness, with seven nodes on four busy cores, got no scan of all its keys through in 90 s.
  Everything was that slow: there were 126,000 withdrawals, and their fences had 56,000 other attempts run again. The 20 ms now apply only to a read that stands between a tally and one that could pass it,
  and grow with the time that the passer took to be decided. Any other read has 250 ms (`Q6-withdraws-slow-reads`). The same trial of the same seed then took 0.9 s.
  So a read that is stuck in another range now holds a hot key for 250 ms or more.

## Cost

Every read that goes by consensus takes one more round trip to a quorum. That is any read of several keys, with or without tallies, and a read of one key that Q5 has turned down. Scans were confirmed already.
These are single runs of `tessera-rig --reads 150000`, with 0.5 ms between zones:

| | not confirmed | confirmed |
|---|--:|--:|
| reads: p50; p90; p99, in ms | 1.41; 2.72; 5.25 | 2.40; 4.26; 6.88 |
| transfers: p50; p99 | 1.30; 2.98 | 1.30; 2.90 |
| letters for each call | 11.4 | 12.3 |

The tail gains more than a round trip, since a node's next shared read of a key waits for the last one's confirmation. Beginning it sooner would put more reads among the transfers, and was not tried.

A fence is one timestamp for a generation. So it also ends the range's older reads and scans that are still unconfirmed, which are over 20 ms old unless clocks differ.

**Tests.** `schedules/tallies/withdrawal.rs`, and the mutants whose names begin with `Q6`.
