# A machine that was set back with its memory went unnoticed

Status: fixed in part.

**How it showed.** A virtual machine returned to a snapshot that included its memory, so the node carried on in the same boot. Its witness showed it for two seconds that its journal had come further. It took no notice, and
once the witness was away a read missed 20 acknowledged writes.

**Cause.** A chain of boots contained every position of its current boot.

**Fix.** A sighting of the current boot beyond what is synced counts as a rollback, and the disk is set aside. It costs one comparison for each letter.

**Test.** `a_machine_that_is_set_back_with_its_memory_is_found_out_by_a_witness_that_is_up`. The fixes below now pass that too, so the mutant `R14-set-back-length`, which takes out this comparison alone, is left to
`a_witness_whose_postmarks_cannot_be_checked_is_heeded_while_the_journal_is_short_of_what_it_saw`.

## A witness that was heard late

**How it showed.** In the simulator, the node's other ranges made its journal longer than it had ever been before its witness was heard. It then took no notice, and a read missed the lost writes once that witness was away.
A set-back that was found halted nothing either, although the node had by then committed other writes with the third replica.

**Cause.** Both histories have the same boot, and use the same positions. And only a replica that had recollected without a holder was ever halted, while one that is set back with its memory never recollects.

**Fix.** The node needs a number that it cannot raise without the witness. Whenever it reads a letter in a turn that will be synced anyway, it notes the sender in that batch. It tells each peer the last batch with such a note of it, and the peer keeps that with its sighting.
After a set-back, only a letter from that peer could raise the number, and the first one that comes shows how high it was. Whoever asks for a vote is thus a witness of it, however late it is heard. The notes are in the journal, so a kill after the set-back hides nothing.

A peer reads no letter that is behind its sighting, and answers it, so the node finds out within a round trip. It then waits a second for further witnesses, and halts each range in which it could have made a quorum without any of them.
So a machine that is resumed while all its fellows are up, and have seen it go on, is only refilled.

**What was weighed and dropped.**

- *A hash of the journal in each sighting.* The node would have to remember one for each position that an absent peer might name, and a peer would lose its evidence to the first letter from the other history.
- *Counting the peer's letters in memory.* A kill after the set-back would have lost the count.

**Cost.** A batch has two or three more bytes for each peer that was heard while it was open, and a letter has two more positions. No sync is added. Both are part of wire version 7 and folder format 6.
A range now halts after a set-back if a majority of its replicas, the node included, has not shown it, even if the range had lost nothing. The node then keeps its disk until another replica has heard of the halt, or until `tessera range resume`.

**Tests.** `set_back.rs` in the schedules, with the mutants `R14-set-back-*`. It has not been played on real processes, which cannot be set back with their memory.

## Two ways round it, by a kill

**A witness that had missed a removal.** Its letters are not read, but they count as proof that the node runs at its address. A node that had outgrown the witness and been killed could thus show it a new boot unchecked, and the witness gave up its sighting for that one.
The witness now makes the same comparison as the node, and takes on no boot whose disk lacks the last note of it. It also asks for the map of a sender that it will not read, since its answer would otherwise go unread in turn.

**A kill while the journal was still short.** The node was found out, but as an old disk, so a range that had gone on before the kill did not halt. An old disk has no anchor that fits it.
So if a boot ends short of what a witness saw, and no start since has been an [arrival](left-folder-meets-a-later-replica.md), the anchor was set back too, and that counts as a set-back.

Neither changes a format. The tests are `a_witness_that_has_missed_a_removal_is_heeded_after_the_node_has_been_killed` and `a_range_that_has_gone_on_after_a_set_back_halts_though_the_node_was_killed`, with the mutants `R14-set-back-unsealed`, `-news` and `-short`.

## A witness that had only listened

Such a witness now shows the set-back by [postmarks](witness-that-only-listened.md).

## What is left

Beside an absent witness [nothing can show it](what-no-anchor-can-close.md). A witness that has restarted knows only what it had journaled, which it does four times a second at most.

A witness that had only listened, or whose old letter comes again first, has only its postmarks to show. They fail it in three cases.

- *The node is killed less than a quarter of a second after its journal has grown past what the witness saw,* or before its next sync after that. The next life cannot tell the witness's letter from one whose record the kill took.
  `a_witness_that_has_only_listened_is_heeded_after_the_node_was_killed_just_as_it_outgrew_it` shows that, and is expected to fail. There the new life recollects the writes from the witness, but a range that had gone on without them would not halt.
  A record in every batch would shrink that time to a batch or two, and was not built.
- *16,384 letters to the witness were unanswered before the snapshot,* and the node has since written it as many as the other history did. `the_other_history_is_found_after_any_number_of_unanswered_letters` in `trail.rs` shows that, and is expected to fail.
- *The witness has had 16 broken runs of letters from the new history* before one of its own gets through. It then forgets the run that the other history ended.
  `the_other_history_is_found_after_any_number_of_broken_runs` in `trail.rs` shows that, and is expected to fail. Every letter carries the runs, so they need a bound, and the witness cannot know which of them to keep.

No bound on memory can close the second. Let the node write n letters of which it does not know which arrived, each of which could have been one of two. The snapshot may lie before any of them.
So the node must accept each of its own, and reject its alternative, and whoever had its memory could find out all n choices by asking about one after another. That memory therefore has at least n bits.
The node could instead stop writing to a peer that does not answer, but that peer would then have no evidence at all.

A node whose machine reboots after the set-back, while its journal is still short of what the witness saw, looks like one with an old disk. It is found out, but halts only the ranges that have gone on without a holder since that reboot.
