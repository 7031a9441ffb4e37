# When a change log may outlast its rows

Status: current. It closes what [gaps beside stuck attempts](gaps-beside-stuck-attempts.md) left open. The rules are C4 and W11 in [the protocol](../../docs/internals/moves.md#cuts).

## The problem

Three faults of the archive were known, and scripts for them showed three more. Each arises where a replica gives up its rows, and its log has times that no mark has passed.

| fault | how it was known |
|---|---|
| A straggler that had missed a generation lost all that it had logged beside a stuck attempt: a gap. | An expected failure. |
| A learner stopped waiting for marks that only needed a proof, so three moves in a row left a gap. | From the code. Its script failed at once. |
| An outvoted replica shipped its old log, with wrong sums. | A forged row on real processes. |
| After a dispute without a winner, both parties marked and shipped before their rows were compared. | The same run. A script shipped 91 for 11. |
| A log that outlasts a copy can be vouched for beyond its last proof. | By reading. The mark before a copy nearly always began that proof, but a stale replica makes none. |
| A power cut could undo the void of a log with hidden sums, and keep the new seal. | By reading. A script shipped 89 for 9. |

## One design for all

| option | verdict |
|---|---|
| The log travels with the copy. | It closes both gaps, and spreads false sums. A log is the node's, and has up to 8 GiB. Not built. |
| Marks name their exceptions, and the archive puts slices together. | A stuck add changes every later sum of its key, so readers would have to add up. It needs a new form of slices. Not built. |
| Marks wait for no proof, and unproved times are set aside. | Every move of a busy range could then need an operator. Not built. |
| A move's last step waits for the leaver's mark. | That is the exact condition. But a leaver often leaves because its disk hangs, and in that step the range still needs the old set. Not built. |
| **A log is worth what its rows were worth.** | Built, by widening three rules that existed. |

- **Stale rows are sound rows.** The log's end now goes by the frontier, which a replica already keeps for each span after it has missed a generation. The others keep a stuck attempt's writes until every holder has reached a time after the retirement. They keep them whole through a split, since after a merge nothing would show that a half is missing.
- **Outvoted rows are like those in quarantine.** Such a replica ships nothing, and its log is set aside when its rows go. That took one line, and brought the replay and the operator's command with it. To void at the vote would have been simpler, but an operator may yet keep that replica, and all three logs would then be void.
- **Whatever may not leave in a copy may not leave in a mark.** The two conditions differed by the fresh doubt, and are now one.
- **A learner's patience is for stuck attempts.** It no longer runs out while a majority have floors beyond its log's start, keep up and are not convicted. That needs no message.

## Wrong guesses

- I took the frontier's floors to be enough. But the generation that a split begins has no floor on a replica that died before it, so the log ended at time 0. Nothing shows afterwards that the old floor was reached before the new generation existed. So the replica notes that time at each change, and journals it while it is ahead of its floors.
- An exception may be applied already, and its record goes with the generation. Its late writes would then be added twice. The stale frontier now drops such exceptions.
- I meant to prove a straggler's sums by opening the marks' gate up to its latest write. If the copy is then abandoned, later sums would pass unproved. The proof now opens nothing.

## What it costs, and what is left

A replica that is outvoted now loses its unshipped log even if that was right, as it is when a row goes wrong just before it is found. With holes in both other logs that is a gap, which `tessera backup doubted --accept` fills. Before, it could be a wrong sum that nobody saw.
A replay cannot tell which acquittal voided a log, so it voids after each that the log has not seen.

The times since a stuck attempt began still count as lost in four cases: the replica is replaced while it is away, takes half a copy in a merge, lacks that attempt's body, or has missed over 4 MiB of such attempts. A gap also needs holes at one time in both other logs. Only the first two options above would close the first case.

**One gap was left, and is [closed since](a-learner-waits-for-the-leaver.md).** A leaver whose learner has given up on a stuck attempt may leave before its proof ends. If both other logs lack those times, that is a gap. Seed 72006443 of the harsh storms on `d20d2209` shows it: one disk was wiped, one replica took a copy, and the move ended 51 ms into the leaver's proof.
The learner could wait for stuck attempts too, since its move cannot end before them anyway. I had no time to show that no range needs that vote to get unstuck.

Seed 8500364 was a gap that nobody had analysed, in a run without excuses. Its build is gone, so it was not traced. Its note says that all three replicas took copies.

## Evidence

Each fault has a script and a mutant. The scripts for the split, the slow proof, the dispute and the power cut failed before their fixes, and the other two fail under their mutants.
24 random orders of copies among splits and merges left no gap and no false sum.
Five mutants survived my first scripts: hashes of sums had made a slow proof needless, an exception was lifted before its replica died, and a stale replica takes no checkpoint by itself, since its memory grows faster than its journal.
