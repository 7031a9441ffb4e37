# A removal voided the logs that it had counted on

Status: fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Under TLS, three drained nodes had unshipped writes, and were cut off from the rest. One died, and `node remove` let it go, since the other two had every write. Both dropped their logs as they heard of the removal, and the archive had a lasting gap.
Among 30 nodes it took only clean restarts and removals of other nodes, since one that holds no range is seldom in touch.

**Cause.** The removed node had told them of a restart while they were out of touch. A node that [may have been deceived](../decisions/parking.md#a-false-log-outlived-the-quarantine) voided the log of all ranges that it did not hold, even if those had left it long before.

**Fix.** A node can be deceived only about keys that it holds. So it voids that log only if some keys have left it since the removed node became its reporter.

**Cost.** That must outlast a restart, and must work before `finalize`, so it has no stored form of its own. A new reporter gets an entry for itself among its reports, with the highest incarnation, and loses it when keys leave. Release 0.8.0 takes nothing back for such an entry, and a reporter that it has stored counts as before.

**What remains.** If a range did leave meanwhile, true writes cannot be told from forged ones, and the log of all former ranges goes. No alarm tells of it. An alarm for every void was not built, since each quarantine ends with one. A removal [no longer counts on such a log](a-removal-voids-the-log-of-a-node-that-was-drained-while-down.md).

**Tests.** `a_removal_spares_what_a_node_had_logged_before_it_heard_from_the_removed_one_alone`, the script of this name, and `removals-erase-the-unshipped-writes-of-other-nodes.py`.
