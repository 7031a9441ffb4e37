# A drain sticks though a third of each disk would stay free

Status: fixed.

An independent, model-run test of known bugs and leads showed this in a build between `9552655c` and the next release,
with `a-drain-sticks-though-a-third-of-each-disk-would-stay-free.py`.

## How it showed

A range of 60 MiB was said not to fit on a nearly empty disk of 128 MiB. It got through after about 90 s, and no lasting
hang was shown. `9552655c` does the same.

## Cause

A copy is counted twice if a table reaches across its span, since RocksDB then adopts it above the last level and writes it
again. A compaction cuts tables at the edges of ranges, but nothing started one, and none cuts a table that is still tiny.

## Fix

When a copy finds no room, the store writes out its buffers and compacts the tables that reach across that span, cutting
them at every edge however small they are. The next try comes five seconds later, as before.

Counting such a copy only once was rejected. If it did land above the last level, the node would refuse writes, and have no
room for the compaction that would end that.

## Cost

Each copy that finds no room may cost a compaction of all of level 0, also if it would not fit anyway. No format changes.

## What is left

If the ranges on both sides are written so fast that a buffer is drained within those five seconds, the copy is counted twice
again. That was reasoned, and not shown.

## Test

The script, and `a_copy_for_which_way_was_made_takes_its_room_only_once` in the store's `room.rs`, which first shows that
the copy does not fit.
