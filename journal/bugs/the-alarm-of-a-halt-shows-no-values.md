# The alarm of a halt showed no values

Status: fixed.

**Found by** a model-run review of the design of the witnesses.

**How it showed.** An operator had to choose between two replicas, but a halted range answers no read and no `tessera check`.

**Cause.** Replicas exchange only hashes.

**Fix.** A halted replica reports its own values at the dispute's keys, to admins only, and `tessera status` names those that differ.

**Cost.** A new field of the admin interface.

**Test.** `two_replicas_that_differ_halt_until_an_operator_keeps_one`.
