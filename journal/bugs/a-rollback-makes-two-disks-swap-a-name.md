# A rollback made a node's two disks swap its name for ever

Status: fixed.

An independent, model-run test of the operator's tools found this, with
`a-rollback-makes-a-nodes-two-disks-swap-its-name-for-ever.py`. Before `finalize`, a disowned disk and its successor at
a new address both ran 0.8.0. They took the name from each other 20 times in 30 epochs. No loss was seen.

**Cause.** [The fix that lets such a disk
return](a-disk-can-never-come-back-once-its-node-has-rejoined-at-a-new-address.md) kept its right from version 8
on. But 0.8.0 speaks version 8 too, and takes it for granted that a lost member which has not moved shares its
successor's address, so that only one of them can run.

**Fix.** The right is kept from version 9 on. Before that the join waits while a range needs the disk, and then ends
the right, which gives the map that 0.8.0 would write.

**Cost.** Until `finalize`, the old disk cannot be taken back once its successor has joined elsewhere, as in 0.8.0. So
the script now passes by its branch "the old disk was not taken back".

**Test.** `needed_disks::at_version_8_that_join_waits_too_and_then_ends_the_right`.
