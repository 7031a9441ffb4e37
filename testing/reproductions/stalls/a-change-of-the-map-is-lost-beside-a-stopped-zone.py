#!/usr/bin/env python3
"""Of nine nodes, one zone is stopped. Packets between the others take 30 ms. An admin revokes a name through n2, which has no
replica of the system range. Three of that range's five replicas serve.

What must happen: the command is answered promptly.

What happened: the command exited with 5 after 15 s, "the system range did not answer", and nothing was revoked.
The node had referred the change to a replica that it did not know to be down.

CONTROL=1 leaves the zone running.
"""

import asyncio
import contextlib
import threading
import time

from tls_cluster import CONTROL, addr, authority, end, must, nodes, serve, tessera

ALL, ZONE = range(1, 10), (1, 4, 7)


async def delay(reader, writer, seconds):
    loop, queue = asyncio.get_running_loop(), []
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            queue.append(data)
            loop.call_later(seconds, lambda: writer.is_closing() or writer.write(queue.pop(0)))
    loop.call_later(seconds + 0.01, writer.close)


async def relay(reader, writer):
    port = writer.get_extra_info("sockname")[1] - 1000
    with contextlib.suppress(OSError), contextlib.closing(writer):
        answers, node = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(delay(reader, node, 0.03), delay(answers, writer, 0))


async def relay_all():
    servers = [await asyncio.start_server(relay, "127.0.0.1", 12001 + 3 * node) for node in ALL]
    await servers[0].serve_forever()


threading.Thread(target=asyncio.run, args=[relay_all()], daemon=True).start()
authority()
for node in ALL:
    serve(node, *([] if node in ZONE else ["--peer-advertise", addr(node, 1001)]))
must("init", "--ranges", 1, via=ALL)
time.sleep(2)
for node in () if CONTROL else ZONE:
    nodes[node].terminate()
for node in () if CONTROL else ZONE:
    nodes[node].wait()
began = time.time()
code, text = tessera("cert", "revoke", "wallet", "--force", via=[2], timeout=35)
took = time.time() - began
listed = [tessera("cert", "revoked", via=[node], timeout=3)[1] for node in (2, 5)]
end(int(code != 0 or took > 5), f"code {code} after {took:.1f} s: {text}\nn2 and n5 list {listed}")
