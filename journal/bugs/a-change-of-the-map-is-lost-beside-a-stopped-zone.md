# A change of the map was lost beside a stopped zone

Status: fixed.

**Found by** an independent, model-run test of TLS and revocation.

**How it showed.** One zone of three was down, and packets between the others took 30 ms. The first `cert revoke` or `range split` through a node without a replica of the system range ended as unknown after 15 s, and was not made.

**Cause.** A node that is far from the system range refers an operator's change to the first of its replicas that is not silent. There are no heartbeats, so a replica that nobody had asked anything could be dead without being silent. The referral is sent once.

**Fix.** The node first probes the replicas, and refers the change to the first that is neither silent nor stranded, once that has echoed. After a second it goes by what it knows. A change that has waited for five seconds, as in a paused node, is dropped.

**Not taken.** The referral could be sent again to the next replica. But the first may only be slow, and a refusal of the second try would then not mean that nothing changed.

**Cost.** A referred change takes one more round trip. A writer that dies after its echo still leaves the change unknown, as any node does that dies with a request.

**Tests.** `a_far_node_passes_no_change_on_to_a_replica_that_has_gone_unnoticed`, `a_change_that_has_waited_out_a_pause_is_not_passed_on`, and the script of this name.
