# Behind a balancer, Python was slow to leave a frozen node

Status: fixed.

**Found by** an independent, model-run check of every promise.

**How it showed.** A node froze while the client's certificate was renewed. No payment was made for 10 to 23 s, in about two runs of three.

**Cause.** There were two. The client forgot which servers' certificates it had checked, both at a renewal and whenever it replaced a link. To learn them again it met the balancer's servers in turn, and waited 2 s for the frozen one, during which its failed probes had the link replaced again. Also, a renewal gave a link a new connection while its open calls stayed on the old one. The link then looked sound, and a call never uses one link twice at once.

**Fix.** The checked certificates are kept for as long as `ca.crt` is the same, and a new connection tries them before it meets any server. A balancer's link is replaced after a renewal, so that open calls can be sent again.

**A failed fix.** Keeping the certificates alone made the pause exactly 10 s in five runs of five, which showed the second cause.

**Cost.** A renewal opens one more connection to a balancer. A client that has yet to meet all of a balancer's servers, or has a new `ca.crt`, can still wait 2 s for a frozen one.

**Tests.** `test_a_call_leaves_a_frozen_node_behind_a_balancer_during_a_renewal` and `test_servers_need_no_new_meeting_until_the_authority_changes` in `testing/acceptance/conformance/test_python_tls.py`, and [the script](../../testing/reproductions/clients/python-under-tls-is-slow-to-leave-a-frozen-node-behind-a-balancer.py), whose longest pause is now 0.1 s.
