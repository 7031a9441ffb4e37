"""The calls of gRPC to one address. Under TLS, those that come before the server's certificate is known wait for it."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from concurrent.futures import Future, InvalidStateError
from dataclasses import dataclass
from functools import partial
from threading import Lock
from time import monotonic
from typing import TypeAlias

import grpc

from . import _threads
from ._batch import Failure
from ._forks import forks
from ._tls import Credentials, Pins, is_unpinned

CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # A name may pass to a new address. By default gRPC tries the old one for 20 s, and looks it up every 30 s.
    ("grpc.min_reconnect_backoff_ms", 2000),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 5000),
    # Newer releases of gRPC go by this instead, and would keep a silent connection for a minute.
    ("grpc.http2.ping_timeout_ms", 5000),
    # The pings that size the window would wait behind a large answer on a slow link, and end the connection.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 4 << 20),
    # Only this client knows which failures leave a request in doubt.
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    # Otherwise channels share connections, even those from before a fork.
    ("grpc.use_local_subchannel_pool", 1),
)
MEETING_PAUSE = 0.1
# Each takes a thread.
WATCHED_CALLS_MAX = 8

Metadata: TypeAlias = tuple[tuple[str, str], ...]
Answer: TypeAlias = "grpc.Future[bytes] | Future[bytes]"


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    body: bytes
    may_be_large: bool = False
    """Its answer may take seconds on a slow link."""
    is_own: bool = False
    """It is the client's own, and no caller waits for it."""
    is_lookup: bool = False
    """It has gets and no scan, so its answer is likely to be about as large as those of earlier lookups."""


class Connection:
    def __init__(self, address: str, certs: Credentials | None) -> None:
        self._address = address
        self._pins = Pins(address, certs, "node") if certs else None
        self._lock = Lock()
        self._is_closed = False
        self._meeting: Future[grpc.Channel] | None = None
        self._meeting_due = 0.0
        self._watched: set[object] = set()
        self.arriving: set[object] = set()
        """The calls whose answers have begun, and not ended."""
        with forks.held_back():
            self.channel = None if certs else grpc.insecure_channel(address, CHANNEL_OPTIONS)

    def call(self, request: Request, deadline: float, metadata: Metadata) -> Answer:
        if channel := self.channel:
            return self._call_on(channel, request, deadline, metadata)
        answer: Future[bytes] = Future()

        def call(meeting: Future[grpc.Channel]) -> None:
            with _settling(answer):
                if not answer.cancelled():
                    sent = self._call_on(meeting.result(), request, deadline, metadata)
                    answer.add_done_callback(lambda _: sent.cancel())
                    sent.add_done_callback(partial(_pass_on, answer))

        self._meet().add_done_callback(call)
        return answer

    def would_watch(self, request: Request) -> bool:
        return request.may_be_large and len(self._watched) < WATCHED_CALLS_MAX

    def renew(self) -> bool:
        """Takes up new certificates, if the folder has any."""
        if not (self._pins and self._pins.is_outdated()):
            return False
        if channel := self.channel:
            self._drop(channel)
        return True

    def close(self) -> None:
        with self._lock:
            self._is_closed, channel = True, self.channel
        if channel:
            with forks.held_back():
                channel.close()

    def _call_on(
        self, channel: grpc.Channel, request: Request, deadline: float, metadata: Metadata
    ) -> Answer:
        def ended(answer: Answer) -> None:
            forks.leave(use)
            if self._pins and not answer.cancelled() and is_unpinned(str(answer.exception())):
                self._drop(channel)

        use = forks.enter()
        try:
            if self.would_watch(request):
                answer = self._watch(channel, request, deadline, metadata)
            else:
                call: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(request.method)
                answer = call.future(request.body, timeout=deadline - monotonic(), metadata=metadata)
            if request.is_own:
                forks.may_cancel(use, answer.cancel)
            answer.add_done_callback(ended)
        except BaseException:
            forks.leave(use)
            raise
        return answer

    def _watch(self, channel: grpc.Channel, request: Request, deadline: float, metadata: Metadata) -> Answer:
        """gRPC does not show the bytes that arrive, but it shows a stream's headers, which a node sends with the first."""
        stream: grpc.UnaryStreamMultiCallable[bytes, bytes] = channel.unary_stream(request.method)
        call = stream(request.body, timeout=deadline - monotonic(), metadata=metadata)
        answer: Future[bytes] = Future()

        def watch() -> None:
            with _settling(answer):
                call.initial_metadata()
                self.arriving.add(answer)
                (message,) = call
                answer.set_result(message)
            self.arriving.discard(answer)

        def fail(why: str) -> None:
            with _settling(answer):
                raise RuntimeError(why)

        self._watched.add(answer)
        answer.add_done_callback(self._watched.discard)
        answer.add_done_callback(lambda _: call.cancel())
        _threads.start(watch, fail)
        return answer

    def _drop(self, channel: grpc.Channel) -> None:
        """Its open calls keep it."""
        with self._lock:
            if self.channel is channel and not self._is_closed:
                self.channel = self._meeting = None

    def _meet(self) -> Future[grpc.Channel]:
        with self._lock:
            if self._meeting and not (
                self._meeting.done() and not self.channel and monotonic() >= self._meeting_due
            ):
                return self._meeting
            meeting = self._meeting = Future()

        def fail(why: str) -> None:
            self._meeting_due = monotonic() + MEETING_PAUSE
            # Nothing has left, so it is as if the node were another cluster's.
            meeting.set_exception(Failure(grpc.StatusCode.NOT_FOUND, why))

        def meet() -> None:
            assert self._pins
            try:
                credentials = self._pins.learn()
            except (OSError, ValueError) as error:
                return fail(str(error))
            with forks.held_back(), self._lock:
                if not self._is_closed:
                    self.channel = grpc.secure_channel(self._address, credentials, CHANNEL_OPTIONS)
                channel = self.channel
            return meeting.set_result(channel) if channel else fail("the client is closed")

        _threads.start(meet, fail)
        return meeting


def _pass_on(answer: Future[bytes], sent: Answer) -> None:
    with _settling(answer):
        answer.set_result(sent.result())


@contextlib.contextmanager
def _settling(answer: Future[bytes]) -> Iterator[None]:
    """Makes an exception the end of an answer, which may be cancelled at any moment."""
    try:
        yield
    except Exception as error:
        with contextlib.suppress(InvalidStateError):
            answer.set_exception(error)
