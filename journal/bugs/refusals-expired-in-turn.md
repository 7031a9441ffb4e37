# A straggler with the last copy of a row never caught up

Status: fixed.

**How it showed.** At `5e233c81`, seed 152 of `ranges_come_back_from_second_faults_while_every_row_has_a_copy` ended stuck. Of the system range's five replicas, one was wiped, and three had lost the same row.
The fifth had that row, but was behind, and had other holes. The four refused each other copies for ever. No write was lost, and no answer was wrong.

**The test was right.** The straggler could give no patch as it was, since the others' note of missed writes had that key. But their backlogs were whole, and it had only to replay those. It did not ask for them.

**Cause.** A replica with holes prefers a copy, and replays blocks only once every holder that answers has refused it one. All those refusals had to be younger than `stranded_after`.
But it asks one holder at a time, and pauses after each. In this seed a refusal lasted 7.2 ms, and a pause with a round trip took 3.6 to 5 ms. So the first of three refusals had always expired when the third came.
With the default timing those are 2 s and 40 ms, so it takes slow answers, or long waits for one of the node's permits to copy.

**Fix.** Refusals are counted in rounds, and a round may take any time. It is complete when every holder that answers has refused. That holds until the latest refusal is as old as `stranded_after`,
and the next refusal then begins a new round. Whenever the old test held, the new one does. It chooses only between a copy and blocks, and says when a quarantine is in vain. It has no part in which rows are accepted.

**Cost.** One more instant in memory for each replica. After a slow round, a holder that refused early may by now have a copy to give, and the replica replays blocks first.

**What was rejected**, by reasoning alone.

- A longer life for refusals, or one that grows with the number of holders, only moves the limit. Nothing bounds the wait for a permit.
- Refusals that never expire would do for holes. But a replica whose blocks fill its memory uses the same test, and must ask for a copy again now and then.
- Leaving the old test to that replica would have left it the same bug.

**Wrong guesses.** That the simulator had taken the last usable copy, and that the wiped node counted as a holder that had yet to refuse. It was silent, and rightly left out.

**Tests.** `a_straggler_with_holes_replays_the_backlog_however_slowly_it_is_refused_copies` has the default timing, and holds each refusal for up to a second. With the old rule, which is the mutant `R11-refusals-expire`,
none of its five replicas is repaired in a minute. Seed 152 passes at `5e233c81` with this fix alone. No existing test was changed.
