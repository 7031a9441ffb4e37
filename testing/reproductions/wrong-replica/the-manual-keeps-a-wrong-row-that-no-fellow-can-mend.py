#!/usr/bin/env python3
"""n3 is away, and misses a payment and two splits. n1 then has a wrong balance, and n2 dies. n3 returns, gets no copy from n1,
and the range halts. The operator follows "Replicas differ" in docs/troubleshooting.md. No row of n3 fits, so n1 is kept by force.
Later n2 returns with the right balance, and the range halts again.

What must happen: the commands name the key, ask for force, and say that wrong rows remain. n2 can be kept, and no money is made.

What happened: no command named the key, and the manual said to keep the same node again, which overwrote the last right row.
"""

import time

from small_cluster import FORGETTING, Cluster, need, payment, play, puts, until
from wrong_tables import spoil

RIGHT, WRONG, PAYER, SHOP = 1_000_000, 9_000_000, "a/alice", "z/shop"


def story() -> tuple[bool, str]:
    cluster = Cluster(5, zones="abcde")
    cluster.found({"": "n1 n2 n3", "y": "n3 n4 n5"}, system="n3 n4 n5")
    cluster.commit("n1", puts({PAYER: RIGHT + 50, SHOP: 0}))
    time.sleep(FORGETTING)
    cluster.stop("n3")
    for key in "mh":
        cluster.must("range", "split", key)
        time.sleep(2)
    cluster.commit("n1", payment(PAYER, SHOP, 50)[0])
    time.sleep(FORGETTING)
    cluster.stop("n1")
    need(spoil(cluster.folder / "n1", PAYER.encode(), "value", str(WRONG).encode()), "no table has the row")
    cluster.start("n1")
    time.sleep(2)
    cluster.kill("n2")
    cluster.start("n3")
    need(until(30, lambda: "do not add up" in cluster.run("status").stdout), "the range does not halt")
    # The alarm comes with the conviction, and the halt 2 s later (W12).
    time.sleep(3)
    id = cluster.must("status")["ranges"][0]["id"]

    def output(*words: str) -> tuple[int, str]:
        done = cluster.run("range", words[0], id, *words[1:])
        print(done.stdout + done.stderr)
        return done.returncode, done.stdout + done.stderr

    if f"{PAYER} may be wrong" not in output("mend")[1]:
        return False, "nothing names the wrong key"
    if output("resume", "--keep", "n1")[0] != 4:
        return False, "the wrong replica is kept without force"
    if "did not add up" not in output("resume", "--keep", "n1", "--force")[1]:
        return False, "nothing says that wrong rows remain"
    need(until(30, lambda: cluster.get("n3", "a/bob") == 0), "the range does not go on")
    cluster.start("n2")
    need(until(30, lambda: f"{RIGHT} on n2" in cluster.run("status").stdout), "n2 does not halt the range")
    if not until(10, lambda: output("resume", "--keep", "n2")[0] == 0, 2):
        return False, "the right replica cannot be kept"
    agree = until(60, lambda: cluster.run("check").returncode == 0, 1)
    balances = [cluster.get(node, key) for node in ("n1", "n2", "n3") for key in (PAYER, SHOP)]
    return agree and balances == [RIGHT, 50] * 3, f"the balances are {balances}"


play(story)
