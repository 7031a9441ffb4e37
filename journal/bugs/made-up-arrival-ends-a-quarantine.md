# An arrival that a removed node made up was passed on

Status: fixed.

**How it showed.** Four scripts failed when [arrivals](left-folder-meets-a-later-replica.md) first met the quarantine. A member that had been away heard from a removed node that another member had rebooted.
It took back that restart when it learned of the removal, but passed on the arrival. The other member then suspected its sound disk and asked for witnesses, which called the first out of its quarantine with all that it had been told.

**Cause.** Only the numbers of boots were traced to the informant that had told of them.

**Fix.** Arrivals are traced in the same way, and are withheld when the informant proves to be removed. The member itself cannot refute one, since a folder that was left behind would say the same.
But a life that arrives must meet a witness in every quorum, and each witness tells of it. So the arrival is dropped once the node has heard a quorum without that member in each range that they share.
If a replica leaves its quarantine before then, the arrival is passed on after all, with the first letter.

An arrival with the highest rank of all could not be outranked, so every later list would have made its member suspect again, even after an operator's word. A tie at that rank no longer counts.
A limit in `message/possible.rs` would be worse: the member's next rank after a lie just below the limit would have all its letters dropped. The positions in a sighting need no limit, since they are only compared.

**Cost.** The journal has one more kind of fact, and two more lists in what it keeps of hearsay. Both are part of folder format 6.

**Tests.** `made_up_votes_are_dropped_though_an_arrival_is_made_up_with_them` and `a_true_arrival_from_a_removed_node_is_passed_on_if_no_other_voter_is_heard` in `left_folders.rs`, with the mutants `R14-arrival-made-up` and `R14-arrival-withheld`,
and `no_arrival_is_still_missed_by_the_one_that_follows_it` in `boot.rs`.

**What is left.** A member that is away, and is told of its own arrival by the removed node, suspects its disk and waits for its witnesses. So does one whose made-up arrival is passed on because the quarantine had to end.
`a_node_trusts_its_disk_though_a_removed_node_has_made_up_its_arrival` in `quarantine.rs` shows the first, and is expected to fail. So is `a_made_up_arrival_is_dropped_though_the_replica_that_could_deny_it_is_dead` in `lies.rs`, which shows the second.
Neither can be mended: a folder that was left behind would be told the same by an honest node that was removed later, and must not serve.

**A second reader** tried to have a true arrival dropped, by a letter of the other voter that was older than the move, and by one to an earlier boot, with and without a kill. No write was lost: a letter from before the removal lacks its seal, and is not read.
The tie at the highest rank [did lose a write](highest-rank-hides-a-move.md), and that is mended.
