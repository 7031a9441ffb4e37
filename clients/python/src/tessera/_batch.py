"""Transactions that an event loop sends to one node in one of its rounds, as one call of gRPC.

A call costs gRPC and the node many times what a small transaction does. A batch is a stream with one message, so nothing outlasts
its answers. Those take a thread to read. A node therefore gets only a few batches at a time, and further transactions go alone.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from threading import Semaphore, Thread

import grpc
from google.protobuf.message import DecodeError

from ._wire import tessera_pb2 as pb

# So many transactions of a round go at once and alone, since a batch of one or two gains nothing.
ALONE = 2
BATCHES_MAX = 8
# Their product stays under the limit on a message.
REQUESTS_MAX = 128
BODY_BYTES_MAX = 16 << 10
TIMEOUT_MS_MAX = (1 << 32) - 1
CODES = {code.value[0]: code for code in grpc.StatusCode}

Stream = Callable[[bytes, float], Iterator[bytes]]


class Failure(Exception):
    """Its code means what it would with the mark of a refusal."""

    def __init__(self, code: grpc.StatusCode, message: str) -> None:
        self.code, self.message = code, message


class Batch:
    """Only its loop's thread uses it."""

    def __init__(self) -> None:
        self._requests: list[tuple[bytes, float, asyncio.Future[bytes]]] = []

    def __len__(self) -> int:
        return len(self._requests)

    def add(self, body: bytes, deadline: float, answer: asyncio.Future[bytes]) -> None:
        self._requests.append((body, deadline, answer))

    def encode(self) -> tuple[bytes, float]:
        """Its message, and for how long any of its callers will wait."""
        message, now = pb.RequestBatch(), time.monotonic()
        for tag, (body, deadline, answer) in enumerate(self._requests):
            if not answer.cancelled():
                timeout_ms = math.ceil(min(TIMEOUT_MS_MAX, max(1, 1000 * (deadline - now))))
                message.requests.add(
                    tag=tag, timeout_ms=timeout_ms, request=pb.TransactRequest.FromString(body)
                )
        return message.SerializeToString(), max(deadline for _, deadline, _ in self._requests) - now

    def answer(self, message: pb.ResponseBatch) -> None:
        for it in message.responses:
            if it.tag >= len(self) or (answer := self._requests[it.tag][2]).done():
                continue
            if it.HasField("response"):
                answer.set_result(it.response.SerializeToString())
            else:
                answer.set_exception(
                    Failure(CODES.get(it.failure.code, grpc.StatusCode.UNKNOWN), it.failure.message)
                )

    def fail_the_rest(self, error: Failure) -> None:
        for _, _, answer in self._requests:
            if not answer.done():
                answer.set_exception(error)


class Batcher:
    """That of one node."""

    def __init__(self) -> None:
        self._places = Semaphore(BATCHES_MAX)
        self._rounds: dict[asyncio.AbstractEventLoop, int | Batch] = {}
        """How many transactions of each loop's round have gone alone, or the batch that takes them."""

    def send(
        self, loop: asyncio.AbstractEventLoop, stream: Stream, body: bytes, deadline: float
    ) -> asyncio.Future[bytes] | None:
        """`None` if the transaction is to go alone."""
        if len(body) > BODY_BYTES_MAX:
            return None
        if loop not in self._rounds:
            loop.call_soon(self._rounds.pop, loop)
        batch = self._rounds.setdefault(loop, 0)
        if isinstance(batch, int) and batch < ALONE:
            self._rounds[loop] = batch + 1
            return None
        if isinstance(batch, int) or len(batch) == REQUESTS_MAX:
            if not self._places.acquire(blocking=False):
                return None
            batch = self._rounds[loop] = Batch()
            # This comes after the round's end, which was scheduled earlier.
            loop.call_soon(self._start, loop, stream, batch)
        answer: asyncio.Future[bytes] = loop.create_future()
        batch.add(body, deadline, answer)
        return answer

    def _start(self, loop: asyncio.AbstractEventLoop, stream: Stream, batch: Batch) -> None:
        try:
            Thread(
                target=self._run, args=(loop, stream, batch, *batch.encode()), name="tessera", daemon=True
            ).start()
        except RuntimeError as error:
            self._places.release()
            # Nothing has left, so the calls may try again as after an overload.
            batch.fail_the_rest(Failure(grpc.StatusCode.RESOURCE_EXHAUSTED, str(error)))

    def _run(
        self, loop: asyncio.AbstractEventLoop, stream: Stream, batch: Batch, message: bytes, timeout: float
    ) -> None:
        ending = Failure(grpc.StatusCode.UNKNOWN, "the stream ended without an answer")
        try:
            for answers in stream(message, timeout):
                loop.call_soon_threadsafe(batch.answer, pb.ResponseBatch.FromString(answers))
        except Failure as error:
            ending = error
        except (ValueError, RuntimeError, DecodeError) as error:
            # The client or the loop has been closed, or gRPC got no thread.
            ending = Failure(grpc.StatusCode.UNKNOWN, str(error))
        self._places.release()
        with contextlib.suppress(RuntimeError):
            loop.call_soon_threadsafe(batch.fail_the_rest, ending)
