# A step of the horizon that was longer than the retention stopped all writes during its notice

Status: fixed.

**Found by** seed 116 of the storms with wrong seals. No release has it.

**How it showed.** In a cluster at rest every attempt was refused for 0.8 s, until the client cancelled its request. The simulator called
that "an account holds no number", which first pointed at the seals.

**Cause.** The horizon had stood for 7.5 s at a retention of 1.8 s, and then leapt. Under version 11 the new limit of ages counts only after
a notice, but fences took the new horizon along at once. It was past the old limit, and a fence shuts out an age behind its horizon.

**Fix.** A fence's horizon goes no further than the limit that counts at the time. Outcomes and rows are dropped one notice later after such a step.

**What lost.** Capping the step itself would lose the time for which the horizon had stood, which it regains only at an eighth of the pace.

**Tests.** `writes_go_on_during_the_notice_of_a_step_that_is_longer_than_the_retention`, with the mutant `L2-fence-past-the-limit`.
