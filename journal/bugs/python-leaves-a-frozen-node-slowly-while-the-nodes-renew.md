# Behind a balancer, Python is slow to leave a frozen node while the nodes renew

Status: open.

**This bug is open.** It was found by an independent, model-run test of the clients.

**How it showed.** One of three nodes froze, and the nodes' certificates were renewed just then. Payments ended as unknown after 10 s, in four runs of four. A changed `ca.crt` alone did that in one freeze of ten.

**Cause, by reading.** [The earlier fix](python-leaves-a-frozen-node-slowly-behind-a-balancer.md) keeps the certificates that the client has checked, which does not help once those change. The client must then meet the servers again, and each handshake with the frozen one blocks for 2 s.

**Fix.** None was tried.

**Test.** [The script](../../testing/reproductions/clients/python-is-slow-to-leave-a-frozen-node-while-the-nodes-renew.py), which is expected to fail if it wins its race.
