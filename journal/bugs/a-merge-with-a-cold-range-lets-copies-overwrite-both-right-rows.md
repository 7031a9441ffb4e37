# A merge with a cold range let copies overwrite both right rows

Status: fixed.

**Found by** an independent, model-run test of the witnesses.

**How it showed.** One replica had a wrong balance. The other two were each stopped through a merge, and their absences overlapped. An overdraft then committed, and `tessera check` passed.

**Cause.** W10 spares what a replica has resolved, and a replica had one such time for all its keys. The floors of an idle range do not rise, so a merge took the cold half's time, and nothing younger was spared.

**Fix.** `OwnRows` has a time for each span. It also takes in the holes, so one hole no longer costs a replica its standing for all its other rows.

**Cost.** Each range keeps its span once more, in memory and in each checkpoint.

**Test.** `two_stragglers_keep_their_rows_through_splits_or_merges_and_outvote_the_wrong_replica`, and the script of this name.
