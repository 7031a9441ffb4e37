# An old disk from before a removal was never given the map

Status: fixed.

**How it showed.** In a script, n1 restarts and n4 is removed under TLS. Then n2 dies, and n3 starts on a disk from before all that, and sets it aside. The operator takes the disk back, since nothing else is left.
n3 never got the map, so n1 never read its letters, and the cluster stayed down.

**Cause.** It came with [the rule that a letter must show its reader's seals](absent-node-trusts-a-removed-one.md). n1 dropped the letters of n3 before it had looked at their boots. So it went on believing that n3 had the map,
and had met its boot, and sent neither. n3 could not read a letter from a boot that it did not know, and so never asked for the map.

**Fix.** A letter that lacks a seal can still show that its sender has not met the reader's boot (`answer_unsealed`, in `member/lineage.rs`). The answer then has the reader's chain. Such a letter can only take that belief away, and never give it.

**Test.** `an_old_disk_from_before_a_removal_is_given_the_map_once_it_is_taken_back`. A later rule gives that disk the map too, so the mutant `seal-unmet` is now caught by `an_old_disk_that_lacks_a_seal_no_longer_vouches_for_a_boot`.

**Cost.** None.
