# One scan spread an outage to healthy ranges

Status: fixed.

**How it showed.** A range lost its majority, and left a few transfers in doubt on keys of a healthy one. One small scan over healthy ranges timed out, and from then on none of them took a write.
The reproduction is `testing/reproductions/stalls/one-scan-spreads-an-outage-to-healthy-ranges.py`.

**The cause.** The scan was committed, and waited behind the writer in doubt, or for the part of the range that did. Every later writer in its span waited behind it, and nothing ever took it out of line.

**The fix.** A scan gets no vote behind a writer that has waited for longer than a call may take (`admission/queues.rs`). And a replica that has had a scan for that long, 5 s, *fences* it: it promises to confirm neither this scan nor an older one.
That promise is part of the generation's fence, so it is synced, goes into the stream, is followed by the other holders and is recollected. Once a quorum has made it, the scan is taken out of line (`replica/steps/forget.rs`). The attempt's other operations run as usual.

A coordinator, or the comparer, that has all its results asks a quorum of each scanned generation whether it has fenced the scan (`proposer/confirmation.rs`). If a quorum has not, then none had before, so no writer has passed the scan anywhere.
Otherwise a read is run again, a transaction that writes ends as unknown, and a page counts as unchecked. No clock decides this, and nothing is needed of a coordinator that is dead.

**The tests** are in `testing/sim/tests/schedules/hold_ups.rs`: `a_scan_is_refused_behind_a_writer_that_has_long_been_in_doubt`, `a_scan_that_has_outlived_its_call_holds_up_no_writer`, `a_scan_whose_coordinator_stays_dead_holds_up_no_writer`,
`a_scan_whose_coordinator_was_paused_sees_no_half_of_a_later_write` and `results_that_a_writer_has_passed_are_not_confirmed`. The mutants are `bug-hopeless-scan`, `bug-abandoned-scan` and `R6-scan-unconfirmed`.

**Fixes that failed.**
- The coordinator told the replicas once, when it gave the call up. A lost word was not repeated, and a restart, split or merge lined the scan up again.
- Each replica dropped a scan after 5 s, unasked. **That gave a wrong answer.** Two replicas let a later transfer pass the scan. The third replayed that transfer, learned of the scan only then, and found the transfer in its span. A coordinator
  that had been paused joined those rows with another range's from before the transfer, and its client saw half of it. A coordinator could refuse results after its deadline, but the answer would then depend on its clock having run while it was paused.
- Each replica asked the coordinator, again and again, whether the call had ended. A second reader found no wrong answer in that. But a coordinator that stayed dead never said so, and the writers waited until it or the missing majority was back.
- A replica that gives no results once it has applied a later write would not be enough, so it was not built. A writer that passes a scan is answered while the attempts before the scan are still undecided. One of those can
  then be ordered after a request that began later, and a slow replica's results would show that request without the writer.

**What it cost.** Every call with a scan takes one more round trip to a quorum of each scanned range, without a sync, and so does every page of `tessera check`. Fences are eight bytes longer, on the wire and in the journal, and there are two new messages.
A scan that is still at the store when its generation retires cannot be confirmed, and is run again, or ends as unknown if its transaction writes.
A scan over a key that has been in doubt for 5 s is refused as overload, even if its limit would have ended it before that key. One that begins in the first 5 s of an outage still holds up the writers in its span for 5 s.

The confirmation also makes a scan run again whose rows a move has cleared, and so hid the mutant `bug-void-scan` from its script. That script is unchanged, and the mutant now names a new one,
`a_scan_whose_rows_are_replaced_under_it_is_run_again`, in which no generation retires.

## A second reader's attempt to break it

No wrong answer was found, by reading or by the runs below. Three things were untested, and now have tests.

- **Seeds fence scans, but hardly ever refuse one.** 1,000 seeds took a scan out of line 876 times, and a coordinator was refused 7 times, since a scan lasts as long as its call. `testing/sim/tests/fenced_scans.rs` therefore
  fences a scan as soon as a peer would seem quiet, through `Timing::scan`, which nothing else sets. Its storms have the seeds' usual faults, more scans, and comparisons. 2,500 further seeds passed, with 91,125 scans taken out of line
  and 2,474 refusals. With a lifetime of zero, one or two quiet periods, 4,000 more gave no wrong answer. In two of them, both at zero, a scan never got through, as it cannot then. The events `scan_fenced` and `scan_unconfirmed` count both paths.
  **These storms do not miss the confirmation when it is taken out** (2,600 seeds). A replica nearly always hears of the fence before it replays the write, so only the scripts guard that rule.
- **A fence that a rollback loses** is recollected: `a_fence_on_scans_is_recollected`, with the mutant `R14-scan-fence-lost`.
- **A minority's fence** lets no writer pass: `a_fence_that_only_a_minority_has_lets_no_writer_pass`, with the mutant `R6-scan-minority`.

**The cost, roughly.** Three nodes and one Python client shared three cores of a busy machine, over loopback. Each build ran twice. The earlier one lacks other fixes too, so a read of two keys is the yardstick.

| | before | after |
|---|--:|--:|
| a scan of ten rows, median of 2,000 | 1.23 to 1.32 ms | 1.50 to 1.70 ms |
| a read of two keys | 1.15 to 1.22 ms | 1.28 to 1.45 ms |
| `tessera check` of 100,000 rows | 0.20 to 0.40 s | 0.26 to 0.36 s |

So a scan takes about 0.15 ms more here, and the check's cost is lost in the noise. Between zones each scan, and each 512 rows of a check, take one round trip more.
