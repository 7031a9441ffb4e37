# A leaver that was moved straight back gave its wrong row a majority

Status: fixed.

An independent, model-run test of copies and catching up found it, with `a-leaver-that-is-moved-straight-back-gives-its-wrong-row-a-majority.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

A range was moved off the wrong replica, and at once back onto it from another. An overdraft then committed.

## Cause

Both changes fell into one epoch, so the leaver never dropped its rows. It and the learner that had copied it were a majority with one history.

## Fix

A node that becomes a learner is marked as second-hand, whatever rows it has (`mark_if_back`). Only a copy of its own leaver or a comparison ends that.

## Test

The script, and the harsh storms, whose fault `move-back` orders such a pair of moves.
