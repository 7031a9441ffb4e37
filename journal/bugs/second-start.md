# A second start needed nine times what the node remembered

Status: fixed.

**How it showed.** A node that remembered 300 MB of attempts, and ran in 750 MiB, needed 2.8 GiB at its second start. With less it was killed before its first sync, at that start and every later one
(`testing/reproductions/crashes/a-second-start-needs-nine-times-what-the-node-remembers.py`).

**Cause.** To [bound the journal of a crash loop](../decisions/crash-loops.md), such a start wrote every record again in one batch, which is copied four times on its way. And a replay had turned each short effect
into a whole one beside its body, so every value was there twice.

**Fix.** A replay keeps short effects short, and so does writing a record again. A start puts at most 32 MiB of records into its first batch. If that is all of them, nothing has changed.
Otherwise the rest follow at once in the pieces of an ordinary checkpoint, and the trim after them. The new fact `Rewritten` marks each record that has been written again, so the next start goes on
with the unfinished checkpoint. Every life that completes one sync thus brings the trim nearer, and the records are written again once, however many lives that takes.

**Tests.** `a_start_with_many_records…` and `lives_that_are_too_short…` in `schedules/crash_loops.rs`, with the mutants `start-one-batch` and `start-afresh`. In the reproduction both starts take less than the life before.

**A fix that failed.** Not trimming at a start with over 64 MiB of records saved the memory, but left the journal of a crash loop without a bound again.

**Cost.** The journal has one more kind of fact, in format 5. With many records, a crash loop's journal holds them twice, and what the lives add until the trim.

**Second reading.** Someone who did not write this went through a crash at each point, and found no loss. A record's facts and its `Rewritten` share a batch. A start that finds nothing left to write
trims at once, before its boot has saved all that each replica had witnessed. That is safe because the node hands the trim and the boot to the log together, and they share one group.
