# A resumed machine blamed the client's clock

Status: fixed.

**Found by** an independent, model-run test of the core. `9552655c` has it too.

**How it showed.** A machine was suspended for over an hour, with both clocks standing still. Its first payment afterwards was rejected for good, as having an id from the future.

**Cause.** The id was judged when the call arrived, by samples that had stood still too.

**Fix.** Such a call already asks a quorum whether the id has an outcome, which tells the node the time. The id is judged again after that. If it is no longer ahead, the call is aborted, and the client sends it again.

**Cost.** None that is known.

**Test.** `a_machine_that_resumes_with_its_clocks_behind_does_not_blame_the_clients`, and the script `a-resumed-machine-rejects-payments-and-blames-the-clients-clock.py`.
