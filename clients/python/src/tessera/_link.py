"""The connection to one node, and what the client thinks of that node.

A node is shunned when it goes quiet, breaks or keeps being outrun, and trusted again once it answers several
probes promptly. A probe is a read, so it also fails on a node that is cut off from its peers. A trusted node
need not run it while it hears its peers, so probes add nothing to a busy one.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from threading import Lock
from typing import TypeAlias

import grpc

from ._batch import Batcher, Failure
from ._forks import forks
from ._transaction import Transaction, seal
from ._trials import Trials
from ._tunnel import Tunnel

TRANSACT = "/tessera.v1.Store/Transact"
TRANSACT_STREAM = "/tessera.v1.Store/TransactStream"
GET_OUTCOME = "/tessera.v1.Store/GetOutcome"
ROUTING = "/tessera.v1.Admin/Routing"

# The trailer with which a node marks a call that has applied nothing and never will.
REFUSED = "tessera-refused"
# Other refusals of a stream, as for a malformed batch, say nothing of each request in it.
FOR_A_WHOLE_STREAM = {
    grpc.StatusCode.NOT_FOUND,
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.UNAUTHENTICATED,
    grpc.StatusCode.DEADLINE_EXCEEDED,
}
KEY_BYTES_MAX = 4096
PROMPT_PROBES_NEEDED = 3
DEFEATS_MAX = 8
# After so many probes in a row without success, a connection is of no use.
FRUITLESS_PROBES_MAX = 4
PROBE_PAUSE = 0.05
PROBE_TIMEOUT = 0.5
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
    # Only this client knows which failures leave a request in doubt.
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    # Otherwise channels share connections, even those from before a fork.
    ("grpc.use_local_subchannel_pool", 1),
)

Sending: TypeAlias = "grpc.Future[bytes] | asyncio.Future[bytes]"


def is_refused(call: grpc.Call) -> bool:
    return any(key == REFUSED for key, _ in call.trailing_metadata() or ())


def failure_of(sending: Sending) -> tuple[grpc.StatusCode, str] | None:
    """For a sending that has ended. `None` if it has an answer."""
    error = sending.exception() if not sending.cancelled() else grpc.FutureCancelledError()
    return _judge(error) if error else None


def _judge(error: BaseException) -> tuple[grpc.StatusCode, str]:
    """gRPC and proxies make up codes of their own, so one without the mark of a refusal is told as UNKNOWN."""
    if isinstance(error, Failure):
        return error.code, error.message
    if isinstance(error, grpc.Call):
        is_trusted = is_refused(error) or error.code() is grpc.StatusCode.DEADLINE_EXCEEDED
        return error.code() if is_trusted else grpc.StatusCode.UNKNOWN, error.details() or error.code().name
    return grpc.StatusCode.CANCELLED, "the call was cancelled"


def probe_body(near: bytes) -> bytes:
    """Reads an unused key beside one of the caller's, which its certificate therefore allows."""
    _, _, request = seal(Transaction().get((near + b"\0tessera-probe")[:KEY_BYTES_MAX]))
    return request.SerializeToString()


