# The rows of an outvoted replica could be destroyed

Status: fixed.

A model-run reading of the journal and the code found it. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

It had not shown on real processes. An outvoted replica may be the right one, if an operator has chosen wrongly or the majority dates from before cluster version 9.

## Cause

Its rows were put aside only when a copy replaced them. They were deleted if the range moved away first, or if the node lacked room for the copy beside them. A node that was short of room also deleted those that it had put aside.

## Fix

They are put aside before a range leaves too, and are never dropped or deleted for room. None of this needs cluster version 9.

## Cost

What is put aside links all the store's tables, so it can come to hold as much room as the store had. A node without room for its repair stays damaged until its range moves or an operator makes room.

## Test

`rows_that_are_outvoted_are_not_dropped_for_room`, `rows_that_are_outvoted_are_kept_when_their_range_leaves`, and the test in `folder/old_files.rs`.
