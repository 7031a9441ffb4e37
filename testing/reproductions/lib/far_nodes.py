"""A cluster whose nodes n4, n5 and n6 can be put at a distance."""

import asyncio
import os
import threading

from small_cluster import Cluster

FAR, PROXY, DELAY = ("n4", "n5", "n6"), 50, float(os.environ.get("DELAY", 0.040))


class Spread(Cluster):
    """Peers reach its far nodes through proxies, which hold all bytes back for `delay` seconds, and lose none."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.delay = 0
        threading.Thread(target=asyncio.run, args=[self.proxies()], daemon=True).start()

    def start(self, *nodes, wait=True):
        common = self.flags
        for node in nodes:
            self.flags = common + ["--peer-advertise", f"127.0.0.1:{self.ports[node] + 1 + PROXY}"] * (
                node in FAR
            )
            super().start(node, wait=wait)
        self.flags = common

    async def proxies(self):
        await asyncio.gather(*(self.proxy(self.ports[node] + 1) for node in FAR))

    async def proxy(self, port):
        async def serve(reader, writer):
            try:
                answers, onwards = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                return writer.close()
            await asyncio.gather(self.relay(reader, onwards), self.relay(answers, writer))

        await (await asyncio.start_server(serve, "127.0.0.1", port + PROXY)).serve_forever()

    async def relay(self, reader, writer):
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(1 << 16):
                loop.call_later(self.delay, lambda data=data: writer.is_closing() or writer.write(data))
        except OSError:
            pass
        loop.call_later(self.delay + 0.001, writer.close)
