# The word of a replica that had left held up another range for ever

Status: fixed.

**Found by** harsh seeds 9200997 and 9202548 of the simulator, which replay at `f719f545`. The first was traced message by message. The second ends in the same state, after a replica that was leaving was outvoted.

**How it showed.** An operator kept a replica, and its range went on. One payment stayed in doubt in the other range, with all that waited for its keys.

**Cause.** A replica that was leaving had told the other range its wrong ruling. It left before it was asked again, so it never took that back. With one disk lost, the right ruling had one witness, which is believed only if nobody contradicts it.

**Fix.** Whoever waits for a ruling drops what former holders have said, once a present holder has given a part or a ruling.

The word of a voter that is only absent still stands, since it may be the right one.

**Cost.** None.

**Test.** `the_word_of_a_replica_that_has_left_holds_up_no_other_range` fails without the fix.
