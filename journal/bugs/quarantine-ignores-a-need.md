# A quarantine kept a range from committing, and had a sound replica replaced

Status: fixed.

These were found by setting off the [quarantine](absent-node-passes-on-lies.md) with no intruder, beside 26 other troubles in turn. None of those runs lost a write or needed an operator.

**How it showed.** n3 is in quarantine, and its copy takes 40 s.
- If the disk of n2 is short of room, every write is refused until the copy ends. So is every request to a coordinator that is cut off from n1. Without the quarantine, a majority would have served both.
- If the copy does not fit beside the rows of n3, the quarantine ends, but the autopilot then moves the range away from n3, whose rows are sound.

With an intruder, a kill and a start of n1 ended the quarantine, and the lie was passed on.

**Cause.** The replica judged by itself whether the others could do without it, and took any voter that answers to be enough. The failure of its copy was kept, as if it had needed that copy.
And a voter that started waited for every holder that was up, even if its disk was whole.

**Fix.** A letter now says that a replica is stranded because it is in quarantine. A coordinator that refuses a request for want of voters calls for such a replica (`ToRange::Needed`), and a voter that recollects from it counts as calling.
The replica comes back once calls have spanned 2 s, and forgets a first call after 10 s. A voter with a whole disk has lost nothing, so it does not wait for that replica, and stops asking. A quarantine that is given up leaves no failure behind.

**Cost.** A voter that is rebooted during a quarantine waits 2 s for its witness, where it did not wait before. A lasting cut of one coordinator, or a short disk, now ends a quarantine that a real intruder has caused.
There is one more message and one more kind of plight, both within wire version 7.

**Tests.** `false_alarms.rs`, and `made_up_votes_are_dropped_though_another_replica_is_killed_and_started`, with the mutants `quarantine-called`, `quarantine-trial` and `quarantine-whole`.

**What else was tried.** A trial build put nodes into quarantine at new epochs, either one in ten by itself or most of them at once, and ended any node that read a message which `message/possible.rs` rejects.
Of 1,200 seeds before the fix, one failed: in 721000239 the trial never stopped setting off quarantines. With none after the 80th epoch, 2,000 seeds passed after the fix, that one among them.
So did about 2,500 seeds with sealed removals, half before the fix and half after. No sound message was rejected, and no false fork was reported. The fixed build itself passed 2,000 seeds from 721,300,000.

A false alarm was also played on four real processes under TLS, before and after the fix, with 500 transfers a second. A packet filter let n3 hear only n4, which had a write confirmed. Both were killed, n4 was removed, and n3 was started.
It copied its seven ranges, and did so too when it was killed in the middle. When n1 was killed instead, commits stopped for about 2 s. When n1 was killed and started, the quarantine ended before the fix, and went on to its copies after it.
Each audit passed, and the write was kept. The short disk and the cut coordinator were played only in the simulator.

**What is left.** Nothing tells an operator that a quarantine has been cut short. Its replicas show only as unvouched while it lasts.