class Link:
    def __init__(self, address: str, certs: Path | None, cluster: Callable[[], str | None]) -> None:
        """`cluster` gives the id that each call names, once that is known."""
        self.address = address
        self.trusted = True
        self.heard_at = 0.0
        self.renewed_at = 0.0
        self.trials = Trials()
        self._defeats = 0
        self._checked_at = 0.0
        self._certs, self._cluster = certs, cluster
        self._tunnel = Tunnel(address, certs, "node") if certs else None
        self._channel = self._dial()
        self._batcher = Batcher()
        self._lock = Lock()
        self._prompt_probes = self._fruitless_probes = 0
        self._probe_due = 0.0

    def send(
        self,
        method: str,
        body: bytes,
        timeout: float,
        ended: Callable[[Sending], None],
        skippable: bool = False,
        loop: asyncio.AbstractEventLoop | None = None,
    ) -> Sending:
        """`loop` is that of the task which sends."""
        if loop and method == TRANSACT:
            answer = self._batcher.send(loop, self._stream, body, time.monotonic() + timeout)
            if answer is not None:
                answer.add_done_callback(ended)
                return answer
        metadata = self._metadata() + ((("tessera-probe", "1"),) if skippable else ())
        use = forks.enter()
        try:
            call: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self._channel.unary_unary(method)
            sending = call.future(body, timeout=timeout, metadata=metadata)
            sending.add_done_callback(lambda _: forks.leave(use))
        except BaseException:
            forks.leave(use)
            raise
        sending.add_done_callback(ended)
        return sending

    def explain(self, message: str) -> str:
        """The cause of a failure for which gRPC gave this message."""
        return f"{self.address}: {(self._tunnel and self._tunnel.failure) or message}"

    def shun(self) -> None:
        with self._lock:
            self.trusted, self._prompt_probes = False, 0

    def has_proved_useless(self) -> bool:
        return self._fruitless_probes >= FRUITLESS_PROBES_MAX

    def renew(self) -> None:
        """Takes up new certificates, if the folder has any."""
        with self._lock:
            self._renew()

    def answered(self, now: float) -> None:
        self.heard_at, self._defeats = now, 0

    def outrun(self, late: float, now: float) -> None:
        """A node that was asked later has answered far sooner."""
        self.trials.won(late, now)
        self._defeats += 1
        if self._defeats >= DEFEATS_MAX:
            self.shun()

    def check(self, near: bytes, since: float) -> None:
        """Asks for a sign of life, unless it has given one since that time, or been asked for one."""
        if max(self.heard_at, self._checked_at) >= since:
            return
        self._checked_at = time.monotonic()

        def ended(sending: Sending) -> None:
            if failure_of(sending) is None:
                self.heard_at = time.monotonic()

        self.send(TRANSACT, probe_body(near), PROBE_TIMEOUT, ended, skippable=True)

    def probe(self, near: bytes, prompt: float) -> None:
        """Lets a shunned node win trust back."""
        sent, timeout = time.monotonic(), max(PROBE_TIMEOUT, prompt)
        with self._lock:
            if self.trusted or sent < self._probe_due:
                return
            self._probe_due = sent + timeout
            self._renew()

        def ended(sending: Sending) -> None:
            now = time.monotonic()
            with self._lock:
                failure = failure_of(sending)
                # A node that sheds load works, and no other connection would do better.
                works = failure is None or failure[0] is grpc.StatusCode.RESOURCE_EXHAUSTED
                self._fruitless_probes = 0 if works else self._fruitless_probes + 1
                passed = failure is None and now - sent < prompt
                self._prompt_probes = self._prompt_probes + 1 if passed else 0
                self.trusted |= self._prompt_probes >= PROMPT_PROBES_NEEDED
                self._probe_due = now + PROBE_PAUSE

        self.send(TRANSACT, probe_body(near), timeout, ended)

    def close(self) -> None:
        with forks.held_back():
            self._channel.close()

    def _metadata(self) -> tuple[tuple[str, str], ...]:
        return (("tessera-cluster", cluster),) if (cluster := self._cluster()) else ()

    def _stream(self, batch: bytes, timeout: float) -> Iterator[bytes]:
        call: grpc.UnaryStreamMultiCallable[bytes, bytes]
        try:
            with forks.held_back():
                call = self._channel.unary_stream(TRANSACT_STREAM)
                yield from call(batch, timeout=timeout, metadata=self._metadata())
        except grpc.RpcError as error:
            code, message = _judge(error)
            raise Failure(code if code in FOR_A_WHOLE_STREAM else grpc.StatusCode.UNKNOWN, message) from None

    def _renew(self) -> None:
        """A connection outlives its certificate, so the folder is read again only when there is trouble."""
        with contextlib.suppress(OSError):
            if self._certs and self._tunnel and self._tunnel.is_outdated():
                self._tunnel = Tunnel(self.address, self._certs, "node")
                self._channel = self._dial()
                self.renewed_at = time.monotonic()

    @forks.held_back()
    def _dial(self) -> grpc.Channel:
        if self._tunnel is None:
            return grpc.insecure_channel(self.address, CHANNEL_OPTIONS)
        return grpc.insecure_channel(*self._tunnel.channel(dict(CHANNEL_OPTIONS)))
