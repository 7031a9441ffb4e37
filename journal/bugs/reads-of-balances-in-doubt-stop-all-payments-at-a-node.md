# Reads of balances in doubt stop all payments at a node

Status: fixed.

**Found by** an independent, model-run test on real processes.

**How it showed.** Some 500 reads of balances with a quiet add in doubt made their node refuse payments in a healthy
range for 5 s.

**Cause.** The reads of one such key share an attempt. Only the call that had the attempt could be found stalled. The
others waited with no timer, and kept their places in the node's window.

**Fix.** Each read that waits for another has its own timer, and stalls by the same rule as any call
(`coordinator/reads.rs`). The key's gate then stands still, and refuses further reads. Stalling them all with their
attempt would have been simpler. But a stalled read leads the next attempt, so under steady reads the mark would have
been handed on for ever. Resends that wait for their original already had a timer.

**Cost.** One timer for each such read.

**Test.** The script of this name, and `reads_that_share_a_stalled_attempt…` in `schedules/reads.rs`.
