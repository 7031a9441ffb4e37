#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums, and n3 is down for some seconds. A small payment of that account is in doubt,
since its payee's nodes are frozen. An overdraft with quiet adds passes it on n1 alone, while n2 rightly waits. Then n2 is
restarted, n3 comes back, and the frozen nodes wake. No disk is lost.

What must happen: one wrong replica makes no money (docs/promises.md, promise 12; README.md), and a guard means what it says.
The overdraft is declined, and its payee gets nothing.

What happens: n2's restart has cost it its backlog, so n3 replays n1's, which has the overdraft (`Replay::ask` and
`CatchUp::on_block` in crates/protocol/src/replica/catch_up/blocks.rs make their detour only once; `may_replay` in
replica/steps/dispute.rs asks for no second witness when the replica is behind). n1 and n3 are then a quorum that has applied
it. This is the simulator's `a_straggler_replays_no_overdraft_if_only_the_wrong_replica_has_blocks`, on real processes.

A fix: replay no effect that a live fellow lists as stuck, and evaluate it instead. CONTROL=1 leaves out n2's restart.
"""

import signal
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, puts, verdict

PAYER, PAYEE, FAR, RIGHT, WRONG = "acct/alice", "acct/bob", "z/shop", 1_000_000, 9_000_000


def story():
    cluster = Cluster(8)
    cluster.found({"": "n1 n2 n3", "z": "n4 n5 n6"}, system="n1 n2 n3 n7 n8")
    cluster.open_accounts("n1", {PAYER: RIGHT}, {PAYEE: 0, FAR: 0})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    cluster.kill("n3")
    small, small_id = payment(PAYER, FAR, 1)
    overdraft, id = payment(PAYER, PAYEE, 5_000_000)
    time.sleep(1)
    cluster.leave_in_doubt(small, "n4", "n5", "n6")
    print("the overdraft is answered", verdict(cluster.transact("n1", overdraft, 1)))
    cluster.commit("n1", puts({"acct/other": 1}))
    need(cluster.is_stuck("n2", small_id), "the small payment is not in doubt")
    time.sleep(FORGETTING)
    if not CONTROL:
        cluster.kill("n2")
        cluster.start("n2", wait=False)
    cluster.start("n3")
    time.sleep(2 * FORGETTING)
    cluster.signal(signal.SIGCONT, "n4", "n5", "n6")
    time.sleep(2 * FORGETTING)
    outcome = cluster.outcome("n7", id, peek=False)
    cluster.settle("n7", payment(PAYER, FAR, 0, quiet=False)[0], 10)
    time.sleep(2 * FORGETTING)
    balances = {node: (cluster.get(node, PAYER), cluster.get(node, PAYEE)) for node in ("n1", "n2", "n3")}
    print("`tessera check` ends with", cluster.run("check").returncode)
    paid = [payee for _, payee in balances.values() if type(payee) is int and payee > 0]
    return outcome != "COMMITTED" and len(
        paid
    ) < 2, f"the overdraft's outcome is {outcome}, and payer and payee have {balances}"


play(story)
