# Pruning a folder left every period behind

Status: fixed.

An independent, model-run test of the code against its libraries and services found it, with `pruning-a-folder-leaves-every-period-behind.py`.

## How it showed

An archive in a folder kept an empty subfolder for each five minutes that it had ever had, and every reader walked them all.

## Cause

A prune deleted only files. In a bucket a folder vanishes with its last object.

## Fix

A prune removes every empty subfolder of `slices`, including those that earlier releases left. A writer that finds its folder gone makes it again.

## Cost

A prune lists each period once more.

## Test

`a_prune_of_a_folder_leaves_no_old_upload_and_no_empty_period`, in the archive's tests.
