# A range stayed halted although its two sound replicas were up

Status: fixed.

**How it showed.** It was found by reading, and then scripted. Replica 1 has a wrong balance. Replica 3 gives its part of a payment, and is killed before it applies it.
1 and 2 differ, and halt the range. When 3 was back it never applied the payment, so the dispute stayed open until an operator came.

**Cause.** The payee's range had heard that 1 and 2 had applied the payment, which is a quorum, and had forgotten it. So 3 could get no part from there.
Such a replica takes its fellows' ruling only if nobody contradicts it, and here they contradicted each other.

**Fix.** Between fellows that differ, a replica takes the ruling that its own part leads to by itself, if one of them has evaluated that (`borne_out_ruling`, in `agreement.rs`).
That fellow has seen the other ranges' parts, and they did not change the ruling, so these are two witnesses.

The other option was that a range forgets only once a quorum has applied the *same* ruling. That touches every attempt's path, must exempt withdrawn reads, and blocks the payee's moves for as long as the payer is halted.

**What is left.** If the payee's part fails too, and the wrong row makes an earlier guard fail, neither ruling is the replica's own. The range then waits for an operator.

**Test.** `the_third_replica_settles_a_dispute_that_the_other_range_has_forgotten`, with the mutant `W2-borne-out`.
