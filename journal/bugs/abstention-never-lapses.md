# An abstention never lapsed, and a wrong balance made money

Status: fixed.

**How it showed.** It was found by reading, and then scripted. Replica 1 has 90 in place of 10. An overdraft of 50 stands behind a slow payment, and passes it on 1 alone.
Replica 2 is catching up just then, and abstains. It then becomes current, and rightly waits, as 3 does. When 3 is killed, the payee's range credits 50.
No two replicas were ever in trouble at once, so a rolling restart could do it.

**Cause.** [One part is believed](../decisions/two-parts.md) if its sender and the abstainers are a quorum, and the rest are absent. Absence was judged at that moment, but an abstention stayed for as long as the attempt waited.

**Fix.** Replicas and coordinators drop all abstentions whenever they chase an attempt, before they weigh what they have heard, and ask those voters again. Absence is weighed when the answer comes.

I also considered a message that takes an abstention back. It can be lost, and the voter would have to remember whom it has told. A lifetime would be one more timer.

**Cost.** An attempt that waits beside an abstainer costs a question and an answer for each chase. An attempt that has two parts costs nothing.

**What is left.** An abstention still counts until the next chase. Another voter's word within that pause can meet one that is out of date.

**Test.** `an_abstention_does_not_outlast_its_reason`, with the mutants `W2-lapse` and `W2-lapse-answer`.
