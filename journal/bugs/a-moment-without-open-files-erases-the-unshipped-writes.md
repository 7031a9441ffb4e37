# A moment without open files erased the unshipped writes

Status: fixed.

An independent, model-run test of power cuts and size found it, with `a-moment-without-open-files-erases-the-unshipped-writes.py`.

## How it showed

While the archive was away, each node could open no file for a second. Each deleted its whole change log, and the archive got a gap over the outage.

## Cause

The log was built so that no call fails: it met every error by dropping all its files. It opens a file for each append, so it was the first to meet EMFILE, and deleting takes no descriptor. A failed read, at a start or for a shipment, dropped all up to that file.

## Fix

No failed call drops anything. A frame that cannot be written stays in memory, and is written again once its torn bytes are cut off. A sync reports its error, so the journal keeps those batches, and a start fails instead of passing over a file that it cannot open.
A file counts as damaged if it is missing, short or fails its checksum in two reads, or if reads have failed for a minute. At a start two failed reads suffice, or a bad sector would keep the node down. A lack of room, files or memory never counts; `budget::Failure` sorts errors for the log and the node alike.
Only the measurement of the disk decides when the log gives up room. Every loss of unshipped writes is logged as an error.

## Cost

A folder of the log that cannot be written now stops the node at its next checkpoint, as the store's would.

## Test

`calls_that_fail_at_random_lose_no_write_through_power_cuts`, in the change log's tests.
