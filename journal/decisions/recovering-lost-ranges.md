# Recovering ranges that have lost their majority

Status: current.

When two of a range's three disks die, its keys are gone, and with them all backups and the feed, since no later cut is
whole. The only way on was a new cluster. `tessera range recover` writes the slice that the archive lacks, and founds those
spans anew from the archive, while the other ranges go on.

**Invariant.** Every transaction is whole, absent, or listed as torn. The books are off by exactly that list. No resent id
pays twice. The rows equal a replay of the feed.

## The design

The map holds one `Loss`, whose stage only advances. Each stage is one guarded epoch, so the command can be killed and
run again, and two commands cannot both choose. The replicas gain six [rules](../../docs/internals/recovery.md#lost-ranges). All else
is in the command, in `archive`, and in the pure crate `recovery`, which the simulator drives too.

1. **Close.** One epoch disowns the named nodes, and lists the generations of each range that has no quorum without them.
2. **Collect.** Every other member answers once that epoch is synced. First all list the stricken attempts that they have not
   applied, with their bodies. Then all say what they know of exactly those.
3. **Settle.** One epoch carries the plan itself, share by share, and a time T above all that any replica knows. An attempt
   keeps a ruling that anyone has, or that follows from the parts of all its ranges. Otherwise it writes nothing. The healthy
   hub of a star still decides, and the plan rules only for its lost spokes. From here on the other ranges are free.
4. **Fence the archive.** A note names the lost writers' objects that count. The command lists, stores the note, lists again,
   and stores a second. Readers look for notes after their own listing, so whatever one has used is in the second.
5. **Draft.** The command goes through all transactions from where the lost keys' slices end, merged with the survivors' logs.
   A log counts only if it has had no break since then. Tallies are added as deltas. A body that a survivor holds is run without
   guards if its version has a trace anywhere, or its ruling is known. The draft is a note, whose hash the operator accepts.
6. **Accept and refound.** One epoch records the hash. The command publishes the slices, has three members load the cut at T, and
   writes the epoch that gives them a new range. It exits with 0 after a read of each span, and `backup now`.

A further death before step 6 begins again at step 1, and keeps what the plan has settled.

## Outcomes count their writes, and name no ranges

The first design had each outcome name up to three other generations. But the map forgets a generation when it retires, and a
loss sets off repairs all over the cluster. An hour later most names between A and T mean nothing, and one cannot tell a lost
range's ancestor from a healthy one. A range that is only read also leaves no trace, and would make its transaction look torn.

So a committed transaction over several ranges records how many keys it writes, in one byte. It is torn if the archive has fewer
writes under its version, or has writes and no outcome. That needs no map, and is exact for any width.

## Wrong guesses

- **A new replica that votes at once suspects its disk,** since until now only a lost journal could bring that about. So
  all founders waited for each other for ever. They now begin as after a power cut, and need only each other's answers.
- **The report called a whole transaction dropped.** A survivor that lagged still held it, while the other range had forgotten it
  and the dead had shipped it. The draft now looks for traces from the oldest such attempt on, and the audit checks that list.
  It also looks up each id's outcome, since the attempt may be a resend, and leaves out what may be the resend of a torn one.
- **"What the plan lacks has no vote."** A decision is not journaled, so an attempt that was heard to be invalid came back with a
  restart, and waited for the lost range for ever. One seed in 700 showed it. Its own range now ends it as if the lost one were gone.
- **A new range may begin to split before it has rows,** if all its founders have restarted since their loads. They then refused the
  second load for ever. They now take it for as long as the first generation is open.
- **Only the map knew that outcomes were lost,** so a restored cluster paid those ids again. Now the archive's note and every later base
  raise the cut's horizon to T.
- **A survivor that has taken a copy ships what follows it,** which leaves a gap among the lost keys' slices if the archive
  was away. Its later rows include writes that nobody can list, so the command refused. It now [replaces those slices](../bugs/bug-a-gap-in-the-lost-keys-bars-a-recovery.md).

## Measured

Single runs of `tessera dev --tls` on three shared cores, with a folder as the archive, and transfers going on throughout:

| cluster | lost | report | accept | torn | books |
|---|---|---|---|---|---|
| 6 nodes, 300,000 accounts, 2,000/s | 2 nodes, 2 ranges | 2.1 s | 5.7 s | 0 | the audit passes |
| 8 nodes, 100,000 accounts, 1,500/s, a move a second | 2 nodes, and a third after the report | 3.6 s | 6.6 s | 0 | the audit passes |
| the same with 1,000,000 accounts | 3 nodes, and with them all replicas of 3 of the 5 ranges | 4.1 s | not timed | 946 | off by 37, as listed |

## Left out

The system range, and a standby cluster. The plan must fit one row of the map, and the draft is held in memory.
