# A repeated `tessera node trust` took back an old disk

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

The plain command still takes a disk back in one case, for which it [was first meant](bug-right-disk-set-aside.md): the node has no other disk, a range needs this one, and it is *untried*. That is, it was known to be old or a copy when the node
started on it, and the first letter exposed it, within the five seconds of a request and before any ruling. The word can then be about no other disk, and has not been given for this one since that start. The command finds the label in the node's report.
A disk that was taken back is never untried when it is set aside again, so this does not repeat either.

**What remains.** An operator who gives the plain command for an untried disk without reading `tessera status` takes it back although a peer has exposed it. So does one who answers the alarm of an earlier life, if the node has restarted since,
or the alarm of a node that heard no peer at all and is exposed within five seconds of its start. In each case the operator has vouched for that very disk, and the command says what it did.

**Designs that were rejected.**

- The ruling names the member whose disk is to come back. A disk that is taken back and set aside again is the same member's, so a repeat would take it back against new evidence.
- `--set-aside` has no value, and the command looks the disk up. A repeat would find the heir's disk, and exchange the two again if ranges need both.
- A candidate takes its disk back at either ruling. That leaves the race with the witness who returns.
- The simulator's operator speaks once for each node. That would only make such seeds rarer. It still repeats itself, and so keeps testing this.

**Cost.** The admin API has one more ruling, two more fields in a report and one in an answer, and the command has one more flag. A script that took a disk back with the plain command must now pass the label, unless the disk is untried.
With `--json`, `trusted` is false if nothing changed. The note of a disk that is set aside has two more fields, within folder format 5, which is not yet released.

**Tests.** In `wrong_folders.rs` of the schedules, `trusting_an_heir_twice_leaves_its_old_disk_aside` (mutant `bug-trust-twice`), `a_disk_that_is_exposed_just_before_it_is_trusted_stays_aside` (`bug-trust-late`),
`a_repeated_ruling_takes_back_no_disk_that_was_set_aside_anew` (`R18-label` and `R18-label-candidate`), and those of the three `R14-untried` mutants.
On real processes, `a_disk_that_was_given_up_is_taken_back_when_a_second_one_dies_during_the_refill` repeats both commands, and `a_word_that_comes_after_the_disk_was_found_to_be_old_does_not_take_it_back` plays the race.
