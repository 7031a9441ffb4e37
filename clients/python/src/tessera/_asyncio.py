"""The client for asyncio."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager
from datetime import timedelta
from os import PathLike
from typing import Self

from ._call import Call
from ._receipt import Entry, Outcome, Receipt
from ._session import Session
from ._snapshot import AsyncSnapshot, open_snapshot
from ._transaction import Data, RequestId, Scan, Transaction
from ._tries import AsyncReads

ERRANDS_CHECKED_EVERY = 0.01


class AsyncClient(Session):
    """Has the methods of `Client`, which describes them. Make one with `connect`. An open call holds no thread.

    Cancelling a call ends its resends, but stops nothing that has been sent. Treat that as `Unknown`, and
    choose the id beforehand to be able to ask for the outcome.
    """

    @classmethod
    async def connect(
        cls,
        addresses: Iterable[str] | str,
        *,
        certs: str | PathLike[str] | None = None,
        cluster: str | None = None,
        timeout: float = 10.0,
        slow: float = 0.03,
        region: str | None = None,
    ) -> Self:
        client = cls(addresses, certs, cluster, timeout, slow, region)
        try:
            await asyncio.to_thread(client._cluster.refresh)
        except BaseException:
            client.close()
            raise
        return client

    async def transact(self, transaction: Transaction, *, timeout: float | None = None) -> Receipt:
        return await self._transact(transaction, timeout)

    async def get(self, key: Data) -> Entry | None:
        return await self._get(key)

    async def put(self, key: Data, value: Data, *, keep_for: timedelta | float | None = None) -> None:
        await self._only_result(Transaction().put(key, value, keep_for=keep_for))

    async def delete(self, key: Data) -> None:
        await self._only_result(Transaction().delete(key))

    async def scan(self, scan: Scan) -> AsyncIterator[Entry]:
        rest: Scan | None = scan
        while rest:
            entries, rest = await self._page(rest)
            for entry in entries:
                yield entry

    @asynccontextmanager
    async def snapshot(self, *prefixes: Data, lifetime: float = 600.0) -> AsyncIterator[AsyncSnapshot]:
        """For `async with`."""
        snapshot = await open_snapshot(self, prefixes, lifetime)
        try:
            yield snapshot
        finally:
            await snapshot.close()

    async def outcome(self, id: RequestId, *, timeout: float | None = None) -> Outcome:
        return await self._outcome(id, timeout)

    async def peek(self, id: RequestId, *, timeout: float | None = None) -> Outcome | None:
        return await self._ask_outcome(id, True, timeout)

    async def read_then_write(
        self,
        decide: Callable[[AsyncReads], Awaitable[Transaction]],
        *,
        id: RequestId | None = None,
        timeout: float | None = None,
    ) -> Receipt:
        return await self._read_then_write(decide, id, timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        try:
            # `close` would wait for these too, and stop the event loop meanwhile.
            while self._cluster.has_errands():
                await asyncio.sleep(ERRANDS_CHECKED_EVERY)
        finally:
            self.close()

    async def _run(self, call: Call, deadline: float) -> bytes:
        return await call.run_as_task(deadline)

    async def _sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
