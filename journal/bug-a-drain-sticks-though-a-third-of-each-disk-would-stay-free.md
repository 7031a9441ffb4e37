# A drain sticks though a third of each disk would stay free

An independent, model-run test of known bugs and leads showed this in a build between `9552655c` and the next release,
with `a-drain-sticks-though-a-third-of-each-disk-would-stay-free.py`.

## How it showed

A range of 60 MiB was said not to fit on a nearly empty disk of 128 MiB. It got through after about 90 s, and no lasting
hang was shown. `9552655c` does the same.

## Cause

It is probably the room that `headroom.rs` keeps for compaction.

## Fix

**This is open,** and no fix has been tried.

## Test

The script, which is an expected failure.
