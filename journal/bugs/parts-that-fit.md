# Parts of another journal or history passed if they happened to fit

Status: fixed in part.

**How it showed.** Only in tests that made such parts by hand. A journal replayed a segment of another journal whose pages and batches followed on exactly. And a node started on a store from the other history of a machine
that had been set back with its memory. Either could give wrong answers.

**Cause.** A page had a number and a checksum, but did not say whose it was. A store named the [boot that had journaled its batches](another-nodes-store.md), and a machine that is set back with its memory goes on in the same boot.

**Fix.** A journal is known by what is in it. Its *hash* at a batch is a hash of that batch, seeded with its hash at the one before. The first batch has the member's random token and boot, so no two journals have the same.
A random id would not have done, since two histories of one journal share it.

- Each page has the hash before its group and the hash after it. A replay demands that each page agrees with the one before, so a mixture shows even within one group. That is damage to the journal, and the disk is set aside.
  A recycled segment needs no more care than it did, since its old pages have old numbers.
- The store notes the hashes at its mark and its reach, in the same atomic flush as those two. A start compares both with the journal's, and ends with code 65 if either differs or is missing (`node/src/pairing.rs`).
  If the journal starts too late to have either, the store's rows are not used, and it is only asked whose they are.
- A store that cannot be read has its tables given up without that comparison, and they could be taken back at a later start on the word of their author. So the first start that finds such tables leaves the journal's hashes
  beside them, in `journal-hashes`, and they are not taken back if they disagree (`store/src/damage/history.rs`).

A sound folder is never refused. The store is given only batches that are synced, so every hash that it has noted is of batches that any replay has too. A torn group is erased before another takes its pages.

**Tests.** In `crates/wal/tests/crashes.rs`: `a_segment_of_another_journal_is_refused_though_its_pages_and_records_follow_on`, `pages_of_two_histories_of_one_journal_are_never_replayed_together`, and, for sound journals,
`a_replay_gives_the_hashes_that_the_writer_gave_whatever_was_trimmed_or_torn`. In `crates/node`: `a_store_from_another_history_of_the_same_boot_is_refused`, the tests in `pairing.rs`, and
`tables_of_another_history_are_not_taken_back_although_they_were_given_up_before_any_start_could_read_them`. No machine was really set back with its memory.

**Fixes that failed.** None.

**Cost.** The data folder has format 6. A page's header still has 64 bytes, since four of its numbers now take 32 bits, and the page's number is where it was. The segments keep their names, so only `FORMAT` says which layout they have.
Each batch is hashed once more, and the store keeps the hashes of the batches since its mark in memory. A start reads the part of the journal that is in use once more, before the replay.
With journals of about 110 MB, five starts took 0.8 to 1.2 s both before and after, on a busy machine with a fast disk. A slow disk will show the extra read.

## A staged copy of the other history

**How it showed.** In a test that made one by hand. A machine that is set back with its memory draws the same random ids again, or is in the middle of the same copy, so both histories can seal other rows under one id. A replay installed
whichever it found. A *whole* store of the other history could bring such a copy too, and pass: staging moves neither the mark nor the reach, so both may lie before the point at which the histories part.

**Fix.** A seal has a hash of the rows of each of its tables, and the journal has the hash of the seal, in the batch of the install (`Fact::Sealed`). A replay discards a copy with another hash, and the install then finds its span lost,
as if the copy had been deleted. The replica takes a fresh copy.

**Tests.** `a_staged_copy_from_another_history_is_not_installed_although_it_has_the_same_name` in `crates/store/tests/foreign_parts.rs`. The simulator's store refuses any replayed install that has not been verified,
which catches the mutant `copy-unverified`. Real processes cannot stage it without a machine that is set back.

**Cost.** Each row of a copy is hashed once, and each install takes about 20 bytes more of the journal. The new fact and the seal's new field are part of format 6.

[A single staged table, and a kept folder](foreign-tables-are-taken-in.md), are now found out too.

## What is left

Tables are still known by names and ids that are drawn at random. So a single table of the other history passes in `rows-v2`, if it has the same number and size.
`a_live_table_from_another_history_is_not_read_although_it_has_the_same_identity` shows that, and is expected to fail. So does a single table within a kept folder,
as the expected failures in `foreign_kept_parts.rs` show. By reading, so do the kept folder of a copy that could not be installed, and a foreign staged table that also has a bad block. Given-up tables fall back on their author if neither file of hashes can be written or read.

No cure for those was built. The check of staged tables does not carry over to `rows-v2`: each start would have to read the whole store, and a mended table no longer has the rows that were noted of it.
RocksDB's checksums of whole files have the same two faults, and cannot tell a foreign table from one with a bad block, which today costs only the rows of that block.
An id that is made from a table's rows would do, but RocksDB makes the id itself, before the first row.

## An attack on the fix

A second person tried to have a sound folder refused or set aside, **and could not**. Two other bugs came of it: the whole store with a staged copy, above, and [a manifest that was read for ever](manifest-read-for-ever.md).

- One node of three was killed or stopped 332 times under load, mostly within a second of its start. Before about half of the starts its store was harmed: a manifest flipped or cut, a table flipped or deleted, its tables given up
  and made readable again, or the store deleted or replaced by an older one of its own. It never ended by itself or set its disk aside, and all replicas agreed afterwards. 343 more such starts were on an idle cluster.
- `a_look_at_a_damaged_store_gives_nothing_or_an_origin_that_it_once_had` flips, cuts and zeroes a store's files, and `Origin::peek` never says anything false.
- The `segments` decoder, with the pass for the hashes added, took 380,000 inputs in seven minutes, with overflow checks and without AddressSanitizer.
- Of 52 stories in `old-disks` and `lost-rows`, 48 passed and three open bugs showed. `a-resumed-range-leaves-other-ranges-stuck-for-ever.py` could not stage its fault on three crowded cores, with this build or the one before the hashes.
  Those that look for a page's number still find it.

Power cuts and full disks during a start were only reasoned about, beyond what those stories and the existing tests do.

**A third reader** found that the hash of a staged copy also had a replay delete a copy whose seal had only a bad bit, where [such a copy must be kept](unreadable-sector.md). Only a seal that passes its own checksum now counts as another history's.
`a_copy_whose_seal_has_a_bad_bit_is_not_taken_for_another_historys`, in the store's `damage/copies.rs`, fails without that.

**A fourth reader** attacked those two mends together, and found that [a copy of the other history got through if its seal was bad only for a while](bad-seal-hides-a-foreign-copy.md). That is fixed.
[Random damage](malformed-block.md#a-second-reading) to seals and staged tables, with the installs replayed, made no row wrong. By reading, a replay deletes only a copy whose seal passes its own checksum, so no damage has a sound one deleted.
