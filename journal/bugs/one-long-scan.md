# One long scan stopped all scans on an idle disk

Status: fixed.

**How it showed.** One scan stepped over a gigabyte of deleted rows. Then no scan that needed the disk answered for a minute, and the node would not stop.
`testing/reproductions/stalls/one-long-scan-stops-all-scans-on-an-idle-disk.py` plays it.

**Cause.** A read is charged to the disk's budget afterwards, for all that it read, and that debt had no bound. Every thread for scans slept until it was paid.

**Fix.** One read puts off the turns of the others by a second at most.

**Test.** `one_huge_scan_holds_up_the_next_for_a_second_at_most` in `crates/budget/src/schedule/tests.rs`.

**Cost.** Scans that each read more than a second's budget are limited only to about one a second, so a stream of them can take more of the disk than the budget would allow, and slow transactions. Making them pay in full, before or after,
would put the threads for scans to sleep again, and with them every small scan.
