# A transfer in doubt freezes the accounts of its neighbours in a batch

Status: fixed.

**Found by** an independent, model-run test on real processes.

**How it showed.** One of Alice's transfers fell into doubt. Batches that each had another transfer of hers then froze
about a third of 60 unrelated ones, until the outage ended.

**Cause.** A bundle runs as a whole, and cannot be taken apart once it has committed. Voters refused one for the sake of
a single key only when the attempt ahead was 20 ms old.

**Fix.** A bundle must not commit behind an attempt that may yet fall into doubt. There are three orders in which the
two can meet.

- The bundle comes second. Each voter casts its vote, so the order stays as it was, but tells the coordinator only when the
  attempt ahead has left. After 20 ms it refuses instead, and the riders go on apart. To the protocol that is a late or
  lost vote, and a refusal decides nothing (R3).
- It comes second, but has the lower id. Its vote would put it behind an attempt that waits for it, so it is refused at once.
- It comes first, but has the higher id. The other attempt then stands ahead of it while that is undecided, but has had a
  vote above its id. That rules out the fast path, so a recovery that finds another range down now proposes *invalid* (R4).

With only the first two, a run of the script still had one batch frozen.

**Cost.** Exact adds to hot keys take longer. These are single runs of `tessera-rig` in virtual time, with six nodes,
eight ranges and Zipf transfers. None failed.

| transfers a second | p50 and p99 before, ms | after |
|---|--:|--:|
| 2,000, exact adds | 1.3, 2.5 | 1.3, 2.5 |
| 40,000, exact adds, `--beat 0.5` | 3.8, 5.9 | 3.8, 7.3 |
| the same, all across ranges | 4.0, 6.5 | 4.0, 22.3 |
| 150,000, exact adds, `--beat 1` | 6.0, 9.7 | 10.7, 26.5 |
| the same with quiet adds | 5.6, 9.5 | 5.6, 9.5 |

**What is left.** A bundle can still be caught if its own coordinator dies during those 20 ms, since a recovery finds
all its votes. So can one behind an attempt that had begun its slow path, or that itself waits for the doubt on another
key. `a_batch_whose_coordinator_dies…` shows the first case, and is expected to fail. A recovery cannot drop that bundle,
since no voter journals that it has withheld its vote, and so the fast path may have been taken.

**Test.** The script of this name, and `a_transfer_in_doubt_holds_up_no_neighbour…` and
`a_transfer_that_a_batch_has_overtaken…` in `schedules/bystanders.rs`.

## If the batch's coordinator dies

Its voters had withheld their votes, but a recovery found them all, had to assume the fast path, and committed the batch behind the doubt. From cluster version 10 on, a promise leaves out a vote that this incarnation has cast and never told.
The fast path needs every vote to have been told, so the recovery may choose *invalid*. The vote must then never be told, also after a restart, which the durable promise sees to. A restarted voter does not know what it told, and shows its vote as before.
The simulator's monitor of lost votes now excuses just such a promise, and fails if that vote is sent before or after. It cannot overhear what a coordinator's own replica tells it.
