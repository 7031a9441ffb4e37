# One node without the archive kept a new base from being written

Status: fixed.

An independent, model-run test of backups and the feed found it, with `one-node-without-the-archive-keeps-a-new-base-from-being-written.py`.

## How it showed

The archive's folder was unmounted on one node of three. The others shipped for it, but `backup now --base` never ended.

## Cause

The command kept to the holder that it had asked, and never looked at the failure in that node's report.

## Fix

It turns to a holder that reports no failure, if there is one.

## Cost

A holder whose failures come and go may write a base that another writes too. One whose mount hangs reports no failure, and is still waited for.

## Test

`a_holder_that_cannot_write_to_the_archive_is_asked_only_if_none_can`, beside the command.
