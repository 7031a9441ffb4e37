# A halted range held up the repair of others

Status: fixed.

The prototype of the witnesses showed it, with `a-copy-of-the-wrong-replica-confirms-an-overdraft.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

A node with a new disk took four ranges, each of which halted over a wrong row. Its other ranges stayed on two disks, sound ones too.

## Cause

A node takes four moves at a time, and the move of a halted range neither ends nor fails.

## Fix

The learner of a halted range turns its move back, if one of the range's nodes has as many moves as it may. The planner tries it again after its usual, growing pauses. An operator's own move is left alone.

## Cost

After a long halt, the range's repair may begin up to eleven minutes after the operator's word. A move that had reached its joint step before the halt still keeps its place.

## Test

`a_range_that_waits_for_an_operator_holds_up_no_other_repair`.
