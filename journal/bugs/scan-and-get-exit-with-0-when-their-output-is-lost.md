# `scan` and `get` exited with 0 when their output was lost

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`scan-and-get-exit-with-0-when-their-output-is-lost.py`.

## How it showed

On a full disk, `tessera scan > FILE` saved some of the rows and `tessera get > FILE` nothing, and both exited with 0.

## Cause

`Common::print` dropped every error, where it meant to drop only that of a closed pipe. So did the completions, the help
and the version.

## Fix

All of them note a failed write. The command finishes its work, and then exits with 1 and says so, unless it has a
failure of its own to report.

## Cost

None.

## Test

`output_that_is_lost_is_no_success`, in `tests/commands/data.rs`.
