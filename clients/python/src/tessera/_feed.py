"""Follows the change feed of `tessera feed serve`, and goes on from the same place when a server fails."""

from __future__ import annotations

import asyncio
import time
from collections import deque
from collections.abc import AsyncIterator, Iterable, Iterator
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import cast

import grpc

from ._errors import NotApplied, Rejected
from ._forks import forks
from ._link import CHANNEL_OPTIONS, is_refused
from ._receipt import Verdict
from ._transaction import Data, RequestId, encode
from ._tunnel import Options, Tunnel
from ._wire import tessera_pb2 as pb

FOLLOW = "/tessera.v1.Feed/Follow"
REDIAL_PAUSE = 0.2
PING_TIMEOUT_MIN = 5
PING_TIMEOUT_MAX = 160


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
        listed = addresses.split(",") if isinstance(addresses, str) else addresses
        self._addresses = deque(filter(None, map(str.strip, listed)))
        if not self._addresses:
            raise ValueError("give the address of at least one server")
        wanted = map(encode, [prefixes] if isinstance(prefixes, str | bytes) else prefixes)
        self._request = pb.FollowRequest(
            after=after, since_unix_ns=since, prefixes=wanted, part=part, parts=parts
        )
        self._certs, self._timeout = Path(certs) if certs else None, timeout
        self._tunnel: Tunnel | None = None
        self._failed_at: float | None = None
        self._ping_timeout, self._heard_at = PING_TIMEOUT_MIN, 0.0

    def __iter__(self) -> Iterator[FeedBatch]:
        forks.check()
        with forks.held_back(is_endless=True):
            while True:
                with grpc.insecure_channel(*self._channel()) as channel:
                    follow: grpc.UnaryStreamMultiCallable[bytes, bytes] = channel.unary_stream(FOLLOW)
                    try:
                        yield from map(self._read, follow(self._request.SerializeToString()))
                        self._pass_over("the server ended the feed")
                    except grpc.RpcError as error:
                        self._fail(error)
                time.sleep(REDIAL_PAUSE)

    async def __aiter__(self) -> AsyncIterator[FeedBatch]:
        forks.check()
        with forks.held_back(is_endless=True):
            while True:
                async with grpc.aio.insecure_channel(*self._channel()) as channel:
                    follow: grpc.aio.UnaryStreamMultiCallable[bytes, bytes] = channel.unary_stream(FOLLOW)
                    try:
                        async for message in follow(self._request.SerializeToString()):
                            yield self._read(message)
                        self._pass_over("the server ended the feed")
                    except grpc.RpcError as error:
                        self._fail(error)
                await asyncio.sleep(REDIAL_PAUSE)

    def _channel(self) -> tuple[str, list[tuple[str, int | str]]]:
        """A consumer sends nothing but pings, and without them it would wait for a silent server for ever."""
        self._heard_at = time.monotonic()
        own = {
            "grpc.http2.max_pings_without_data": 0,
            "grpc.keepalive_timeout_ms": 1000 * self._ping_timeout,
            "grpc.http2.ping_timeout_ms": 1000 * self._ping_timeout,
        }
        options: Options = {**dict(CHANNEL_OPTIONS), **own}
        if self._certs is None:
            return self._addresses[0], list(options.items())
        self._tunnel = Tunnel(self._addresses[0], self._certs, "feed", "node")
        return self._tunnel.channel(options)

    def _read(self, message: bytes) -> FeedBatch:
        told = pb.FeedBatch.FromString(message)
        batch = FeedBatch(
            tuple(map(read_transaction, told.transactions)), told.cursor, told.resolved_unix_ns, told.obstacle
        )
        self._request.after, self._failed_at = batch.cursor, None
        self._heard_at = time.monotonic()
        if batch.transactions:
            self._ping_timeout = PING_TIMEOUT_MIN
        return batch

    def _fail(self, error: grpc.RpcError) -> None:
        reason = error.details() or error.code().name
        if is_refused(cast("grpc.Call", error)):
            raise Rejected(error.code().name, reason) from None
        if time.monotonic() - self._heard_at >= self._ping_timeout:
            # gRPC does not show the bytes that arrive, and a ping's answer may have waited behind a large batch.
            self._ping_timeout = min(PING_TIMEOUT_MAX, 2 * self._ping_timeout)
        self._pass_over((self._tunnel and self._tunnel.failure) or reason)

    def _pass_over(self, reason: str) -> None:
        self._addresses.rotate(-1)
        self._failed_at = self._failed_at or time.monotonic()
        if time.monotonic() - self._failed_at >= self._timeout:
            self._failed_at = None
            raise NotApplied(f"{self._addresses[-1]}: {reason}") from None


def read_transaction(told: pb.FeedTransaction) -> FeedTransaction:
    id = RequestId(told.id.home_key, told.id.uuid) if told.HasField("id") else None
    writes = {write.key: write.value if write.HasField("value") else None for write in told.writes}
    return FeedTransaction(told.cursor, told.version, id, Verdict(told.verdict), writes)
