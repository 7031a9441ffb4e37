# A second reading of stars, and of the coordinator in a fork

Status: a record of the builds that it names.

Someone who wrote neither [stars](../decisions/stars.md) nor the coordinator's [branch](../decisions/lanes.md) read both, and tried to break them within the fault model.
S1 to S3 held. Two bugs lay beside them.

## A payment could commit twice

Exact adds over three ranges wait up to 160 ms for [their bundle](../decisions/exact-adds-in-two-ranges.md). Their ids were checked for expiry when they began to wait, but R8 needs that done by the map that stamps the attempt,
since a new generation has no fence yet. In the script a coordinator stands still with two resends waiting, their outcomes are dropped, and a move ends. The first resend then ran again.

Such a bundle now checks its ids when it begins. Checking in `launch_riders` would cover every kind of bundle, but would read each rider's claim twice on the usual path. Stars already sort their requests again when they leave.

The first script passed on the broken code. After an ordinary pause the coordinator sent the requests apart, and each was then checked. It took a pause that the monotonic clock leaves out.

## A lost letter made a whole star UNKNOWN

A coordinator that has one part asks the other voters, which answer with their ruling (W2). That of a star asked too, and ignored the answers. With one replica down, one lost letter would do that to up to 31 riders.

A ruling now seconds a star's part. A spoke's counts only beside a part of the hub that is believed. The hub's counts for one part of each range together.
The simpler rule, which tries any part of the other side, could let a wrong part in one range hide a wrong part in the other.

The first script dropped single messages, which leaves no gap. The coordinator then asked only after the replicas had forgotten the star. Links lose whole letters, and so does the script now.

## Suspicions that came to nothing

| suspicion | why it holds | script in `stars/mishaps.rs` |
|---|---|---|
| two spokes recover apart, and decide differently | only the hub's promises make a quorum | `spokes_that_recover_a_star_apart` |
| a spoke is left with a star that the hub has forgotten | the hub forgets a commit only after a quorum of every spoke has applied it, so R13 holds | `a_spoke_ends_a_star_that_its_hub` |
| a spoke saw no accept, and votes below the timestamp after a restart | it witnesses the decision durably (H8), and is not ready without that certificate | `a_star_outlasts_a_restart` |
| an old disk loses a spoke's vote, and no accept follows to show it | votes are discounted until the quorum is complete, and recollected afterwards | `a_star_outlasts_an_old_disk` |
| a move, a split, or a merge of the hub with a spoke strands a share | records go by generation | `a_star_outlasts_a_move`, `a_star_outlasts_a_split` |
| an expired id rides | it goes alone, and is refused | `an_expired_id_joins_no_star` |

The `outlasts` scripts lose the coordinator at sixteen moments, with one lane and with two. Each must see a star found invalid, one recovered as committed, and one answered.

These were only reasoned, and are otherwise left to the seeds:

- A promise from a spoke may show an accepted *invalid* that the hub never saw. That was a sound proposal at its ballot, or came after the star was gone at the hub.
- A bundle's window holds whichever of its riders commit, in any order. Both ranges give a rider the same version, so a cut or the feed has both halves or neither.
- Every place that changes the node's state either goes through `on_node`, or is reached only by messages and replicas that no lane takes. The coordinator has none of the second kind.
  The compiler does not check that, and one such line has already slipped in through a merge. Only seeds with lanes guard it.
- Planned bundles and queued replies are taken before a map or a restart is, so nothing is stamped or counted under the wrong one.
- After a fork the coordinator's own replica gets its share a turn late, when it may have announced more rivals (W4). The coordinator takes that word only in the turn in which the shares left.
  So it is safe, but **a write that begins in a fork never uses its forecast**, though the seconder still makes one.
- A spoke without a delegate may report before the hub's delegate has its ruling. That word is not counted, and the star is finished only when it is chased. It costs time alone.

## Did the tests form stars?

| seeds 0 to 299, before both fixes | stars | failed |
|---|--:|--:|
| ordinary | 1,132 | 0 |
| `--tallies` | 6,276 | 0 |
| `--stars --tallies --lanes` | 40,394 | 0 |

The harness could form none. Its busy balances lie in two ranges, and no coordinator gets 200 adds a second for one key. The scenario `merchant` now has nine balances in nine ranges, and waits for a star before each episode of faults.
