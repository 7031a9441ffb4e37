# A hole kept a replica from vouching for the peer that could patch it

Status: fixed.

**Found by** seed 135 of `ranges_come_back_from_second_faults_while_every_row_has_a_copy`, after the witnesses had shifted its schedule. The fault is older than they are.

**How it showed.** Of the system range's five replicas, one had lost its disk and two were fifteen epochs behind. The other two each had a few bad blocks. With four nodes up, requests never ended.

**Cause.** A peer whose map is too old to be remembered is not read until the hash of its epoch has been looked up in the system range. Only a replica with all its rows answered. The two that had the row needed the stragglers to get over their restarts and their holes.

**Fix.** A replica answers unless that very row is lost. It costs nothing, and holds at cluster version 8 too.

**Test.** `a_replica_that_has_lost_other_rows_vouches_for_a_peer_that_is_far_behind`. The simulator's monitor now allows that one read beside a hole, and still allows none within one.
