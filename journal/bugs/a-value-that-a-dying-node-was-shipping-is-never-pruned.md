# A value that a dying node was shipping was never pruned

Status: fixed.

An independent, model-run test of power cuts and size found it, with `a-value-that-a-dying-node-was-shipping-is-never-pruned.py`.

## How it showed

A node was killed while it wrote an object to a folder. A customer was later erased by the book, and the value stayed in a file `NAME#1` for ever.

## Cause

The library writes each object under such a name first, and listings leave those out. So no prune saw them.

## Fix

A prune of a folder deletes those files once they were last written longer ago than `--keep`.

## Cost

The age goes by the file server's clock. If that is far behind, a prune can make an upload fail, which is then repeated. In a bucket, the pieces of a large upload that was cut short still stay, unless a rule of the bucket aborts them.

## Test

`a_prune_of_a_folder_leaves_no_old_upload_and_no_empty_period`, in the archive's tests.
