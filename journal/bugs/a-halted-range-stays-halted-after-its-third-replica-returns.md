# A halted range stayed halted after its third replica had returned

Status: fixed.

An independent, model-run test of every promise found it, with `a-halted-range-stays-halted-after-its-third-replica-returns.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

Two replicas differed while the third was away, and the range had been split meanwhile. The third came back with its disk, and the range still waited for an operator.

## Cause

It had missed a generation, so it needed a copy before it could evaluate anything. Nobody gives a copy during a dispute.

## Fix

It fetches the disputed attempt's body, and hashes the rows that it has (W9, `steps/testify.rs`). A check now also has a hash of the versions that were read, and old rows count only if both parties read just those.
Otherwise it could side with a replica that has lost a later write. If the key was written during its absence, an operator must still choose.

## Test

`a_third_replica_that_has_missed_a_split_settles_a_halt_by_its_old_rows`, and `old_rows_settle_nothing_if_they_are_out_of_date`.
