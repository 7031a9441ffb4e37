#!/usr/bin/env python3
"""A healthy, idle cluster under TLS has a backup. Its operator is on another continent, at a round trip of 280 ms. Reads and
writes work from there.

What must happen: `backup now` prints a time (promise 69), and `backup stop` closes the archive, which is the first step of a
restore (docs/backup.md).

What happens: `backup now` says "waiting for a node that serves" for ever. `backup stop` refuses, claims that the archive "still
lacks some writes", and advises `--force`. `status` has no node's health.

The cause: `Cluster::reports` (crates/tessera/src/cluster.rs) gives each node 750 ms, however often it has failed, and `ask`
opens a new connection each time. TCP, TLS and the call take three round trips.

CONTROL=1 makes the round trip 100 ms.
"""

import asyncio
import contextlib
import os
import threading
import time

os.environ["TLS"] = "1"
from fleet import CONTROL, DIR, Node, must, say, tessera, verdict

one_way = 0


async def carry(reader, writer, not_before):
    queue = asyncio.Queue()

    async def read():
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                queue.put_nowait((max(time.time(), not_before) + one_way, data))
        queue.put_nowait(None)

    reading = asyncio.create_task(read())
    while (piece := await queue.get()) and not writer.is_closing():
        await asyncio.sleep(piece[0] - time.time())
        writer.write(piece[1])
    writer.close()
    await reading


def relay(port):
    async def serve(reader, writer):
        connected_at = time.time() + 2 * one_way  # TCP's handshake.
        with contextlib.suppress(OSError):
            answers, requests = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(carry(reader, requests, connected_at), carry(answers, writer, 0))
        writer.close()

    async def listen():
        await (await asyncio.start_server(serve, "127.0.0.1", port + 1000)).serve_forever()

    threading.Thread(target=asyncio.run, args=[listen()], daemon=True).start()
    return f"127.0.0.1:{port + 1000}"


for number, zone in enumerate("abc", 1):
    flags = ["--archives", f"file://{DIR}", "--client-advertise", relay(11000 + 3 * number)]
    Node(number, zone, flags=flags).start()
must("init", "--ranges", 2)
must("backup", "start", "--to", f"file://{DIR}/archive")
one_way = 0.05 if CONTROL else 0.14
must("put", "acct/alice", 100)
say(tessera("status")[1][:700])
codes = []
for verb, seconds in ("now", 12), ("stop", 45):
    code, text = tessera("backup", verb, seconds=seconds)
    say("backup", verb, code, text[-300:])
    codes.append(code)
verdict(codes != [0, 0], f"`backup now` and `backup stop` ended with {codes}")
