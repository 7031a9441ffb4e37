"""The client whose calls block."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable, Iterator
from datetime import timedelta
from os import PathLike
from typing import Self

from ._call import Call
from ._errors import Error
from ._receipt import Entry, Outcome, Receipt
from ._session import Session
from ._snapshot import Snapshot, open_snapshot
from ._transaction import Data, RequestId, Scan, Transaction
from ._tries import AsyncReads
from ._waiting import finish


class Client(Session):
    """Safe to share between threads. Make one in each process, after any fork: an inherited one refuses every call."""

    def __init__(
        self,
        addresses: Iterable[str] | str,
        *,
        certs: str | PathLike[str] | None = None,
        cluster: str | None = None,
        timeout: float = 10.0,
        slow: float = 0.03,
        region: str | None = None,
    ) -> None:
        """Learns the map from any one of the addresses, each `HOST:PORT`.

        `certs` is a folder that `tessera cert` made, for a cluster with TLS. `timeout` is how many
        seconds a call is tried, resends included. `slow` is the least time after which another node
        is asked too; raise it for a client that does bulk work.

        `cluster` is the id of the only cluster to talk to, as `tessera status` shows it. Without it, the
        client keeps to the cluster of the first node that answers.

        `region` is the region or zone whose replicas are asked first. Without it, the client finds the
        nearest region, if the cluster has several.
        """
        super().__init__(addresses, certs, cluster, timeout, slow, region)
        try:
            self._cluster.refresh()
        except Error:
            self.close()
            raise

    def transact(self, transaction: Transaction, *, timeout: float | None = None) -> Receipt:
        """Runs a transaction. A failed guard is a verdict, not an error."""
        return finish(self._transact(transaction, timeout))

    def get(self, key: Data) -> Entry | None:
        return finish(self._get(key))

    def put(self, key: Data, value: Data, *, keep_for: timedelta | float | None = None) -> None:
        finish(self._only_result(Transaction().put(key, value, keep_for=keep_for)))

    def delete(self, key: Data) -> None:
        finish(self._only_result(Transaction().delete(key)))

    def scan(self, scan: Scan) -> Iterator[Entry]:
        """Reads a whole span, in pages of the scan's limit. Writes may fall between two pages."""
        rest: Scan | None = scan
        while rest:
            entries, rest = finish(self._page(rest))
            yield from entries

    def snapshot(self, *prefixes: Data, lifetime: float = 600.0) -> Snapshot:
        """Opens a view of one moment, which has every transaction that was answered before, and holds up no writer.

        It has the keys that begin with one of the prefixes, or else all that the certificate covers. It ends when it is
        closed, or after `lifetime` seconds, which may be up to an hour.
        """
        return Snapshot(finish(open_snapshot(self, prefixes, lifetime)))

    def outcome(self, id: RequestId, *, timeout: float | None = None) -> Outcome:
        """What became of a transaction. One that has not run is cancelled, so the answer is final.

        If the question fails, the error is `Unknown`, unless the id is malformed.
        """
        return finish(self._outcome(id, timeout))

    def peek(self, id: RequestId, *, timeout: float | None = None) -> Outcome | None:
        """The outcome of a transaction, if it has one so far. If not, it may still commit.

        It fails as `outcome` does. Test the answer with `is None`, since a declined outcome is false too.
        """
        return finish(self._ask_outcome(id, True, timeout))

    def read_then_write(
        self,
        decide: Callable[[Reads], Transaction],
        *,
        id: RequestId | None = None,
        timeout: float | None = None,
    ) -> Receipt:
        """Runs `decide`, and commits the transaction that it returns if no key that it read has changed.

        Otherwise runs it again, until the timeout. A failure of one of the transaction's own guards is
        a verdict like any other. All tries have one id, and at most one is applied.

        Choose the `id` beforehand to be able to ask for its outcome after a crash, or to make this call
        again. If a try has already run, the receipt is a replay of that, whatever `decide` says now. If
        `decide` raises an exception of its own, the id is cancelled.
        """

        async def decide_here(reads: AsyncReads) -> Transaction:
            return decide(Reads(reads))

        return finish(self._read_then_write(decide_here, id, timeout))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    async def _run(self, call: Call, deadline: float) -> bytes:
        return call.run(deadline)

    async def _sleep(self, seconds: float) -> None:
        time.sleep(seconds)


class Reads:
    """The reads of one try of `Client.read_then_write`."""

    def __init__(self, reads: AsyncReads) -> None:
        self._reads = reads

    def get(self, key: Data) -> bytes | None:
        """Reading a key again gives the same value.

        Different keys may be from different moments; if so, the function runs again, whether it returns or raises.
        """
        return finish(self._reads.get(key))
