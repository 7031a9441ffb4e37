# A learner waits for the leaver's mark

Status: current. The rule is C4 in [the protocol](../../docs/internals/moves.md#cuts).

## The problem

A storm had [a gap without a script](logs-that-outlast-their-rows.md#what-it-costs-and-what-is-left). A learner stopped waiting for the others' marks, since an attempt was stuck.
When that ended, the leaver's mark needed a proof, and the move needed only 240 ms. `a_proof_that_waits_for_a_stuck_attempt_leaves_no_gap` stages that, and had a gap of 2.7 s.

## The options

| option | verdict |
|---|---|
| The move's last step waits for the leaver's mark | Any holder may ask for that step, and only the learner knows which time matters. It needs a new message, and slows every move. Not built. |
| The leaver's unproved times are set aside | It needs an operator. Not built. |
| The learner waits for stuck attempts too | Built. It deletes a condition. It did not close the gap by itself. |
| The learner also waits for the leaver, and not only for a majority | Built. A mark does not say that the log before it has no hole, so two replicas that have just taken copies are a worthless majority. |

Waiting for a stuck attempt costs nothing that I could find. A learner's vote counts only in the joint generation, which also needs the old set's majority, and that generation cannot end before the attempt does.
A move counts against `moves-per-node` in either step.

## A wrong guess

With both changes the script failed exactly as before. The learner tells a replica that has fallen out from one that is proving by how far its floors trail the learner's own.
When a stuck attempt ends, the learner's floors leap by the whole time of the wait, and the others' reports come a moment later. In that moment all three seemed to have fallen out.
So a learner now remembers when each last kept up. The earlier rule for proofs had the same hole.

## What it costs

A leaver that is present and keeps up, but whose proof never ends, holds its move back until it stops or falls behind. That takes a store that hangs during a proof, in a range that then gets no write.

Two scripts had staged their stories through the learner's giving up. One now gets its attempt stuck after the marks, and the other runs under version 9, which still gives up. Both keep their mutants.
500 storms with an archive and moves, and 500 harsh ones, had no failure.
