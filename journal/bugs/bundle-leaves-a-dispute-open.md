# A declined rider left a dispute open for good

Status: fixed.

**How it showed.** By reading, and then by a script: all three replicas of a range were up, and all three stayed disputed until an operator spoke. No answer was wrong.

**What happened.** One replica has a wrong row, and a second differs from it on an attempt over two ranges. The third is away until the other range has forgotten its part.
It must then choose between its fellows' rulings, and it took the one that equalled the ruling of its own part alone.
In a bundle the other range may have declined any other rider. Both fellows' rulings then say so, the third's part alone does not, and it equals neither.
A lone transaction had the same hole, if a guard failed in the other range and the wrong replica blamed an earlier one.

| option | verdict |
|---|---|
| The other range keeps its part until every replica has applied | No. One dead node would stop all forgetting. |
| Fellows keep the other range's part, and pass it on | It would have to be journaled with every effect, for a case that needs a wrong row. |
| **Judge only the first rider on which the rulings differ** | Chosen. One replica is wrong, so one difference shows which. No letter changes. |

On that rider the replica takes the ruling that its own part gives, or rejects the one that blames a guard of its own which it does not blame itself.

**What is left.** If the other range has failed that very rider, and the wrong replica blames a premise, an outcome row or an operation, the third replica still cannot choose, and the range waits for an operator.
A ruling does not say whose premise has failed, and an operation can fail by a limit that all ranges share.

**The alarm** for a bundle named its first rider and its first four keys, which usually had nothing to do with the wrong row. A check is one hash, and cannot show the rider.
So the alarm now names the attempt, and has four keys for each rider.

**Tests.** `two_parts/bundles.rs` and `the_third_replica_settles_a_dispute_over_which_guard_has_failed`, with the mutants `W2-borne-out-rider` and `W2-borne-out-guard`.
