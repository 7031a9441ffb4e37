# A replica believes a fellow against its own part

Status: fixed.

This bug is fixed. It made money, and needed a wrong row on one replica.

**Who found it.** The simulator, once other work had changed its schedules. At `1719ece2`, run seed 151 with
`--harsh-wrong-rows --planting forged --without late-fences,wipe,bad-block,disown`.

**How it showed.** A payment of 52 was credited in one range and declined in the payer's.

**Cause.** One of the payer's replicas lacked the balance, and declined. The second applied the payment. The third had
abstained, and later found that the guard held. After a pause, it took the second for absent, and heard the first one's
ruling. That ruling and its own old abstention were a quorum, and its own part was not among those that could contradict.
So it declined too, and the two outvoted the replica that was right.

It had abstained because the payee's range had forgotten the payment, and so could give no part. The bug is as old as W2.

**First fix, which was not enough.** A replica worked out the ruling from its own part and the other ranges' parts, and
believed no lone ruling that differed. That cured the seed, where one unseconded part of the payee's range was at hand.
Two scripts still made the sound replica follow the wrong one: usually it has no such part, and it may hear the ruling
before it has evaluated its share.

**Second fix.** Its own part alone refutes a commit that it does not allow, and the failure of a guard of its own that it did
not find. It abstains only once it has that part. It then waits for the third replica, and its part decides between the two.

**Wrong guess.** Waiting for the part before every ruling failed a script in which an operator ends three orphans in one
queue. A bar is therefore still believed without a part.

**What remains.** A fellow's bar, or its failure of an operation, is refuted only with the other ranges' parts. A wrong
outcome or a wrong operand can cause those. No script or seed has shown that case.

**Test.** `two_parts/forgotten.rs`, with the mutants `W2-refuted-ruling` and `W2-ruling-before-part`.

## Half of the fix was taken back

A replica was also made to abstain only once it had a part. With that, `a_rolling_restart_under_load_causes_no_error` failed in half of its runs on real processes, though every script and seed passed.
Attempts on one key waited "for a part that another range has lost" for as long as the third node was away. Why they never got their own part is not known.

So that condition went again, and a replica that had yet to evaluate could still believe the wrong fellow.

## Why it stalled

The attempts did get their parts, but one at a time. An attempt is evaluated only when the one before it in its queue is applied, and
nothing weighed its ruling again until its next retry, for which the pause grows to 4 s. Before, a whole queue came by its rulings in one round of retries.

A script shows it: ten payments wait on one key of a late replica, the payee's range has forgotten them, and the third replica is dead.

| | the ten payments are applied | rolling restarts that fail, on a shipping build |
|---|---|---|
| abstain only with a part | about two every 4 s, the last after 22 s | 6 of 12 |
| believe at once, and review | all at the first retry | 0 of 64 |

No earlier script had a *queue* on a late replica whose fellow had forgotten nothing. If the fellow has forgotten, a block brings the effects.

**Wrong guesses while scripting.** With the third replica cut off late, the fellows forgot and the late one replayed a block. And while the script only
dropped single messages, both builds took 4 s a payment: a replica that has seen no gap in its packets asks only about the head of a queue. A real loss always leaves a gap.

## The cure

| option | result |
|---|---|
| Wait for the part, and weigh again right after evaluating | Not built. The rest of the queue would go on asking, and after 4 s be reported as orphans, which an operator may end although a fellow has committed them |
| Believe at once, and weigh everything again after evaluating | Not built. The third replica may be back by then, and each attempt would again wait for a retry of its own |
| **Believe at once, and drop the ruling only if the evaluation refutes it** | Chosen. Nothing is applied unevaluated, so the review is never too late, and among sound replicas it changes nothing |

## Bars and failed operations

The case under "What remains" was real. Two scripts lose a payment by it: a balance that is no number fails an add, and a missing one fails a premise.
No part can refute those rulings. A bar does not say in which range the premise failed, and a limit that the ranges share can fail any add.
Refuting them all the same would stall sound replicas whenever a premise fails in the other range.

So from cluster version 10 on a fellow sends its check (W1) ahead of its ruling, and a ruling for which it has read other rows is refuted.
A restart used to erase the hash of those rows, so it is now journaled for such rulings. A part now also refutes the failure of another
range's guard, if it has a bar or an earlier guard that fails.

- **Failed: opening a dispute over every such check.** Two scripts never got their block, since a dispute stops forgetting. A replica that
  will get its parts anyway now leaves the comparing to the lists. One that is stuck opens the dispute, so that the alarm names the key.
- **Failed: journaling the check of every attempt that did not commit.** Declines are common, and a script needs a restart to cost a declining replica
  part of its check. A part can judge those, so they need none.

**Limits.** A fellow that is second-hand sends no hash, and nor has one whose only wrong row was tallied out of order. Its bar or failed operation is then
believed, as a lone witness's word is. So is a ruling that arrives unasked, as at a delegate that has restarted, if the answer to the question is lost.

**Tests.** `two_parts/forgotten.rs`, with the mutants `W2-ruling-before-part`, `W2-abstention-after-part`, `W2-rows-behind-ruling` and `W2-rows-unjournaled`.

Those hashes and their two mutants have since [given way to a cure of the cause](bug-a-range-forgets-on-a-wrong-replicas-word.md), which has none of these limits.
