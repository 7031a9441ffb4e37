# One scan spread an outage to healthy ranges

**How it showed.** A range lost its majority, and left a few transfers in doubt on keys of a healthy one. One small scan over healthy ranges timed out, and from then on none of them took a write.
The reproduction is `testing/reproductions/stalls/one-scan-spreads-an-outage-to-healthy-ranges.py`.

**The cause.** The scan was committed, and waited behind the writer in doubt, or for the part of the range that did. Every later writer in its span waited behind it, and nothing ever took it out of line.

**The fix.** A scan gets no vote behind a writer that has waited for longer than a call may take (`admission/queues.rs`). And each replica takes out of line the scans that it has had for that long, 5 s (`executor/lineup.rs`).
That is safe at any time: no part or write depends on what a scan finds, and a replica that has dropped a scan sends no results for it. The attempt's other operations run as usual.

**The tests** are `a_scan_is_refused_behind_a_writer_that_has_long_been_in_doubt` and `a_scan_that_has_outlived_its_call_holds_up_no_writer`, with the mutants `bug-hopeless-scan` and `bug-abandoned-scan`.

**A fix that failed.** The coordinator told the replicas when it gave the call up. A coordinator that had died told nobody, and a restart, split or merge lined the scan up again.

**What it cost.** A scan over a key that has been in doubt for 5 s is refused as overload, even if its limit would have ended it before that key. One that begins in the first 5 s of an outage still holds up the writers in its span for 5 s,
and for 5 s more at a replica that restarts.
