"""The way to one node, and what the client thinks of that node.

A node is shunned when it goes quiet, breaks or keeps being outrun, and trusted again once it answers several
probes promptly. A probe is a read, so it also fails on a node that is cut off from its peers. A trusted node
need not run it while it hears its peers, so probes add nothing to a busy one.
"""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Iterator
from threading import Lock
from typing import TypeAlias

import grpc

from ._batch import Batcher, Failure
from ._connection import Answer, Connection, Metadata, Request
from ._forks import forks
from ._tls import Credentials
from ._transaction import Transaction, seal
from ._trials import Trials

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
RENEWAL_PAUSE = 1.0
# A node that is short of room closes the connections that have been idle longest.
IDLE = 0.5
# A stream does not show that an answer is arriving. So lookups prefer it only after so many answers in a row of at most this size.
SMALL_LOOKUPS_NEEDED = 16
SMALL_ANSWER_BYTES = 4 << 10

Sending: TypeAlias = "Answer | asyncio.Future[bytes]"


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


def probe_near(near: bytes) -> Request:
    """Reads an unused key beside one of the caller's, which its certificate therefore allows."""
    _, _, request = seal(Transaction().get((near + b"\0tessera-probe")[:KEY_BYTES_MAX]))
    return Request(TRANSACT, request.SerializeToString(), is_own=True)


class Link:
    def __init__(self, address: str, certs: Credentials | None, cluster: Callable[[], str | None]) -> None:
        """`cluster` gives the id that each call names, once that is known."""
        self.address = address
        self.trusted = True
        self.heard_at = 0.0
        self.renewed_at = self._renewal_due = 0.0
        self.trials = Trials()
        self._defeats = 0
        self._checked_at = self._used_at = self._excused_at = 0.0
        self._cluster, self._connection = cluster, Connection(address, certs)
        self._batcher, self._small_lookups = Batcher(), 0
        self._lock = Lock()
        self._prompt_probes = self._fruitless_probes = 0
        self._probe_due = 0.0

    def send(
        self,
        request: Request,
        timeout: float,
        ended: Callable[[Sending], None],
        skippable: bool = False,
        loop: asyncio.AbstractEventLoop | None = None,
    ) -> Sending:
        """`loop` is that of the task which sends."""
        # gRPC reconnects by itself, and would trust a certificate whose authority has since been replaced.
        if time.monotonic() >= self._renewal_due:
            self.renew()
        deadline, channel = time.monotonic() + timeout, self._connection.channel
        sending: Sending | None = None
        is_likely_small = request.is_lookup and self._small_lookups >= SMALL_LOOKUPS_NEEDED
        may_share = is_likely_small or not self._connection.would_watch(request)
        if loop and channel and request.method == TRANSACT and may_share:
            sending = self._batcher.send(loop, channel, self._exchange, request.body, deadline)
        if sending is None:
            metadata = self._metadata() + ((("tessera-probe", "1"),) if skippable else ())
            sending = self._connection.call(request, deadline, metadata)
            if loop:
                self._batcher.alone.add(sending)
                sending.add_done_callback(self._batcher.alone.discard)
        if loop and request.is_lookup:
            sending.add_done_callback(self._note_lookup)
        sending.add_done_callback(ended)
        return sending

    def is_sending(self) -> bool:
        """Whether the node is in the middle of an answer that may be large."""
        return bool(self._connection.arriving)

    def excuses(self, sent: float) -> bool:
        """Whether a sending may have failed only because the node has closed an idle connection, which gRPC learns by using it.

        Those that are sent after the first such failure are not. Probes and a new map would push out the connections of other clients.
        """
        with self._lock:
            if self._excused_at < self._used_at <= sent - IDLE:
                self._excused_at = time.monotonic()
            return self.trusted and sent <= self._excused_at

    def shun(self) -> None:
        with self._lock:
            self.trusted, self._prompt_probes = False, 0

    def is_worth_replacing(self) -> bool:
        """After a renewal, probes say nothing of the connection on which earlier calls wait, and no call uses a link twice at once."""
        return self._fruitless_probes >= FRUITLESS_PROBES_MAX or self.renewed_at > 0

    def renew(self) -> None:
        """Reads the folder of certificates again."""
        with self._lock:
            if self._connection.renew():
                self.renewed_at = time.monotonic()
            self._renewal_due = time.monotonic() + RENEWAL_PAUSE

    def answered(self, now: float) -> None:
        self.heard_at, self._used_at, self._defeats = now, now, 0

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

        self.send(probe_near(near), PROBE_TIMEOUT, ended, skippable=True)

    def probe(self, near: bytes, prompt: float) -> None:
        """Lets a shunned node win trust back."""
        sent, timeout = time.monotonic(), max(PROBE_TIMEOUT, prompt)
        with self._lock:
            if self.trusted or sent < self._probe_due:
                return
            self._probe_due = sent + timeout
        self.renew()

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

        self.send(probe_near(near), timeout, ended)

    def close(self) -> None:
        self._connection.close()

    def _metadata(self) -> Metadata:
        return (("tessera-cluster", cluster),) if (cluster := self._cluster()) else ()

    def _note_lookup(self, sending: Sending) -> None:
        if failure_of(sending) is None:
            is_small = len(sending.result()) <= SMALL_ANSWER_BYTES
            self._small_lookups = self._small_lookups + 1 if is_small else 0

    def _exchange(self, channel: grpc.Channel, batches: Iterator[bytes], timeout: float) -> Iterator[bytes]:
        call: grpc.StreamStreamMultiCallable[bytes, bytes]
        try:
            with forks.held_back() as use:
                call = channel.stream_stream(TRANSACT_STREAM)
                answers = call(batches, timeout=timeout, metadata=self._metadata())
                # Its callers may all have gone to other nodes, and any that have not will send again.
                forks.may_cancel(use, answers.cancel)
                yield from answers
        except grpc.RpcError as error:
            code, message = _judge(error)
            raise Failure(code if code in FOR_A_WHOLE_STREAM else grpc.StatusCode.UNKNOWN, message) from None
