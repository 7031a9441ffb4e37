# A table whose end stayed bad kept its rows lost

Status: fixed.

[The work on tables that cannot be opened](one-bad-table-keeps-all-rows-lost.md) found this, and left two tests that were
expected to fail.

## How it showed

One flipped bit at the end of a table cost every key from its first to its last, although its blocks of rows were sound. In
the newest table of notes it cost all the node's rows. A range stopped if no other replica had them.

## Cause

Only its end says where a table's blocks are, and which spans it clears. Working that out again had been rejected, since a
tombstone that is overlooked would bring cleared rows back.

## Fix

The store keeps a second copy of up to 16 KiB of each table's end, in `table-ends`. A repair lays that over a damaged end, and
goes on with the result only if all that describes the table then passes its checksums, and so does some block of its rows. Those
checksums are salted for each table, so another's spare does not pass. Bad blocks of rows are then emptied as before.

A spare has keys from the index, but no value, so purges are as they were. A small table of notes that has no rows is kept whole.

## Cost

Each table takes one more small file, which is written at the next flush and never synced. That was not measured. Earlier
releases ignore the folder, and no build needs it, so it is written at any cluster version.

## What is left

A table has no spare from its compaction until the next flush or start, which on an idle node can be long, nor after a power
cut just after it was written. An index that is bad further from the end costs its table as before.

## Tests

`crates/store/tests/damage/spare_ends.rs` has both former expected failures. The first no longer demands that all tables are
given up on the way, and tries three places. It also has an unreadable last sector in each table, and spares that are damaged or
foreign. None of this was played on real processes.

Fourteen older tests stage a large loss by damage to an end, which now cost nothing. Their assertions are as they were, and
their helpers `flip` and `hide` delete the table's spare first.
