# A repeated `tessera node trust` took back an old disk

Status: fixed.

**How it showed.** On commit `c483f53`, `tessera-sim trace 400000989 --without late-fences` ended in "needless halt: m1 halts a range, though no old disk has missed a witness".
The seed plays differently on later commits and passes there, though the bug remained.

1. The disk of n1 was set back. A peer exposed it, it was set aside, and the machine joined again as n5, its heir.
2. During the refill the heir lost power while n2 and n3 were down. Its replicas waited for witnesses, of which n1 was one.
3. The simulator's operator gave `TrustDisk` to end that wait. It gives the ruling once for each range that waits, so the node got it more than once. The trace does not show rulings, but it shows a wait end and the node exit with `Reinstate` at the same instant.
4. The first ruling ended the wait. The next exchanged the disks, and n1 voted from a disk that was known to be old, without n2.
5. n2 returned and showed what the disk lacks, and two ranges halted.

**Cause.** One ruling had two meanings. `Member::overrule` took `TrustDisk` for "take back the disk that was set aside" if a range needed that disk and no replica was in doubt, and otherwise for "trust the disk that runs".
So the command was not idempotent: it removed the very doubt that gave it its harmless meaning. An operator who repeated it put an old disk in service, and so did a single command if the wait ended by itself just before it arrived.
A candidate had the same fault. A wait also ends when the witness returns and exposes the disk, and a command that arrived just then took back the disk that had been shown to be old. The command printed the same sentence in all cases.

The halt is right, since an old disk did vote without a witness. The simulator's rule is right to complain too, since its operator never meant to take a disk back. Only its wording misleads here.
Excusing every halt after a `Reinstate` would hide the bug.

**What it could cost.** A halt was shown. Writes that only the absent replica has may be lost as with any old disk that is trusted, but that was not shown: in the one script that tried, the third replica was behind, and the read got no answer. No disk is deleted.

**Fix.** `TrustDisk` only ends doubts, on a member and on a candidate. `Overrule::Reinstate` takes a disk back, and `tessera node trust NAME --set-aside LABEL` sends it. The label is the id of the life that set the disk aside.
The alarms give it, and the operator types it. A node obeys only if its disk has that label, and checks the note in the folder again before it renames anything. Each node answers whether the ruling changed anything, and the commands print that.

**A fix that failed.** At first the plain command still took a disk back in one case, for which it [was first meant](right-disk-set-aside.md): the node had no other disk, a range needed this one, and the first letter had exposed it
within five seconds of the start. The word was thought to be about no other disk then. That lost a confirmed write on real processes:

1. Alice spent her 100 on n1 and n2 while n3 was down, and n1 died.
2. The right folder of n2 was moved, so n2 waited, and the alarm named `tessera node trust n2`. The operator was right to give it.
3. Before the command came, n3 returned, and n2 restarted on an old folder. n3 exposed that at once, and n2 set it aside.
4. The command took the old folder back, although nobody had vouched for it, and Alice had 100 again.

In the story for which the exception was kept, n2 also starts on a disk that lacks a life which n3 has met, and gets the same command. Only the operator knows which of the two disks is right, so the command must name it.
The reproduction of that story was written before there were labels, and now gives the command that the alarm names.

**What remained.** The plain command named a node and no disk, so it could still end the doubt about an old folder that no peer exposed. That is [a bug of its own](word-for-one-folder-trusts-another.md).

**Designs that were rejected.**

- The ruling names the member whose disk is to come back. A disk that is taken back and set aside again is the same member's, so a repeat would take it back against new evidence.
- `--set-aside` has no value, and the command looks the disk up. A repeat would find the heir's disk, and exchange the two again if ranges need both.
- A candidate takes its disk back at either ruling. That leaves the race with the witness who returns.
- The simulator's operator speaks once for each node. That would only make such seeds rarer. It still repeats itself, and so keeps testing this.

**Cost.** The admin API has one more ruling, one more field in a report and one in an answer, and the command has one more flag. A script that took a disk back with the plain command must now pass the label.
With `--json`, `trusted` is false if nothing changed. The note of a disk that is set aside has one more field, within folder format 5, which is not yet released.

**Tests.** In `wrong_folders.rs` of the schedules, `trusting_an_heir_twice_leaves_its_old_disk_aside` (mutant `bug-trust-twice`), `a_disk_that_is_exposed_just_before_it_is_trusted_stays_aside` (`bug-trust-late`), and
`a_repeated_ruling_takes_back_no_disk_that_was_set_aside_anew` (`R18-label` and `R18-label-candidate`).
On real processes, `a_disk_that_was_given_up_is_taken_back_when_a_second_one_dies_during_the_refill` repeats both commands, `a_word_that_comes_after_the_disk_was_found_to_be_old_does_not_take_it_back` plays the race,
and `a_word_for_the_right_folder_does_not_take_back_an_old_one_that_was_started_since` plays the story that broke the first fix.
