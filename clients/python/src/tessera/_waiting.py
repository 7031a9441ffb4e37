"""The two ways to wait, which is all that the blocking client and the asyncio one differ in.

Their logic is written once, as coroutines. With `Blocking` those never suspend, and so need no event loop.
"""

from __future__ import annotations

import asyncio
import contextlib
import queue
from collections.abc import Coroutine
from threading import get_ident
from typing import Any, Generic, TypeVar, cast

T = TypeVar("T")


class Blocking(Generic[T]):
    """A queue that any thread fills, and for which one thread waits."""

    loop = None

    def __init__(self) -> None:
        # In CPython 3.11, SimpleQueue.get waits for ever if its timeout passes just as it begins.
        self._queue: queue.Queue[T] = queue.Queue()
        self.put, self.empty = self._queue.put, self._queue.empty

    async def get(self, timeout: float) -> T | None:
        with contextlib.suppress(queue.Empty):
            return self._queue.get(timeout=timeout)
        return None


class Suspending(Generic[T]):
    """A queue that any thread fills, and for which one task waits."""

    def __init__(self) -> None:
        self._queue: asyncio.Queue[T | None] = asyncio.Queue()
        self.loop, self.empty = asyncio.get_running_loop(), self._queue.empty
        self._thread = get_ident()

    def put(self, item: T) -> None:
        if get_ident() == self._thread:
            return self._queue.put_nowait(item)
        # The loop may have closed since the call ended.
        with contextlib.suppress(RuntimeError):
            self.loop.call_soon_threadsafe(self._queue.put_nowait, item)

    async def get(self, timeout: float) -> T | None:
        # Before Python 3.11.3, `asyncio.timeout` raises CancelledError in a task that has ever been cancelled.
        timer = self.loop.call_later(timeout, self._queue.put_nowait, None)
        try:
            return await self._queue.get()
        finally:
            timer.cancel()


def finish(work: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that blocks wherever it waits."""
    try:
        work.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    except RuntimeError as error:
        # Python disguises a StopIteration that passes through a coroutine, as one from `decide` does.
        if isinstance(error.__cause__, StopIteration) and error.args == ("coroutine raised StopIteration",):
            raise error.__cause__ from None
        raise
    raise AssertionError("a blocking call was suspended")
