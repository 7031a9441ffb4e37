# A range that has just moved, or whose survivor took a copy, cannot be recovered

Status: fixed.

An independent, model-run test of range recovery found it on real processes. The three old replicas died late in a move, and the new one shipped later times. That left a gap of under a second, and the
command refused. A survivor that took a copy while the archive was away did the same.

**Fix.** The lost keys count as unseen from their first gap on, and the recovered slices replace all that follows it. No cut or feed
had passed the gap, so nothing that a reader has seen changes. Readers of release 0.10.0 refuse such an archive, as one whose slices differ.

**An option that is wrong.** To fill only the gap would keep more. But the later values include the gap's writes, which nobody can
list. A transaction would be listed as torn although its other half stands, and an operator would book that twice.

**Cost.** The writes after the gap are lost, and listed as torn where another half stands.

**Tests.** `the_slices_that_follow_a_gap_in_the_lost_keys_are_replaced`, which takes the place of a schedule that asserted the refusal, and
`the_slices_that_follow_a_gap_in_the_lost_keys_give_way_to_the_recovered_ones`.
