"""Follows the change feed of `tessera feed serve`, and goes on from the same place when a server fails."""

from __future__ import annotations

import asyncio
import time
from collections import deque
from collections.abc import AsyncIterator, Iterable, Iterator
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import cast

import grpc
from grpc import aio

from ._connection import CHANNEL_OPTIONS
from ._errors import NotApplied, Rejected
from ._forks import forks
from ._link import is_refused
from ._receipt import Verdict
from ._routing import read_addresses
from ._tls import Credentials, Pins
from ._transaction import Data, RequestId, encode
from ._wire import tessera_pb2 as pb

FOLLOW = "/tessera.v1.Feed/Follow"
REDIAL_PAUSE = 0.2
# A consumer sends nothing but pings, and without them it would wait for a silent server for ever.
OPTIONS = (*CHANNEL_OPTIONS, ("grpc.http2.max_pings_without_data", 0))


@dataclass(frozen=True, slots=True)
class FeedTransaction:
    cursor: str
    """Resumes after this transaction."""
    version: bytes
    id: RequestId | None
    """`None` if the certificate does not cover its home key."""
    verdict: Verdict
    writes: dict[bytes, bytes | None]
    """Each key's new value, or `None` if it was deleted."""
    expires_unix_ms: dict[bytes, int] = field(default_factory=dict)
    """When those with a lifetime go. The feed has no write for that."""


@dataclass(frozen=True, slots=True)
class FeedBatch:
    transactions: tuple[FeedTransaction, ...]
    cursor: str
    """Resumes after this batch. Store it together with the batch's effects."""
    resolved: int
    """Every transaction below this time has been given. It is nanoseconds since 1970."""
    obstacle: str
    """For people: what holds the feed back, if it stands still."""


class Feed:
    """Gives batches to one `for` or `async for` at a time, for ever. One comes at least once a second, even if it is empty.

    The loop raises `Rejected` if the feed cannot go on, and `NotApplied` if no server answers for `timeout` seconds.
    Another loop over the same feed goes on after the last batch.
    """

    def __init__(
        self,
        addresses: Iterable[str] | str,
        *,
        after: str = "",
        since: int = 0,
        prefixes: Iterable[Data] | Data = (),
        part: int = 0,
        parts: int = 1,
        certs: str | PathLike[str] | None = None,
        timeout: float = 10.0,
    ) -> None:
        """Takes the `HOST:PORT` of any number of servers.

        It begins `after` a cursor. Without one it begins `since` the time of an export, by default the oldest.
        It gives only the writes under the `prefixes`, if there are any, and only share `part` of `parts`.
        """
        self._addresses = deque(read_addresses(addresses))
        if not self._addresses:
            raise ValueError("give the address of at least one server")
        wanted = map(encode, [prefixes] if isinstance(prefixes, str | bytes) else prefixes)
        self._request = pb.FollowRequest(
            after=after, since_unix_ns=since, prefixes=wanted, part=part, parts=parts
        )
        self._certs, self._timeout = Credentials(Path(certs)) if certs else None, timeout
        self._pins: dict[str, Pins] = {}
        self._failed_at: float | None = None

    def __iter__(self) -> Iterator[FeedBatch]:
        forks.check()
        with forks.held_back(is_endless=True):
            while True:
                if (trust := self._meet()) or not self._certs:
                    to = self._addresses[0]
                    with (
                        grpc.secure_channel(to, trust, OPTIONS)
                        if trust
                        else grpc.insecure_channel(to, OPTIONS) as channel
                    ):
                        follow: grpc.UnaryStreamMultiCallable[bytes, bytes] = channel.unary_stream(FOLLOW)
                        try:
                            for message in follow(self._request.SerializeToString()):
                                if self._is_outdated(to):
                                    break
                                yield self._read(message)
                            else:
                                self._pass_over("the server ended the feed")
                        except grpc.RpcError as error:
                            self._fail(error)
                time.sleep(REDIAL_PAUSE)

    async def __aiter__(self) -> AsyncIterator[FeedBatch]:
        forks.check()
        with forks.held_back(is_endless=True):
            while True:
                if (trust := await asyncio.to_thread(self._meet) if self._certs else None) or not self._certs:
                    to = self._addresses[0]
                    async with (
                        aio.secure_channel(to, trust, OPTIONS)
                        if trust
                        else aio.insecure_channel(to, OPTIONS) as channel
                    ):
                        follow: aio.UnaryStreamMultiCallable[bytes, bytes] = channel.unary_stream(FOLLOW)
                        try:
                            async for message in follow(self._request.SerializeToString()):
                                if self._is_outdated(to):
                                    break
                                yield self._read(message)
                            else:
                                self._pass_over("the server ended the feed")
                        except grpc.RpcError as error:
                            self._fail(error)
                await asyncio.sleep(REDIAL_PAUSE)

    def _meet(self) -> grpc.ChannelCredentials | None:
        """`None` without TLS, or if the server is passed over."""
        if not self._certs:
            return None
        address = self._addresses[0]
        try:
            pins = self._pins.setdefault(address, Pins(address, self._certs, "feed", "node"))
        except OSError as error:
            raise NotApplied(str(error)) from error
        try:
            return pins.learn()
        except OSError as error:
            self._pass_over(str(error))
            return None

    def _is_outdated(self, address: str) -> bool:
        """If so, the server may no longer be trusted, and its batch is asked for again on a new connection."""
        return address in self._pins and self._pins[address].is_outdated()

    def _read(self, message: bytes) -> FeedBatch:
        told = pb.FeedBatch.FromString(message)
        batch = FeedBatch(
            tuple(map(read_transaction, told.transactions)), told.cursor, told.resolved_unix_ns, told.obstacle
        )
        self._request.after, self._failed_at = batch.cursor, None
        return batch

    def _fail(self, error: grpc.RpcError) -> None:
        reason = error.details() or error.code().name
        if is_refused(cast("grpc.Call", error)):
            raise Rejected(error.code().name, reason) from None
        self._pass_over(reason)

    def _pass_over(self, reason: str) -> None:
        self._addresses.rotate(-1)
        self._failed_at = self._failed_at or time.monotonic()
        if time.monotonic() - self._failed_at >= self._timeout:
            self._failed_at = None
            raise NotApplied(f"{self._addresses[-1]}: {reason}") from None


def read_transaction(told: pb.FeedTransaction) -> FeedTransaction:
    id = RequestId(told.id.home_key, told.id.uuid) if told.HasField("id") else None
    writes = {write.key: write.value if write.HasField("value") else None for write in told.writes}
    expiries = {write.key: write.expires_unix_ms for write in told.writes if write.expires_unix_ms}
    return FeedTransaction(told.cursor, told.version, id, Verdict(told.verdict), writes, expiries)
