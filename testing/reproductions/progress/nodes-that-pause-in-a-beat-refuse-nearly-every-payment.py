#!/usr/bin/env python3
"""Each of three nodes stands still for 100 ms, runs for 5 ms, and so on, as under a tight CPU quota. They are sent some
40 transfers a second, which share no account.

What must happen: the transfers commit, only later. Pauses "may cost time" (promise 13), and every node works and reaches
the others (promise 10).

What happens: most of them, and often nearly all, are refused as overload.

Cause: a node that is 80 ms late for a timer takes every peer's packets for piled up (`Context::set_time`,
crates/protocol/src/context/peers.rs), until that peer has echoed a later probe. The echo comes after the next pause,
which has asked for a newer one. Meanwhile `check_quorums` (crates/protocol/src/flow/admission/attempts.rs) begins nothing.

CONTROL=1 gives the nodes the same share of the time, in a beat whose pauses are shorter than 80 ms.
"""

import collections
import os
import signal
import sys
import threading
import time

from relayed_nodes import Cluster, add, new_id, pb

PAUSE = 0.05 if os.environ.get("CONTROL") else 0.1
TRANSFERS = 600


def beat(nodes):
    """The nodes take turns, since the periods of separate machines do not begin together."""
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    while not done.is_set():
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)
            time.sleep(PAUSE / 20)
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE * 0.3)


with Cluster("abc", ["--small"]) as cluster:
    cluster.found("--ranges", "1", "--split-at", "m")
    for node in cluster.nodes:
        node.run(add(b"a", -1), add(b"z", 1), id=new_id(b"a"))
    done, calls = threading.Event(), []
    threading.Thread(target=beat, args=(cluster.nodes,), daemon=True).start()
    for number in range(TRANSFERS):
        payer, payee = b"a%d" % number, b"z%d" % number
        request = pb.TransactRequest(id=new_id(payer), operations=[add(payer, -1), add(payee, 1)])
        calls.append(cluster.nodes[number % 3].transact.future(request, timeout=10))
        time.sleep(0.025)
    answers = collections.Counter(call.code().name for call in calls)
    done.set()
    is_bug = answers["OK"] < TRANSFERS / 2
    print("BUG:" if is_bug else "RIGHT:", f"{TRANSFERS} transfers ended as", dict(answers))
    sys.exit(int(is_bug))
