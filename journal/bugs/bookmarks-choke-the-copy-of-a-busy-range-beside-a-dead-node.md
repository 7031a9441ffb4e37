# Bookmarks choke the copy of a busy range beside a dead node

Status: fixed in part.

An independent, model-run test of the fixes to copies found this in a build between `9552655c` and the next release,
with `bookmarks-choke-the-copy-of-a-busy-range-beside-a-dead-node.py`.

## How it showed

One replica was dead, and another copied 200 MB at 100 Mbit/s under 2,000 transfers a second. The copy took 57 to 73 s,
against 32 to 36, and nothing committed in its last 18 to 25 s. At 60 Mbit/s, `9552655c` stops too.

## Cause

A copy that its range depends on now [sets bookmarks at once](source-keeps-restarting.md), and each lists all the
attempts that are remembered.

## Fix

Nearly all of that list was redundant. A bookmark also has the floors that its source has reached, and those rise although
the range forgets nothing. Both readers of the list already took an attempt under the floors as applied. So a bookmark, and
a request for a copy, now list only what their floors do not cover. No form changed, and it works before `finalize`.

That left the last second's attempts in each bookmark, and the copy took 41 s, where `9552655c` took 36 s on the same three
cores. Beside three other scripts it took 45 s, and commits stopped for six. So a bookmark of over 8 KiB is now followed by
chunks that get none, up to seven. That sends fewer bytes, but the script showed no gain: 41 s again, with no second without
a commit. Each figure is of one run, and the script looks only every four seconds. The rest of the difference is untraced.

## Cost

The receiver holds up to eight chunks and their tail in memory until a bookmark comes, where it held one.

## What is left

A range that depends on its receiver still forgets nothing until the copy ends. If that takes long enough, memory fills and
writes are refused, as in `9552655c` at 60 Mbit/s.
`a_range_takes_writes_for_as_long_as_the_copy_that_it_depends_on_lasts` is expected to fail.

**A fix that failed.** A receiver with holes was made to replay its source's blocks during the copy, and to forget what its
source had. That script then passed. But the receiver has no rows to apply those writes to, so its records were their only
second copy. In a new script the absent replica returns, and the source's disk dies before the copy ends. The range recovers
every confirmed write as it is, and with the change it never answered again. So the change was undone, and
`writes_that_are_confirmed_during_such_a_copy_outlast_its_source` stays as a guard. It had also needed an exception to the rule
that nobody replays an effect which only one replica has found.

A cure must move both replicas' records to their disks without forgetting them. That was not tried.

## Test

The script, `a_bookmark_does_not_grow_with_all_that_its_source_remembers`, and
`large_bookmarks_are_set_less_often_and_the_copy_goes_on_from_them`.
