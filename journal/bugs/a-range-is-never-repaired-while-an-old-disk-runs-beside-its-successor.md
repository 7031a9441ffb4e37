# A range is never repaired while an old disk runs beside its successor

Status: fixed.

An independent, model-run test of the core found this in a build between `9552655c` and the next release, with
`a-range-is-never-repaired-while-an-old-disk-runs-beside-its-successor.py`.

## How it showed

A needed disk was taken back on its old machine, while its node also ran on a new one. The ranges committed, but stayed
on two disks, and `status` said that they had no majority.

## Cause

A lost member does not ask for its name back while its successor runs. It votes, but the planner never counts a lost
member as up. [The fix that lets such a disk
return](a-disk-can-never-come-back-once-its-node-has-rejoined-at-a-new-address.md) brought this, and stays, since
`9552655c` loses the range.

## Fix

A lost member counts as up if it may run beside its successor, and answers. The planner used to go only by how long a
member had been lost. `status` shares that code, and so names no false obstacle. The dead disk is replaced first.

## Cost

None. No format changed.

## Tests

The script, and `a_disk_that_runs_beside_its_successor_makes_a_majority_for_repairs` in `placement/needed_disks.rs`.
