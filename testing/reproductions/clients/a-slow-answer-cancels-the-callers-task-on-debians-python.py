#!/usr/bin/env python3
"""An application uses `AsyncClient` under Python 3.11.2, which is that of Debian 12, and which the package allows.

1. A payment's task is cancelled. As the client's documentation says, it catches that and asks for the outcome.
2. A worker's TaskGroup has had a child fail, which the worker has caught. Later the worker makes a payment.

Each time the nodes take 200 ms to answer. Both calls raise CancelledError after 10 ms, although nobody has cancelled them.
That is no `Exception`, so it passes every handler, and the worker ends without a word, with its payment in doubt.

What must happen: a call returns its answer, or raises one of the client's errors (promise 14).

The cause: `Suspending.get` in clients/python/src/tessera/_waiting.py wakes by `asyncio.timeout`. Before Python 3.11.3, that
lets CancelledError out in any task that has ever been asked to cancel.

PYTHON names an interpreter from 3.11.0 to 3.11.2, by default /usr/bin/python3. It is given the packages of this one, which
must be a 3.11 too. With CONTROL=1, each task calls `uncancel` first.
"""

import json
import os
import subprocess
import sys

from dev_cluster import FOLDER, play, start_cluster, wait_for

APPLICATION = """
import asyncio, os, signal, sys
from tessera import AsyncClient, RequestId, Transaction

if sys.version_info >= (3, 11, 3):
    print("could not run: this Python is too new")
    sys.exit(2)

def pause_nodes():
    def tell(what):
        for pid in sys.argv[1:]:
            os.kill(int(pid), what)
    tell(signal.SIGSTOP)
    asyncio.get_running_loop().call_later(0.2, tell, signal.SIGCONT)

async def judged(what, call):
    if os.environ.get("CONTROL"):
        asyncio.current_task().uncancel()
    try:
        await call
    except asyncio.CancelledError:
        print(what, "raised CancelledError")
        return 1
    print(what, "was answered")
    return 0

async def cancelled_payment(client):
    id = RequestId.new("alice")
    pause_nodes()
    asyncio.get_running_loop().call_later(0.005, asyncio.current_task().cancel)
    try:
        await client.transact(Transaction(id).add("alice", 1))
    except asyncio.CancelledError:
        return await judged("the question for a cancelled payment's outcome", client.outcome(id))

async def worker(client):
    async def fail():
        raise KeyError
    try:
        async with asyncio.TaskGroup() as group:
            group.create_task(fail())
    except* KeyError:
        pass
    pause_nodes()
    return await judged("a payment after a failed TaskGroup", client.transact(Transaction().add("bob", 1)))

async def main():
    async with await AsyncClient.connect(os.environ["TESSERA_ADDR"]) as client:
        failures = 0
        for story in (cancelled_payment, worker):
            await client.get("alice"), await client.get("bob")
            failures += await asyncio.create_task(story(client))
            await asyncio.sleep(1)
        print("bob was", "paid" if await client.get("bob") else "not paid")
        return 10 + failures

sys.exit(asyncio.run(main()))
"""


def story():
    start_cluster()
    wait_for(lambda: os.path.exists(f"{FOLDER}/dev/cluster.json"), "the list of nodes")
    with open(f"{FOLDER}/dev/cluster.json") as listing:
        pids = [str(node["pid"]) for node in json.load(listing)["nodes"]]
    packages = os.pathsep.join(path for path in sys.path if "-packages" in path or path.endswith("/src"))
    command = [os.environ.get("PYTHON", "/usr/bin/python3"), "-c", APPLICATION, *pids]
    return {10: 0, 11: 1, 12: 1}.get(
        subprocess.run(command, env=os.environ | {"PYTHONPATH": packages}).returncode, 2
    )


play(story)
