# A range that outgrew its copy never moved

Status: fixed in part.

The work on [the rate limit](copy-outrun-at-the-rate-limit.md) found this, and left a script that was expected to fail.

## How it showed

Rows were added to a range faster than its sources' disks could read them, or than the writes left room for on the link.
Every copy was given up, so a drain or a repair never ended.

## Cause

A pass read the new rows too, although its tail had already brought them, and so never came to the end of the range.

## Fix

A source notes the highest timestamp that it knows when a pass begins. Any row that is later was applied since, and so is in
the tail. A pass that is outrun now goes on without those rows, which leaves it a fixed amount to send. Each chunk steps over
at most 16 times its size, and twice what was written during the last one, so the pass gains on the writers and never seems to
hang. A first copy that the rate limit has held back is still given up, and later ones leave rows out from their start.

## What failed

- **Leaving rows out only in a second try.** The first had then wasted 31 s, in which the range grew twentyfold.
- **An upper bound on the timestamps that are left out,** as a further guard. The rows that came while a chunk waited for the
  disk filled it.

A snapshot was not tried. It would hold up purges, and keep all the node's deleted rows for as long as the copy lasts.

## Cost

The source still reads the rows that it leaves out. No message or format changes, and no writer is slowed.

## What is left

Outcomes that have no version, as those of declined payments, cannot be left out.

A learner gets each write twice, as a share and in the tail. Over a link that cannot carry both, its copy is still given up.
`a_repair_ends_although_its_link_cannot_carry_the_writes_twice` is expected to fail. Having coordinators send a learner no shares
while its echoes took over 40 ms, or over 5 ms, did not make it pass, and was undone. Why it did not was not traced.

## Tests

`a_drain_ends_although_its_range_grows_faster_than_its_sources_can_read` passes with its body unchanged.
`a_repair_ends_although_its_range_grows_faster_than_the_writes_leave_room_on_the_link` also compares all the rows, and
`a_chunk_leaves_out_only_later_rows_and_only_so_many` has the real store.

Storms seldom outrun a copy. So a build in which every copy left rows out, set bookmarks and preferred a retained tail ran 750
new seeds with tiny limits: 250 each from 63500000, from 63600000 with quiet adds, and from 63700000 with old disks. None failed.
They went on from a retained tail 67 times.
That proves less than it seems to, since a copy that lacks a row may be outvoted and repaired without failing its run.
Neither change was played on real processes.
