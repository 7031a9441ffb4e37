# A wrong row that a write scanned was not found

Status: fixed.

An independent, model-run test of [the witnesses](../decisions/witnesses.md) found it before they were released, with `a-wrong-row-that-a-write-scans-is-not-found.py`.

## How it showed

Twenty writes each scanned the wrong row. Their answers were right, but no dispute was opened.

## Cause

The coordinator acted on pages that differ only for a read, and a write's check does not cover its pages.

## Fix

It now has the key read for a write too (W9).

## Test

The script.
