# Given-up nodes delete slices that the recovery needs

Status: fixed.

An independent, model-run test of range recovery found it on real processes. Nodes that were given up still reached the archive. They joined their small objects into one, which the fence voided, and then
deleted the small ones, which counted.

**Fix.** A writer deletes the small objects only if no fence shuts the joined one out. A fence that comes later lists the joined
object, and so keeps it. That costs one listing in each period. Nodes of release 0.10.0 still delete them.

**Test.** `a_writer_that_is_shut_out_deletes_none_of_its_objects_that_count`.
