# Preimages for an absent node filled the journal

Status: fixed.

**Found by** an independent, model-run test of the core. Only cluster version 9 had it, and no release has.

**How it showed.** Three nodes had 700 ranges on disks of 64 MiB, and one was killed. After some payments, the journals of the others took 45 MiB, and writes were refused until the third came back. No row was wrong.

**Cause.** Each replica kept 512 [preimages](one-credit-before-a-stop-lets-copies-overwrite-both-right-balances.md) for the absent node, and every checkpoint repeated them. No budget covered that.

**Fix.** A checkpoint first shortens the longest lists, until all of the node's together fit into a quarter of `checkpoint_bytes`, which shrinks with the disk. A straggler's list keeps its oldest entries, or after a split or merge those with the lowest keys. No form has changed.

The first form of this passed the script, but not the schedule. A range that is idle after a split has no floor, and so kept its latest preimages for ever too. Those now share the budget.

**Cost.** A shorter list protects fewer of a straggler's rows from a wrong source. With one node away, a disk of 24 GiB has room for the usual 512 in about 1,400 ranges, and one of 1 GiB in about 60.

**Tests.** `the_preimages_of_many_ranges_for_an_absent_node_leave_room_in_the_journal`, and the script of this name.
