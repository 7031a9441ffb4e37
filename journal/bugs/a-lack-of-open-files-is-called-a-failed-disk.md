# A lack of open files was called a failed disk

Status: fixed.

An independent, model-run test of floods and failing disks found it, with `a-lack-of-open-files-is-called-a-failed-disk.py`.

## How it showed

One opening of RocksDB's file `CURRENT` got EMFILE. The node exited with 74, and advised replacing the disk.

## Cause

RocksDB opens that file to test its options. If the first opening fails and a second does not, it drops the cause and says that direct I/O is not supported.

## Fix

The store never asks for direct I/O, so those words mean that a failure has passed. It opens RocksDB again.

## Cost

Nothing.

## Test

`shortages::no_opening_of_the_stores_first_file_that_lacks_a_descriptor_is_called_a_failed_disk` fails each such opening of a real node in turn.
