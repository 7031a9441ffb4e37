# Retiring cluster versions 7 and 8

Status: current.

## The problem

At `f5448d2f`, shipped code named versions 7 to 9 or asked `has_witnesses` in 94 lines. Most guarded a second form of a
rule: a copy without a mark, a read with one witness, a node that may not move. Seals, mending and pairs of learners were
about to change those very rules, and each would have had to keep the old forms working, or break them unnoticed.

Folders of those versions must still open whole, and their journals hold attempts that are not finished. Some replicas may
have evaluated such an attempt already, so it must mean the same to the rest.

## The options

| | why not, or why |
|---|---|
| Keep serving at 7 and 8 | every later change pays for it |
| Refuse the folders, and send users through 0.9.0 | a disk that was set aside can return at any time, and a stored folder must open in every later build |
| Convert each folder offline | an unfinished attempt lies on several disks, so no one folder can be converted by itself |
| Serve beside 0.9.0 at version 8, and finalize at once | one upgraded node would end the whole cluster's way back, and shut out nodes of 0.8.0 unasked. For a moment two sets of rules would also run in one range, which the simulator cannot play |
| Raise `FORMAT` to 10, and finalize to 10 | the first sketch. An operator who overlooks the changelog, and upgrades one node as always, has a node that neither serves nor can go back |
| **Write version 9, hear no release that serves below it, and finalize to 9** | chosen. It takes the smallest step that cannot be undone, and 0.9.0 reads all of it |

So the two kinds of question part. "May I write this?" is always yes for the forms of version 9, and those checks are
deleted. "What does this attempt mean?" goes by its epoch as before, in twelve places. These now ask for a feature by name,
as do all checks of version 10. The handshake needed no new field: this build never names a version below 9 in its
greeting, so a member that does runs an older release.

The migration is one wish, which each member repeats until the map has it. Client requests and the backup wait for it.

## What went

Shipped code lost 640 lines and gained 350, many of which are only indented less. With tests and stories it is 1,654 and 661.

- The commands' allowances for nodes of 0.8.0, the relay that imitated one, and eight stories about such nodes.
- The rule that a node with a map of version 7 must not speak from a new address. It was the cause of a known issue:
  nodes that had all moved, and missed `finalize`, never found each other.
- The vetting of a learner's source, some 110 more lines. It served only moves that began at version 8. Such a learner is
  now marked as second-hand when it starts, and so is compared by the rule for all copies.
- Under version 8 a read waited for the end of a forked turn, since one replica gave its results. That now goes by
  `verify-all-writes` alone.

## Wrong guesses

- **I first stopped the scrubber until the migration,** along with the clients. But it is what clears a second-hand mark, and
  the system range, which must write the new epoch, can have marks. No seed showed a stall. I found it by reading.
- **The simulator's first seeds of the migration tested nothing.** Founding waited until all nodes served, so the
  migration was over before the first fault. It now waits only for their places, if the version is too old to serve.
- **`FORMAT` is overwritten in place, "which changes one digit".** Version 10 has two. A longer file needs its length
  updated, and a power cut between the two writes could leave a line that no build accepts. The second digit now takes the
  place of the line's end.

## Twelve mutants that only the old versions caught

Scripts that ran at two versions all passed at 9 and 10, so porting them looked free. But 12 of the 61 mutants that name such
scripts then survived: from version 9 on, a second rule makes up for the broken one in those stories.

| mutants | what catches them now |
|---|---|
| `R12-exceptions`, `R12-minority`, `R13-behind` | other scripts, which did so already |
| `W2-lapse`, `W2-lapse-answer` | a new script. A replica that replays no longer abstains, so it has one that is stranded |
| `R14-token-halt`, `R14-token-used-checkpoint` | a new script. An idle start is passed over, so it has one that went on in a range of five |
| `bug-void-scan` | a new script, whose scan belongs to a write |
| `W1-block`, `W1-detour`, `W1-detour-for-ever`, `W2-replayed` | their old scripts, but only since the mutants now also break the rules that make up for them |

The last row shows that those scripts can fail, and not that the rules are still needed. I found no schedule in which a
block has an effect that its reader must refuse, once blocks leave out what only one replica has found. The detour to another
holder may be dead code. I left it, since I have no proof.

## Evidence

- The committed folders of versions 7, 8 (two) and 9 open on real processes, reach version 9 by themselves, pass the audit and
  `check`, and are finalized.
- `scripts/upgrade/migrate.py` has 0.9.0 serve 1,000 transfers and two moves a second on five nodes. It upgrades one node
  too early and rolls it back, then kills all five and starts this build. In three runs of each version, on four shared cores,
  a write committed 0.7 to 2.0 s after the start. No transfer failed, and each audit was clean.
- 490 seeds from each version pass with faults during the migration.
- The rolling upgrade from 0.9.0, back and up again ran on three successive builds, with no error and clean audits. Their longest
  stalls were 60, 452 and 102 ms, so **the second failed** the limit of 250 ms. It stalled once during the rollback, and
  again 20 s after `finalize`, while the machine's load average was about 80 on 32 cores. That is the likely cause, but it was not shown.

The simulator can no longer make a client's attempt of version 7 or 8, since no node takes one. What those mean is tested only
by the folders, that script and unit tests. The mutant `Q2-absent-in-old-bundles` became a unit test for that reason.

## Not done: outcomes that name their other ranges

A recovery of lost ranges wants each outcome row to name the other generations of its transaction, so that one whose credit
is lost shows as torn. Appending a share's route would be a few bytes, and older readers ignore them. But it would not say what
the recovery needs:

- A route also names ranges in which the transaction only read or guarded. These have no trace of it, so a whole transaction
  would be called torn. A share does not know where the others write, so that needs a new form of shares too.
- A generation that was split or moved after the archive's last time is retired, and no later map says which keys it had. Its
  number means nothing in a restored cluster either.

Every transfer would pay for a form that its first reader would have to replace. Version 10 may change until it is released,
so the form should come with that reader.
