"""The transactions that an event loop's tasks have for one node, sent many to a message on one stream.

A call costs gRPC and the node many times what a small transaction does, but a stream takes threads. So one is opened only once
several transactions are open at the node, and it ends as soon as they stop coming.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from itertools import count
from threading import Condition, Semaphore, Thread

import grpc
from google.protobuf.message import DecodeError

from ._wire import tessera_pb2 as pb

# So many transactions may be open at a node, each as a call of its own, before the next opens a stream.
ALONE = 2
# A stream outlasts its last message until all is answered. Beyond so many, transactions go alone.
STREAMS_MAX = 8
# A stream takes no more after such a pause, or at this age. So it has a deadline, and none is stuck for long.
LINGER = 0.05
AGE_MAX = 1.0
# Their product stays under the limit on a message.
REQUESTS_MAX = 128
BODY_BYTES_MAX = 16 << 10
TIMEOUT_MS_MAX = (1 << 32) - 1
CODES = {code.value[0]: code for code in grpc.StatusCode}

Exchange = Callable[[grpc.Channel, Iterator[bytes], float], Iterator[bytes]]
"""Sends messages, and yields the answers that come within a timeout."""


class Failure(Exception):
    """Its code means what it would with the mark of a refusal."""

    def __init__(self, code: grpc.StatusCode, message: str) -> None:
        self.code, self.message = code, message


class Stream:
    """The loop's thread adds and answers, a thread of gRPC's sends, and one of its own reads."""

    def __init__(self, loop: asyncio.AbstractEventLoop, channel: grpc.Channel, deadline: float) -> None:
        self.unanswered: dict[int, asyncio.Future[bytes]] = {}
        self._loop, self._channel, self._tags = loop, channel, count()
        self._open_until, self._deadline = time.monotonic() + AGE_MAX, deadline + AGE_MAX
        self._changed = Condition()
        self._unsent: deque[tuple[int, bytes, float, asyncio.Future[bytes]]] = deque()
        self._is_closed = False

    def add(self, channel: grpc.Channel, body: bytes, deadline: float) -> asyncio.Future[bytes] | None:
        """`None` if it takes another stream."""
        if channel is not self._channel or deadline > self._deadline or time.monotonic() > self._open_until:
            return None
        with self._changed:
            if self._is_closed:
                return None
            answer = self.unanswered[tag := next(self._tags)] = self._loop.create_future()
            self._unsent.append((tag, body, deadline, answer))
            self._changed.notify()
        return answer

    def run(self, exchange: Exchange) -> None:
        ending = Failure(grpc.StatusCode.UNKNOWN, "the stream ended without an answer")
        try:
            for answers in exchange(self._channel, self._messages(), self._deadline - time.monotonic()):
                self._loop.call_soon_threadsafe(self._answer, pb.ResponseBatch.FromString(answers))
        except Failure as error:
            ending = error
        except (ValueError, RuntimeError, DecodeError) as error:
            # The client or the loop has been closed, or gRPC got no thread.
            ending = Failure(grpc.StatusCode.UNKNOWN, str(error))
        self.end(ending)

    def end(self, why: Failure) -> None:
        with self._changed:
            self._is_closed = True
            self._unsent.clear()
            self._changed.notify()
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._fail_the_rest, why)

    def _messages(self) -> Iterator[bytes]:
        """Each has what gathered while the last was sent, or while the loop kept the interpreter."""
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._unsent or self._is_closed, LINGER)
                if not self._unsent:
                    self._is_closed = True
                    return
                requests = [self._unsent.popleft() for _ in range(min(REQUESTS_MAX, len(self._unsent)))]
            message, now = pb.RequestBatch(), time.monotonic()
            for tag, body, deadline, answer in requests:
                if not answer.cancelled():
                    timeout_ms = math.ceil(min(TIMEOUT_MS_MAX, max(1, 1000 * (deadline - now))))
                    message.requests.add(tag=tag, timeout_ms=timeout_ms).request.MergeFromString(body)
            yield message.SerializeToString()

    def _answer(self, message: pb.ResponseBatch) -> None:
        for it in message.responses:
            if (answer := self.unanswered.pop(it.tag, None)) is None or answer.done():
                continue
            if it.HasField("response"):
                answer.set_result(it.response.SerializeToString())
            else:
                answer.set_exception(
                    Failure(CODES.get(it.failure.code, grpc.StatusCode.UNKNOWN), it.failure.message)
                )

    def _fail_the_rest(self, error: Failure) -> None:
        for answer in self.unanswered.values():
            if not answer.done():
                answer.set_exception(error)


class Batcher:
    """That of one node."""

    def __init__(self) -> None:
        self.alone: set[object] = set()
        """The open transactions of tasks that it has not taken."""
        self._places = Semaphore(STREAMS_MAX)
        self._latest: dict[asyncio.AbstractEventLoop, Stream] = {}

    def send(
        self,
        loop: asyncio.AbstractEventLoop,
        channel: grpc.Channel,
        exchange: Exchange,
        body: bytes,
        deadline: float,
    ) -> asyncio.Future[bytes] | None:
        """`None` if the transaction is to go alone."""
        if len(body) > BODY_BYTES_MAX:
            return None
        latest = self._latest.get(loop)
        if latest and (answer := latest.add(channel, body, deadline)):
            return answer
        is_busy = len(self.alone) + (len(latest.unanswered) if latest else 0) >= ALONE
        if not (is_busy and self._places.acquire(blocking=False)):
            return None
        stream = self._latest[loop] = Stream(loop, channel, deadline)
        answer = stream.add(channel, body, deadline)

        def leave() -> None:
            self._places.release()
            if self._latest.get(loop) is stream:
                self._latest.pop(loop, None)

        def run() -> None:
            stream.run(exchange)
            leave()

        try:
            Thread(target=run, name="tessera", daemon=True).start()
        except RuntimeError as error:
            # Nothing has left, so the call may try again as after an overload.
            stream.end(Failure(grpc.StatusCode.RESOURCE_EXHAUSTED, str(error)))
            leave()
        return answer
