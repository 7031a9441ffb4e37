# Every check is green while a copy is unverified

Status: fixed.

**Found by** an independent, model-run test of the witnesses.

**How it showed.** A node missed a split during a rolling restart, and took a copy. Under 3 s after its start `/readyz`, `status` and `--if-lost` allowed the next
step. That left one witness, whose forged row paid an overdraft.

**Cause.** Only tests read whether a replica was second-hand. Its comparison also rested between pages for as long as any other chore.

**Fix.** A node's report says which replicas are unverified. `status` then calls the node `behind` and names the range, `--if-lost` does not count the replica,
the console shows the range as degraded, and `tessera_replicas_unverified` counts it. `/readyz` fails meanwhile, and a voter's comparison takes no rests.

**Not taken.** Failing `/readyz` for every mark. Balancers go by it, and the repair of one dead node marks replicas on all the others at once. So it leaves out a
mark that came with a move, until the node restarts, and one that cannot end because a fellow is down or a dispute is open. `status` shows those too.

**Cost.** A node that has taken a copy is ready later, by one comparison of those ranges. That comparison now competes with payments. Neither was measured on wide ranges.

**Tests.** `a_node_is_behind_until_its_copy_is_borne_out`, `a_replica_whose_copy_is_unverified_does_not_stand_in_for_another`, and the mutant `W7-ready-unverified`.
