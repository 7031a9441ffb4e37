# Restarts made stragglers take copies, which left gaps in the archive

Status: fixed.

Two independent, model-run tests found that [the fix for copies beside a stuck payment](restarts-beside-a-stuck-payment-leave-a-gap-in-the-archive.md) was incomplete.

- That of the fixes to the backup wrote `quick-restarts-beside-a-stuck-payment-still-leave-a-gap.py`. The second node goes down just after the first is back, and the payment ends while the third is down. About 25 confirmed writes were in two logs, and never shipped.
- That of the operator's tools wrote `two-copies-and-one-lost-disk-leave-a-gap-in-the-archive.py`. Two stragglers take copies, and the third loses its disk. The feed had 10 of 40 writes.

**Cause.** A copy ends a log at its replica's floors, which trail its writes, or at a stuck attempt that the copy has. In all these scripts the copies were needless. The other holders had the missed writes in their backlogs' files, but ignored those after a restart.

**Fix.** While an archive is set, a node reads its backlog back at a start, if its journal says that some holder lacked what it last forgot. It already did so after losing rows. The straggler replays the blocks, and so logs every write. That needs no new form.

**Not taken.** A straggler could log the effects of its exceptions that come with a copy. But its peers have forgotten those by then, and it would not help with the trailing floors.

**Cost.** Such a start first reads the backlog, which is up to 1 GiB. That time was not measured.

**What was left.** A backlog is not synced, and has a budget. After a power cut or a long absence a straggler still takes a copy, which needed [another fix](copies-in-quick-succession-leave-a-gap.md).

**Test.** `stragglers_whose_fellows_have_restarted_log_what_they_missed` in the simulator's scripts, with the mutant `C4-restart-drops-the-backlog`.
