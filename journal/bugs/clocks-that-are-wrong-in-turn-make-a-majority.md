# Clocks that were wrong in turn made a majority

Status: fixed.

**Found by** an independent, model-run test of [the fix for a stopped node's clock](a-stopped-nodes-wrong-clock-keeps-voting.md). `9552655c` has it too.

**How it showed.** No two clocks were ever wrong at once, yet timestamps jumped by an hour, and every payment with a deadline was declined. In one story a wrong clock's node stopped two seconds before the next clock went wrong. In the other, a paused node found a dead node's packets in its socket.

**Cause.** The median was taken over samples from different moments. Nothing bounds a sample's age, since a packet may lie in a queue for any time.

**Fix.** Samples can hold the median back, but cannot raise it by more than a second. Beyond that, the node notes its samples and probes their nodes. A clock that answers has been read before and after that moment, and its lesser reading counts. The median may then rise as far as two failure domains have both shown. The rule goes by the order of events, and by no age. A node that has just started needs no probe for a time that its own clock shows, since a packet that names its incarnation was written after the start.

**Failed fixes.** Dropping a sample that is ahead after three seconds left both stories. Any shorter time would leave them too. That rule stays, since it ends the probing of a dead node, and keeps its vote from joining two other wrong zones among five.

The first form of the recount had a resumed node refuse a late payment as in doubt, where it used to decline it. Two scripts in `deadlines.rs` showed that, and such a call now waits for the recount.

That form also probed at every start. The further packets shifted every schedule, and four scripts that have nothing to do with clocks then failed. Three of them rely on who wins a race. The fourth, `a_copy_adds_an_unchecked_credit_to_the_receivers_row_if_the_source_had_another`, made money from a wrong row.

**Cost.** After a start, a pause of a second or a real jump of the clocks, a node has the time one round trip later. No form is new.

**What it cannot tell.** A clock that is wrong, right and wrong again within one recount counts as wrong throughout. A recount lasts for one round trip, or for three seconds if a peer is silent.

**Tests.** `schedules/clocks/recounts.rs` with the mutant `clock-no-recount`, the tests in `clock/recount.rs`, and the scripts `a-wrong-clock-that-has-just-stopped-sides-with-the-next-one.py` and `a-paused-node-lets-a-dead-nodes-wrong-clock-vote.py`.
