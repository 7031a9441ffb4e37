#!/usr/bin/env python3
"""In each of ten ranges, n1 has a wrong balance for a busy merchant, with valid checksums. Half of the merchants' quiet payments
come from a range whose nodes are 100 ms away. No node fails or pauses, nothing is in doubt, and the payments commit. An operator
raises the number of replicas to five. Then each merchant tries to pay out five times what it has.
(One range would do. There are ten since a copy's source is drawn at random.)

What must happen: "While all replicas are up, a learner that has copied one which stays has it compared before voting"
(docs/internals, W3), and one wrong replica makes no money (docs/promises.md, 12). So no wrong row gets a second vote, and all
overdrafts are declined.

What happens: the replicas refuse every comparison of a merchant's page as overload, because some add to it has always been passed
by one that is 20 ms younger (`has_stuck_tally` in `Latecomers::admit`, crates/protocol/src/flow/admission/queues.rs). After 30 s
the learner votes unchecked (`Vetting::next`, crates/protocol/src/replica/catch_up/vetting.rs). The comparison of the hottest keys
is refused in the same way. Where both learners have the wrong balance, it has the majority.

A fix: give a comparison its vote, and do not withdraw it, if the adds ahead of it are moving.
CONTROL=1 leaves the delay out.
"""

import collections
import threading
import time

from far_nodes import DELAY, FAR, Spread
from small_cluster import CONTROL, need, payment, pb, play, until, verdict

RIGHT, WRONG, AMOUNT = 1_000_000, 9_000_000, 5_000_000
MERCHANTS = [f"{letter}/shop" for letter in "abcdefghij"]


def story():
    cluster = Spread(8, zones="abcabcde")
    cluster.found(
        dict.fromkeys(["", *"bcdefghij"], "n1 n2 n3") | {"z": " ".join(FAR)}, system="n1 n2 n3 n7 n8"
    )
    cluster.open_accounts(
        "n1", dict.fromkeys(MERCHANTS, RIGHT), {f"{place}/x{n}": 10**6 for place in "za" for n in range(100)}
    )
    cluster.delay = 0 if CONTROL else DELAY * 2.5
    cluster.plant("n1", MERCHANTS, RIGHT, WRONG)
    need(not cluster.disputes("n1", "n2", "n3"), "a row was found before the payments began")
    calls, is_over = [], threading.Event()

    def pay():
        while not is_over.wait(0.01):
            request, _ = payment(f"{'za'[len(calls) % 2]}/x{len(calls) // 2 % 100}", MERCHANTS[0], 1)
            request.operations[0].add.delta = -len(MERCHANTS)
            for merchant in MERCHANTS[1:]:
                request.operations.add(add={"key": merchant.encode(), "delta": 1, "quiet": True})
            calls.append(cluster.begin("n2", "Store/Transact", request, pb.TransactResponse, 8))

    threading.Thread(target=pay, daemon=True).start()
    time.sleep(1)
    began = time.monotonic()
    cluster.must("settings", "--replicas", 5, "--moves-per-node", 12)

    def has_grown():
        return all(len(it["replicas"]) == 5 and not it["moving"] for it in cluster.must("status")["ranges"])

    if not until(150, has_grown, 1):
        is_over.set()
    need(until(40, has_grown, 1), "not all ranges have five replicas")

    # Whoever is outvoted from now on has had a vote. Once the payments end, the next use of each balance compares it.
    def outvoted():
        return {
            (key.decode(), node)
            for it in cluster.disputes(*cluster.ports)
            for key in it.keys
            for node in it.outvoted
        }

    earlier = outvoted()
    is_over.set()
    time.sleep(0.1)
    answers = collections.Counter(
        call.code().name if call.exception() else verdict(call.result()) for call in calls
    )
    print(
        f"all ranges have five replicas after {time.monotonic() - began:.0f} s, and these payments: {dict(answers)}"
    )
    print(
        "the overdrafts are answered",
        {key: cluster.settle("n1", payment(key, "z/bank", AMOUNT)[0], 5) for key in MERCHANTS},
    )
    time.sleep(10)
    print(cluster.run("status").stdout.split("\n\n")[0])
    print("the merchants have", {key: cluster.get("n2", key) for key in MERCHANTS})
    others = sorted((key, node) for key, node in outvoted() - earlier if key in MERCHANTS and node != "n1")
    bank = cluster.get("n4", "z/bank")
    need(type(bank) is int, "the bank's balance cannot be read")
    return (
        not others and not bank,
        f"beside n1, these voters were outvoted: {others or 'none'}. Overdrafts have paid the bank {bank}",
    )


play(story)
