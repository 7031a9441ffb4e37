# Recovering ranges that have lost their majority

When two of a range's three disks die, its keys are gone, and with them all backups and the feed, since no later cut is
whole. The only way on was a new cluster. `tessera range recover` writes the slice that the archive lacks, and founds those
spans anew from the archive, while the other ranges go on.

**Invariant.** Every transaction is whole, absent, or listed as torn. The books are off by exactly that list. No resent id
pays twice unless it is listed. The rows equal a replay of the feed.

## The design

The map holds one `Loss`, whose stage only advances. Each stage is one guarded epoch, so the command can be killed and
run again, and two commands cannot both choose.

1. **Close** (`--lost NAMES`). Every member that may speak must answer, or be named and silent. One epoch disowns the named
   ones, and lists all open generations of each range that is left without a quorum in any of them. It is refused for the
   system range, without an archive, and before version 10. Those ranges take no further change.
2. **Collect.** Each member answers once that epoch and all it has applied are synced. An attempt is *stricken* if its route
   names a lost generation. First all list the stricken attempts that they have not applied, with their bodies. Then all say
   what they know of exactly those: a decision, a ruling, or that it is gone.
3. **Settle.** One epoch carries the plan itself, and a time T above all that any replica knows. For each such attempt:
   - gone in a range that lists it: no entry, since the straggler replays it;
   - somebody knows of a commit: that commit, with each rider's ruling if anyone has it, and else `Stale`, which writes nothing;
   - a star whose hub is healthy: the hub still decides, and rules with its healthy spokes. The plan rules only for the lost ones;
   - otherwise *invalid*.
4. **Fence the archive.** A note names the lost writers and their objects that count. The command lists, stores the note,
   lists again, and stores a second. Readers look for notes after their own listing, so whatever one has used is in the second.
   The command waits until no living node has resolved writes of the lost spans that the archive lacks. A is where each span's slices end.
5. **Draft.** Once the healthy ranges have shipped up to T, the command reads all their transactions from the least A, merged with
   the survivors' logs. A log counts only if it has had no break since A. Tallies are added as deltas to the cut at A. A body that a
   survivor holds is run without guards if its version has a trace anywhere, or its ruling is known. The draft and the report
   are one note, whose hash the operator accepts.
6. **Accept.** One epoch records the hash. The command then publishes the slices, has three members load the cut at T, and writes
   the epoch that gives them a new range. Parts of bases in those spans that end after A, and were read before, no longer count.
   It exits with 0 after a read of each span, and `backup now`.

The replicas gain four rules:

- **L1** A replica of a lost range does nothing, and keeps its records and log. When its range is refounded, nothing of it is inherited.
- **L2** Until the plan, a stricken attempt is not run, and no commit is learned for it, or for an attempt whose body is unknown. It never gets a vote.
- **L3** The plan's decision and ruling replace whatever else is heard, and a lost generation counts as having applied (R12).
  A stricken attempt that the plan lacks is applied somewhere, or has no vote, so the usual rules end it.
- **L4** A founder of the new range is unfilled until it installs the cut, votes above T, and begins its log at T.

If a torn transaction has no outcome, coordinators treat ids from before T whose homes are in the lost spans as expired.

## Outcomes count their writes, and name no ranges

The first design had each outcome name up to three other generations. But the map forgets a generation when it retires, and a
loss sets off repairs all over the cluster. An hour later most names between A and T mean nothing, and one cannot tell a lost
range's ancestor from a healthy one. A range that is only read also leaves no trace, and would make its transaction look torn.

So a committed transaction over several ranges records how many keys it writes, in one byte. It is torn if the archive has fewer
writes under its version, or has writes and no outcome. That needs no map, and is exact for any width.
