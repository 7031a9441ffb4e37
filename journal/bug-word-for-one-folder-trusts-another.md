# A word of trust for one folder was taken by another

**How it showed.** A write was on n1 and n2 only, and n1 died. The machine of n2 rebooted, so n2 waited, and the operator saw that its folder was the right one. Before `tessera node trust n2` arrived, n2 was restarted on an
old folder, which n3 could not expose. The command ended the doubt about that folder, and the confirmed write was lost. `--rebooted` did the same if the machine had rebooted again on a restored disk.

**Cause.** The word named a node, and the operator meant a disk.

**Fix.** A life runs on one disk, and has a random id. So the word now names a life.

- The alarms spell the commands with `--life LABEL`, and `--rebooted` takes one label for each node. A node writes its label to its log as it starts. It obeys `Overrule::TrustLife` only if the label is its own.
- Without `--life`, the command first asks each node for its label, and sends that. So a call that is delayed reaches no later life.
- `tessera node trust NAME` without `--life` is refused if the node may have run on another folder. The life that the operator saw has raised the anchor, so an old folder on the same machine is short of it.
  The anchor keeps a note of that until the machine reboots, or a second start on the old folder would hide it. A folder of another member has another anchor, so the word is also refused while the map gives that name a member with a reprieve.
  The node applies the same rule to a ruling that names no life, as an older command sends it.
- `--rebooted` without `--life` needs no such rule. It has never covered a disk that is short of its anchor, and it is the operator's word that no disk at all was restored.

**What a second reader found.**

- The note went with the anchor when a disk was set aside. A node waited on an old folder, was started on the right one, and had that exposed by the peer which had met the old one. Back on the old folder it obeyed a word without a label,
  and a confirmed write was lost, on one machine and without a reboot. An anchor that has the note is now overwritten with a mark, and not removed. The mark vouches for no disk, and earlier releases take it for no anchor.
- A replica that waited for a lost member raised its alarm before its start was synced, and so before the life had raised its anchor. It now names nobody until then.
- The command gave the node 750 ms for its label, where the word had had 5 s. So a distant or busy node could not be trusted at all. It has 5 s again.
- The command of an earlier release said that a node had no doubt when the node had ignored its word. That call now fails, and says what to do.

**What remains.** A word without `--life` still trusts an old folder if nothing that the node can read tells of the life that the operator saw: the machine has rebooted since, or is another one, or keeps no anchors, or an earlier release has run there since.
The same holds for a folder of an earlier member of that name, until the node has heard of a map with the later one. `a_word_that_names_no_life_loses_nothing_after_a_reboot_on_an_old_disk` in `irreparable.rs` shows it, and is expected to fail.

No design that obeys a word without a label can close this. P is cut off in both runs, from the moment of the second run's snapshot until after X's last start. *First run.* A dies while it has no write that P lacks. X loses power, waits, and is rightly trusted. *Second run.* X's disk is snapshotted, and X commits a write with A alone before A dies.
X loses power and waits, unheard by P, and the operator looks at its disk. It then reboots from the snapshot, and the same command arrives. X and P have the same disks, memories and letters in both runs, and the command is the same.
Only the operator knows which start was meant, and did not say. To refuse in both runs is to demand the label always. That would break every script that gives the command today, so the alarms, the help and the runbook give the labelled form instead.
So this proof is narrower than [the others](bug-what-no-anchor-can-close.md): a cure exists, and was weighed against those scripts.

**Designs that were rejected.**

- A word without a label is refused for some time after a start. An operator can be slower than any such time, and a script that starts a node and trusts it would fail.
- It is refused only if the earlier life had waited. Every life that follows a reboot begins in doubt, and the alarm may be about a wait that has since ended, so this would spare hardly any case.
- `--rebooted` takes one digest of all the lives that wait. A single node that restarts would then void the word for all.

**Cost.** A script that trusts a folder which its machine knows to be old, or one of a node's two disks, must now pass the alarm's label. The command makes one more call, and fails if the node does not answer that.
The alarm about reboots grows by a label for each node. The admin API has one more ruling and two more fields in a report. The anchor has one more byte, where earlier releases wrote a zero and read nothing.
The wire version and the folder format are unchanged. A node of an earlier release has no label, and is trusted as before. While one of those waits, the alarm about reboots gives no labels at all.

**Tests.** `late_words.rs` of the schedules, with the mutants `bug-trust-life`, `bug-trust-unnamed`, `bug-trust-restart`, `bug-trust-unsynced` and `bug-trust-namesake`. `late_words.rs` of the command's tests plays the story on real processes, and three of the second reader's findings.
