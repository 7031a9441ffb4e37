# One scan spread an outage to healthy ranges

**How it showed.** A range lost its majority, and left a few transfers in doubt on keys of a healthy one. One small scan over healthy ranges timed out, and from then on none of them took a write.
The reproduction is `testing/reproductions/stalls/one-scan-spreads-an-outage-to-healthy-ranges.py`.

**The cause.** The scan was committed, and waited behind the writer in doubt, or for the part of the range that did. Every later writer in its span waited behind it, and nothing ever took it out of line.

**The fix.** A scan gets no vote behind a writer that has waited for longer than a call may take (`admission/queues.rs`). And a replica that has had a scan for that long, 5 s, asks its coordinator about it, again and again (`replica/chase.rs`).
A coordinator that no longer has the attempt says so, also after a restart, and the replica takes the scan out of line (`executor/lineup.rs`). That is safe: no part or write depends on what a scan finds, and nobody will take its results.
The attempt's other operations run as usual.

**The tests** are `a_scan_is_refused_behind_a_writer_that_has_long_been_in_doubt`, `a_scan_that_has_outlived_its_call_holds_up_no_writer` and `a_scan_whose_coordinator_was_paused_sees_no_half_of_a_later_write`, with the mutants
`bug-hopeless-scan`, `bug-abandoned-scan` and `bug-scan-dropped-unasked`.

**Fixes that failed.**
- The coordinator told the replicas once, when it gave the call up. A lost word was not repeated, and a restart, split or merge lined the scan up again.
- Each replica dropped a scan after 5 s, unasked. **That gave a wrong answer.** Two replicas let a later transfer pass the scan. The third replayed that transfer, learned of the scan only then, and found the transfer in its span. A coordinator
  that had been paused joined those rows with another range's from before the transfer, and its client saw half of it. A coordinator could refuse results after its deadline, but the answer would then depend on its clock having run while it was paused.

**What is still open.** A scan whose coordinator dies during the call and stays dead holds up the writers in its span, until that node or the missing majority is back. No replica can tell a dead coordinator from a paused one.
`a_scan_whose_coordinator_stays_dead_holds_up_no_writer` shows it, and is expected to fail.

**What it cost.** There is a new message, `ScanWaits`. A scan over a key that has been in doubt for 5 s is refused as overload, even if its limit would have ended it before that key. One that begins in the first 5 s of an outage still holds up the writers in its span for 5 s,
and for 5 s more at a replica that restarts.
