# A word of trust for one folder was taken by another

Status: fixed.

**How it showed.** A write was on n1 and n2 only, and n1 died. The machine of n2 rebooted, so n2 waited, and the operator saw that its folder was the right one. Before `tessera node trust n2` arrived, n2 was restarted on an
old folder, which n3 could not expose. The command ended the doubt about that folder, and the confirmed write was lost. `--rebooted` did the same if the machine had rebooted again on a restored disk.

**Cause.** The word named a node, and the operator meant a disk.

**Fix.** A life runs on one disk, and has a random id. So the word now names a life.

- The alarms spell the commands with `--life LABEL`, and `--rebooted` takes one label for each node. A node writes its label to its log as it starts. It obeys `Overrule::TrustLife` only if the label is its own.
- `tessera node trust NAME` without a label is always refused, and says what to check and where to find the whole command. A node refuses any ruling that names no life, and the protocol has no such ruling.
  The command of an earlier release would fill in a label by itself, unless a node's report tells it not to, so every report does.
- `tessera node trust --rebooted` is refused without labels too. It has never covered a disk that is a copy or is short of its anchor.

**A fix that failed.** At first `tessera node trust NAME` was refused without a label only if the node knew that it had run on several folders. The anchor kept a note of a change of disks, a mark kept that note when a disk was set aside, and the map told of a second folder.
A reboot or another machine left none of these, so the word still trusted an old folder there, and a confirmed write was lost. The note, the mark and the rule are gone.

**What a second reader found** in that first fix, and what still holds of it.

- A replica that waited for a lost member raised its alarm before its start was synced, and so before the life had raised its anchor. It now names nobody until then.
- The command gave the node 750 ms for its report, where the word had had 5 s. So a distant or busy node could not be trusted at all. It has 5 s again.
- The command of an earlier release said that a node had no doubt when the node had ignored its word. That call now fails, and says what to do.

**Why `--rebooted` needs labels.** For a while it found them by itself. It then lost a write if a disk was restored in place, and its machine rebooted, after the operator had looked.
`a_word_for_all_reboots_loses_nothing_if_a_disk_was_restored_since_the_alarm`, in the command's `late_words.rs`, plays that.

No design that obeys that command can close this. P is cut off in both runs, from the moment of the second run's snapshot until after X's last start. *First run.* A dies while it has no write that P lacks. X loses power, waits, and is rightly trusted. *Second run.* X's disk is snapshotted, and X commits a write with A alone before A dies.
X loses power and waits, unheard by P, and the operator looks at its disk. It then reboots from the snapshot, and the same command is given. X and P have the same disks, memories and letters in both runs, and the command is the same.
Only the operator knows which start was meant, and did not say. To refuse in both runs is to demand the labels here too.

**Designs that were rejected.**

- A word without a label is refused for some time after a start. An operator can be slower than any such time, and a script that starts a node and trusts it would fail.
- It is refused only if the earlier life had waited. Every life that follows a reboot begins in doubt, and the alarm may be about a wait that has since ended, so this would spare hardly any case.
- `--rebooted` takes one digest of all the lives that wait. A single node that restarts would then void the word for all.
- The refusal of `tessera node trust NAME` gives the present label. It would be pasted without a look at the folder.

**Cost.** Every script that gives `tessera node trust NAME` must now take the label from the alarm. The command makes one more call, and fails if the node does not answer that.
The alarm about reboots grows by a label for each node. The admin API has one more ruling and three more fields in a report, and refuses the two rulings that name no life. A node that is too old to have a label cannot be trusted by this command, and one that is too old to report its age needs its label.
The wire version and the folder format are unchanged, and an anchor that has the former note is read as before.

**Tests.** `late_words.rs` of the schedules, with the mutants `bug-trust-life` and `bug-trust-unsynced`. `late_words.rs` of the command's tests plays the story on real processes. There `a_word_that_names_no_life_loses_nothing_after_a_reboot_on_an_old_disk`
shows what the first fix left, and

**A second reader of the present fix** found, by reading, no word that is true when given and loses a write, and no wait that no word can end. Where no alarm gives a label, the node's log does.
Dropping the mark lost nothing. The mark vouched for no disk and accused none, so at `53d2c8e` too a snapshot that was restored after a disk was set aside looked like a reboot, and `--rebooted` covered it with or without labels. It only refused a word that is now always refused.

**A bug that the fix caused.** The node refused a ruling without a life before it had looked at the caller's role or the cluster's name, and wrote no audit line. The short runs of promises 32 and 49 found that. The refusal now comes after those checks,
and `a_ruling_that_names_no_life_is_told_why_it_has_changed_nothing` demands its line.
A second reader found [the same for two other refusals](stray-word-leaves-no-audit-line.md).
