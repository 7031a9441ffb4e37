"""Reads of any size that all see one moment."""

from __future__ import annotations

import math
import os
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from itertools import chain
from queue import SimpleQueue
from typing import Self

from google.protobuf.message import Message

from ._connection import Request
from ._errors import Rejected
from ._receipt import Entry, read_entry
from ._session import Session
from ._transaction import Data, Scan, encode
from ._waiting import Suspending, finish
from ._wire import tessera_pb2 as pb

SERVICE = "/tessera.v1.Snapshots/"
UINT32_MAX = 2**32 - 1
# A snapshot ends by itself, so its closing is not tried for longer.
CLOSE_TIMEOUT = 2.0


class AsyncSnapshot:
    """Has the methods of `Snapshot`, which describes them."""

    def __init__(self, session: Session, home: bytes, opened: pb.OpenSnapshotResponse) -> None:
        self._session, self._home, self._name = session, home, opened.snapshot
        self.at: int = opened.at_unix_ns

    async def get(self, key: Data) -> Entry | None:
        rest: pb.Scan | None = pb.Scan(start=encode(key), end=encode(key) + b"\0", limit=1)
        entries: list[Entry] = []
        while rest is not None and not entries:
            entries, rest = await self._page(rest, b"")
        return next(iter(entries), None)

    async def scan(self, scan: Scan, *, suffix: Data = b"") -> AsyncIterator[Entry]:
        rest: pb.Scan | None = scan_message(scan)
        while rest is not None:
            entries, rest = await self._page(rest, encode(suffix))
            for entry in entries:
                yield entry

    async def close(self) -> None:
        ended: Suspending[None] = Suspending()
        self._start_closing(lambda: ended.put(None))
        await ended.get(CLOSE_TIMEOUT)

    def _start_closing(self, ended: Callable[[], None]) -> None:
        start_closing(self._session, pb.CloseSnapshotRequest(snapshot=self._name), self._home, ended)

    async def _page(self, scan: pb.Scan, suffix: bytes) -> tuple[list[Entry], pb.Scan | None]:
        """Its entries, and what is left to read."""
        request = pb.ReadSnapshotRequest(snapshot=self._name, scan=scan, suffix=suffix)
        page = pb.ReadSnapshotResponse.FromString(await ask(self._session, "Read", request, self._home))
        entries = list(map(read_entry, page.entries))
        return entries, page.rest if page.HasField("rest") else None


class Snapshot:
    """The rows as they were at one moment. Threads may share it.

    Once it has ended or is lost, a read raises `Rejected` with the code OUT_OF_RANGE. What it gave before was right.
    """

    def __init__(self, reads: AsyncSnapshot) -> None:
        self._reads = reads
        self.at: int = reads.at
        """In nanoseconds since 1970. It has exactly the transactions with earlier timestamps, as an export at this time has."""

    def get(self, key: Data) -> Entry | None:
        return finish(self._reads.get(key))

    def scan(self, scan: Scan, *, suffix: Data = b"") -> Iterator[Entry]:
        """Reads a whole span, or only its keys that end with `suffix`, which the nodes pick out.

        The first page has at most the scan's limit, and the later ones about 1 MiB.
        """
        return chain.from_iterable(self._pages(scan_message(scan), encode(suffix)))

    def close(self) -> None:
        """Lets the nodes free it. If none can be told, it ends with its lifetime."""
        ended: SimpleQueue[None] = SimpleQueue()
        self._reads._start_closing(lambda: ended.put(None))
        ended.get()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _pages(self, rest: pb.Scan | None, suffix: bytes) -> Iterator[list[Entry]]:
        while rest is not None:
            entries, rest = finish(self._reads._page(rest, suffix))
            yield entries


async def open_snapshot(session: Session, prefixes: Iterable[Data], lifetime: float) -> AsyncSnapshot:
    if not lifetime > 0:
        raise Rejected("INVALID_ARGUMENT", f"a snapshot cannot last for {lifetime} s")
    request = pb.OpenSnapshotRequest(
        prefixes=map(encode, prefixes),
        lifetime_ms=math.ceil(min(lifetime * 1000, UINT32_MAX)),
        opening_id=os.urandom(16),
    )
    # All its calls go to one node, which reads ahead for them.
    home = next(iter(request.prefixes), session._cluster.routing.own_prefix)
    try:
        opened = pb.OpenSnapshotResponse.FromString(await ask(session, "Open", request, home))
        return AsyncSnapshot(session, home, opened)
    except BaseException:
        # A node may have opened it all the same.
        start_closing(session, pb.CloseSnapshotRequest(opening=request), home, lambda: None)
        raise


def scan_message(scan: Scan) -> pb.Scan:
    return pb.Scan(start=encode(scan.start), end=encode(scan.end), limit=scan.limit, reverse=scan.reverse)


async def ask(session: Session, method: str, message: Message, home: bytes) -> bytes:
    request = Request(SERVICE + method, message.SerializeToString(), may_be_large=method == "Read")
    return await session._run(session._cluster.call(request, home, None, False), session._deadline(None))


def start_closing(
    session: Session, message: pb.CloseSnapshotRequest, home: bytes, ended: Callable[[], None]
) -> None:
    """It goes on if the caller is cancelled or interrupted."""
    request = Request(SERVICE + "Close", message.SerializeToString(), is_own=message.HasField("opening"))
    deadline = session._deadline(min(CLOSE_TIMEOUT, session._timeout))
    session._cluster.run_errand(request, home, deadline, ended)
