# A node with an old map refuses valid commands

An independent, model-run test of known bugs and leads showed this in a build between `9552655c` and the next release,
with `a-node-with-an-old-map-refuses-valid-commands.py`.

## How it showed

Commands said that there was no such range or node, although current nodes were in `--addr`. `9552655c` does the same.

## Cause

Most commands go by the map of the first node to answer.

## Fix

**This is open,** and no fix has been tried.

## Test

The script, which is an expected failure.
