# Bookmarks choke the copy of a busy range beside a dead node

An independent, model-run test of the fixes to copies found this in a build between `9552655c` and the next release,
with `bookmarks-choke-the-copy-of-a-busy-range-beside-a-dead-node.py`.

## How it showed

One replica was dead, and another copied 200 MB at 100 Mbit/s under 2,000 transfers a second. The copy took 57 to 73 s,
against 32 to 36, and nothing committed in its last 18 to 25 s. At 60 Mbit/s, `9552655c` stops too.

## Cause

A copy that its range depends on now [sets bookmarks at once](bug-source-keeps-restarting.md), and each lists all the
attempts that are remembered.

## Fix

**This is open,** and no fix has been tried. The change stays, since without it two of the storms of damage leave a
range stuck for good.

## Test

The script, which is an expected failure.
