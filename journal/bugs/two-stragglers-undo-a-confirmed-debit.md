# Two stragglers undid a confirmed debit, and the money was spent again

Status: fixed.

**Found by** an independent, model-run test of the core, which began by reading the witnesses. Only cluster version 9 has it, and no release has.

**How it showed.** A transaction funded an account, and stayed unfinished because its other range lost its majority. The account was then debited to 0. Two stragglers replayed the debit first and the funding over it. With five replicas the account read 100 and paid again, in seven runs of seven. With three, the range halted. No disk or memory had any fault.

**Cause.** A block leaves out what a fellow has not applied (W6), and takes the fellow's list of checks as the evidence. But the lists for a peer that seems down, and for one that returns, have only some checks. A replica that had been suspended read one of these, concluded that its fellow had applied the debit without the funding, and wrote its block in that order.

**Fix.** A list says whether it is complete. Only a complete list shows that an attempt is unapplied, and only above its lower floors. In doubt nothing is left out, and the reader becomes second-hand.

**Cost.** One byte in each list.

**Tests.** `only_a_list_that_would_have_an_attempt_shows_that_its_sender_is_stuck_on_it`, and the script `two-stragglers-undo-a-confirmed-debit-and-the-money-is-spent-again.py`.
The schedule `a_straggler_does_not_replay_an_unfinished_funding_over_a_later_debit` fails without the fix. Five earlier ones did not. The replica must be frozen before it forgets, and stay so until its fellow has finished a later attempt, which takes many seconds of retries. No storm had found it.
