# While the horizon lags, an export lacks rows of its snapshot if the archive was long away

Status: fixed in part.

**Found by** an independent, model-run test of lifetimes.

**How it showed.** After an outage, with the archive away for 30 s or a tick of 30 s, an export lacked up to 38 of its snapshot's 236 rows. All were past their expiry.

**Cause.** A node stores only the calendar of the moment at which it ships, and that had the last 16 limits.

**Fix.** The map keeps 256, which is about a retention, in up to 4.6 kB. Both cases now give the snapshot's rows.

**What is left.** An archive that is away for longer, or a recovery that comes later, gets the oldest limit that is left. No living row is lost by that. Nodes would have to keep unshipped limits on their disks, which was not tried.

**Tests.** The reproduction `after-an-outage-an-export-lacks-rows-of-its-snapshot-if-the-archive-was-away.py`. `an_archive_that_was_away_for_over_a_retention_gets_the_ages_of_that_time` is expected to fail.
