# Replicas that differed on a wide attempt stuck without an alarm

Status: fixed.

**Found by** harsh seed 291.

**How it showed.** One replica had a wrong balance, and another had lost its disk. A payment over three ranges held its keys for ever. No range halted, so an operator had nothing to settle.

**Cause.** The payer's range applies nothing until the hub has ruled, and the hub believed neither of two different parts. Replicas compared only what they had applied.

**Fix.** A witness that is asked by a fellow about an attempt which both have evaluated answers with its check so far, and a difference opens a dispute.

**Cost.** One small message for each question about an overdue attempt.

**Test.** `two_replicas_that_differ_on_a_wide_attempt_halt_their_range`.
