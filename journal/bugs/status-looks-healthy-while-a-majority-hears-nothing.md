# `status` looked healthy while a majority heard nothing

Status: fixed.

**Found by** an independent, model-run test of the operator's commands.

**How it showed.** A firewall shut the port for peers on two machines of three. Nothing committed, and `status` marked no range. It also called the healthy nodes of a halted range `behind`.

**Cause.** A deaf peer goes on sending probes, and a node reported the time since a peer's last packet. The console did not look at who hears whom at all.

**Fix.** A node now reports for how long a peer has not answered. The console shares the test for a majority with `status`, and shows a halted range as unavailable. A halted replica no longer makes its node `behind`. `status` still counts a deaf node as serving, since the node cannot tell that from an outage of the others.

**Test.** `status_names_the_ranges_whose_majority_hears_nothing`, the console's `a_range_is_unavailable_if_it_has_halted_or_its_replicas_do_not_hear_each_other`, and the script of this name.
