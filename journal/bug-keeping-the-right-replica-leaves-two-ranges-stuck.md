# Keeping the right replica leaves two ranges stuck

**This bug is open.** It needs a wrong row, and costs availability only. [An earlier fix](bug-another-range-goes-by-an-outvoted-replica.md) brought it, and stays, because the bug before it made money.

**Found by** an independent, model-run test of that fix.

**How it shows.** A range has halted with three payments in flight, two of them to another range. The operator keeps the right replica. The payer's range stays down and the payee's key stays in doubt, even after all nodes restart.
It showed in five runs of five where the wrong replica and its copy were both outvoted. It showed in two of two where one replica was dead, another had been outvoted long before, and the wrong node restarted during the halt. The build before the fix passed both twice.

**Cause, by reading.** A replica that knows a fellow to be outvoted does not abstain, lest another range believe that fellow's word. Two outvoted replicas each know that of the other, and a restart renews it from any saved dispute.
So the payee's range has one word and waits. The kept replica then cannot apply a later payment that the others have applied, and gives them no copy.

**Ways out.** In the second story, starting the dead node on its disk ends the wait. In the first, `node disown` is refused, and an empty disk, `range move` and `check --replace` do not help. `node disown --force` and a restore were not tried.

**Tests.** The script of this name and its twin `…-after-a-restart.py` are expected to fail.
