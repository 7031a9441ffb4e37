# A backup that was begun again with another tick could not be restored

Status: fixed.

An independent, model-run test of the backups and the feed found it, with
`a-backup-begun-again-with-another-tick-cannot-be-restored.py`. After `backup start --tick 330ms` on an emptied archive,
no later write could be restored, and `status` was content.

**Cause.** The new label had a new period. The nodes kept the one that they had read first, and filed slices where no
reader looked.

**Fix.** A writer reads the label before each object, takes its period, and stores no object that was filed by another.
A node that has the archive open also gives a new label the old period.

**Cost.** One small read for each object.

**Test.** `losses::an_emptied_archive_is_begun_again_with_another_tick` and
`ends::a_writer_goes_by_the_period_of_an_archive_that_was_begun_again`.
