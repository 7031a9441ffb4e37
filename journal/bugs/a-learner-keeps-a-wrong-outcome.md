# A learner keeps a wrong outcome from a source that is then outvoted

Status: fixed.

This is mended from cluster version 9 on. An independent, model-run test of every promise showed it on real processes, with `a-move-keeps-a-wrong-outcome-after-the-repair.py`.
Before that, one of 112,000 seeds on `e134cdac` had shown it:

    tessera-sim trace 970079894 --opted-out

## What happens

Node 1 has a planted balance of 4 in place of 100. Nodes 2 and 4 commit a payment of 96, and node 1 records it as declined.
A move then has node 3 copy node 1, with that outcome. The copy is installed 175 ms after the payment began, and the replicas find their difference 27 ms later.
Node 1 is outvoted and takes a fresh copy. Node 3 reports a check of zeros for the attempt, and is not among the outvoted. At the end it is a replica, and the replicas still differ on that outcome.

The wrong balance happens to equal the right one after the payment, so no later attempt shows a difference. That is probably why the seeds meet it so seldom: otherwise the next use of the account would expose node 3.

## What it can cost

One replica answers a read, so a question about that request could be told that a committed payment was declined. We did not look for such an answer in this run.
The seed has `strict-restarts` off, but none of the steps above involves a restart, so we assume that the default is affected too. The alarm about differing replicas is raised as usual.
`tessera check` and the weekly comparison both compare outcomes, so they should find it. We have not tried them on this case.

## Fix

A learner that hears of a dispute during its move becomes [second-hand](../decisions/witnesses.md), although it has copied its leaver (`mark_if_implicated`). All its rows and outcomes are then compared, and two witnesses outvote it.
A question about an outcome needs two witnesses meanwhile.

## Test

`a_learner_keeps_no_wrong_outcome_of_a_leaver_that_is_then_outvoted`, and the script.
