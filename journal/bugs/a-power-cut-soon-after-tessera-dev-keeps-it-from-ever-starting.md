# A power cut soon after `tessera dev` kept it from ever starting

Status: fixed.

An independent, model-run test of power cuts found this. It cut the power five seconds after a confirmed write.
`dev.json` came back empty, and `tessera dev` exited at every start.

## Cause

The plan was written as a draft and renamed, with no sync. The nodes' own syncs made the new name durable, while its
bytes stayed in the page cache. Six other places had their own code for the same job.

## Fix

The crate `durable` has the one function that writes a draft, syncs it, renames it and syncs its folder, and one that
makes folders. The dev folder, the authority, the data folder's small files, the store and the log all use them.
`tessera dev --tls` also makes its authority again if a cut has left the folder without a key.

Giving `NOTE`, `USED` and a new disk's `FORMAT` drafts too failed three tests of full disks: a step that is repeated may
rename only at its end. They are written and synced in place, by the same crate.

Two writes stay as they were, since they run on the core thread: `FORMAT` is raised in place, which needs no room, and
`MEMBER` is not synced, since its loss only keeps an old disk for longer.

## Cost

A few more syncs at the start of `tessera dev`. A plan that an earlier build has already lost is not recovered.

## Test

`durable_files::the_plan_and_the_folders_of_a_dev_cluster_are_durable` records the renames and syncs of the real
command, and checks their order.
