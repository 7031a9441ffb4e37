# A read that was answered locks its key for a second

Status: fixed.

**Found by** an independent, model-run test on real processes.

**How it showed.** After a read of one key had taken 80 to 100 ms, the next write to that key took up to a second.

**Cause.** After 80 ms the coordinator gives a read an attempt. If its replica answered just then, the call ended, and
the attempt stayed undecided in the key's queue until the replicas recovered it.

**Fix.** A call that has an attempt takes its answer only from that (`Coordinator::on_read`).

**Cost.** Such a read takes the round trips of consensus, as one that is 20 ms slower always did.

**Test.** The script of this name, and `a_read_that_its_replica_answers_late…` in `schedules/reads.rs`.
