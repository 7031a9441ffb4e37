# A restore after a lost range dropped all later payments unasked

Status: fixed.

An independent, model-run test of the manual, and of other stores' incidents found it, with
`a-restore-after-a-lost-range-drops-all-later-payments-unasked.py`. Two disks died, the other ranges shipped some 900
more payments, and the restore went back to the moment of the loss without a word.

**Cause.** Slices that never went on counted as the archive's ragged end, however far the other keys reached.

**Fix.** Without `--at`, a restore or an export refuses if any write or base lies over five seconds after the newest
cut, and lists where each span's writes end. It mentions writes within those seconds.

**Not taken.** A bound in ticks. The archive knows only its first tick, and three ticks of a minute are too many
payments to drop unasked.

**Cost.** While a range is held back, both commands need `--at`.

**Test.** `restoring::newest::the_writes_after_a_lost_range_are_given_up_only_on_request` and
`ends::later_writes_of_some_keys_are_told_from_a_ragged_end`.
