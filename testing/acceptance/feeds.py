"""A cluster with an archive, servers of its feed, and a load whose every kind of write shows there."""

import contextlib
import json
import random
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from typing import Any

from cluster import PATIENCE, Cluster, free_ports
from tessera import Client, Receipt, Transaction

ACCOUNTS = [f"acct/{number:02}000000" for number in range(0, 100, 5)]


class Archived:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.cluster, self.path = cluster, cluster.folder / "archive"
        self._source, port = f"--from file://{self.path}", stack.enter_context(free_ports())
        self.ports, self.spare_port = [port, port + 1], port + 2
        self._certs = f"--certs {cluster.certify('feed feed --host 127.0.0.1')}" if cluster.admin else ""
        cluster.tessera(f"backup start --to file://{self.path} --tick 100ms")
        self.servers = [self._serve(port) for port in self.ports]
        self.addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports)

    def restart(self, server: int) -> None:
        self.servers[server].kill()
        self.servers[server].wait()
        self.servers[server] = self._serve(self.ports[server])

    def now(self) -> int:
        return int(json.loads(self.cluster.tessera("backup now --json"))["at"])

    def export(self, at: int) -> str:
        return self.cluster.tessera(f"export {self._source} --at {at}")

    def transactions(self, since: int, until: int) -> list[Any]:
        """As the command prints them."""
        lines = self.cluster.tessera(f"feed {self._source} --since {since} --until {until}").splitlines()
        return [line for line in map(json.loads, lines) if "writes" in line]

    def _serve(self, port: int) -> subprocess.Popen[bytes]:
        return self.cluster.spawn(f"feed serve {self._source} --listen 127.0.0.1:{port} {self._certs}")


def any_transaction(lot: random.Random) -> Transaction:
    """Most leave a row of their own, so that no later write can hide one that was lost."""
    (payer, payee), hold, own = (
        lot.sample(ACCOUNTS, 2),
        f"hold/{lot.randrange(30)}",
        b"row/" + lot.randbytes(8),
    )
    transfer = Transaction().if_at_least(payer, 5).add(payer, -5, quiet=True).add(payee, 5, quiet=True)
    return lot.choice(
        [
            transfer.put(own, lot.randbytes(lot.randrange(3))),
            Transaction().put(own, "").add(payee, 1).append(hold, "x"),
            Transaction().add(payer, -1).delete(hold),
            Transaction().put(own, "x", keep_for=3600),
        ]
    )


@contextlib.contextmanager
def load(cluster: Cluster) -> Iterator[list[Receipt]]:
    receipts, stop = list[Receipt](), Event()

    def write(_: int) -> None:
        lot = random.Random()
        while not stop.wait(0.01):
            receipts.append(client.transact(any_transaction(lot)))

    with (
        Client(cluster.addresses, certs=cluster.admin, timeout=PATIENCE) as client,
        ThreadPoolExecutor(3) as threads,
    ):
        writers = threads.map(write, range(3))
        try:
            yield receipts
        finally:
            stop.set()
            list(writers)
