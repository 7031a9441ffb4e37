# An outvoted replica's part was believed

Status: fixed.

**Found by** harsh seed 7101411 of the simulator, which replays at `0743b525`.

**How it showed.** A read returned a wrong row after its replica had been outvoted. A schedule then showed an overdraft answered as committed in the same way.

**Cause.** The coordinator held the wrong replica's part. The second replica was behind and abstained, and the third died, so one witness was believed (W7). An open dispute forbade the abstention, but a settled one did not.

**Fix.** A replica that knows a fellow to be outvoted sends coordinators no abstention from any attempt that began before then. After a restart, that holds for all attempts from before the start. No format has changed.

**Cost.** Such a call may run out of time, and its client must ask again.

**Tests.** The first two schedules of `two_parts/outvoted.rs` fail without the fix. The seed draws another storm on later builds, so it could not be run with the fix.
