#!/usr/bin/env python3
"""A batch job that will wait as long as it takes passes `timeout=math.inf`, or `sys.maxsize`. The cluster is healthy.

What must happen: the call commits (docs/promises.md, 7), or the timeout is refused.

What happens: the call never returns, and its transaction never runs.

Cause: `Link.send` in clients/python/src/tessera/_link.py hands the time to gRPC, where a deadline after the year 2262
overflows and has passed already. `Call._failed` in _call.py then sends again for ever. Java cuts its timeout to a year.

CONTROL=1 has a timeout of a year.
"""

import math
import sys

from scene import CONTROL, Cluster, background, end, eventually
from tessera import Client, Transaction

client, endings = Client(Cluster().addresses), []


def pay(timeout):
    try:
        endings.append(client.transact(Transaction().add("acct/alice", 1), timeout=timeout).verdict)
    except Exception as error:
        endings.append(error)


for timeout in math.inf, sys.maxsize:
    background(pay, 365 * 86_400 if CONTROL else timeout)
if eventually(lambda: len(endings) == 2, 20):
    end(0, f"the calls ended with {endings}")
end(1, f"{2 - len(endings)} of 2 calls hang after 20 s, and the balance is {client.get('acct/alice')}")
