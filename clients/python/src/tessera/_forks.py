"""Lets a forked child use gRPC only if it has inherited it in a sound state.

A fork copies gRPC's state without its threads, and gRPC mends that only if no call is open. So a fork holds new calls
back, and waits for the open ones. Before 1.80, the child also keeps connections whose sockets gRPC has closed. These
then write to whichever sockets get the same numbers, and calls get each other's answers.

There is no lock here, since a signal's handler may raise, or fork, at any line.
"""

import contextlib
import os
import time
from _thread import get_ident
from collections.abc import Callable, Iterator

import grpc

from ._errors import Rejected

PATIENCE = 1.0
PAUSE = 0.001
ADVICE = 'make no client before the fork, or start workers with multiprocessing\'s "spawn"'


def obstacle() -> str | None:
    """Why no child could use gRPC, even if no call is open."""
    if tuple(map(int, grpc.__version__.split(".")[:2])) < (1, 80):
        return "under a grpcio older than 1.80"
    if os.environ.get("GRPC_ENABLE_FORK_SUPPORT", "").lower() in ("0", "f", "false", "n", "no"):
        return "with GRPC_ENABLE_FORK_SUPPORT off"
    return None


class Forks:
    def __init__(self) -> None:
        self._owner: int | None = None
        """The process that may use gRPC, once any has."""
        self._uses: dict[object, bool] = {}
        """For each, whether it is endless."""
        self._cancellations: dict[object, Callable[[], object]] = {}
        self._forking: dict[int, bool] = {}
        """For each thread that forks, whether it has seen gRPC at rest."""
        self._keeper: grpc.Channel | None = None
        """It never connects. Without any channel, gRPC shuts down in the background, which a fork must not meet."""

    def check(self) -> None:
        """Comes before a client or a feed makes any channel."""
        self._owner = self._owner or os.getpid()
        if self._owner != os.getpid():
            why = obstacle() or "while a call or a feed was open"
            raise Rejected("FAILED_PRECONDITION", f"this process was forked from a client's {why}; {ADVICE}")
        if not self._keeper:
            with self.held_back():
                self._keeper = grpc.insecure_channel("127.0.0.1:1")

    def enter(self, is_endless: bool = False) -> object:
        """Begins a use of gRPC, which lasts until the result is given to `leave`."""
        use = object()
        self._uses[use] = is_endless
        while self._forking and get_ident() not in self._forking:
            self.leave(use)
            time.sleep(PAUSE)
            self._uses[use] = is_endless
        return use

    def may_cancel(self, use: object, cancel: Callable[[], object]) -> None:
        """For a use that the application can neither see nor wait for. A fork ends it, if it does not end soon."""
        self._cancellations[use] = cancel

    def leave(self, use: object) -> None:
        self._cancellations.pop(use, None)
        self._uses.pop(use, None)

    @contextlib.contextmanager
    def held_back(self, is_endless: bool = False) -> Iterator[object]:
        use = self.enter(is_endless)
        try:
            yield use
        finally:
            self.leave(use)

    def before(self) -> None:
        if self._owner != os.getpid() or obstacle():
            return
        self._forking[get_ident()], deadline = False, time.monotonic() + PATIENCE
        while (uses := self._uses.copy()) and not any(uses.values()) and time.monotonic() < deadline:
            if time.monotonic() > deadline - PATIENCE / 2:
                for cancel in self._cancellations.copy().values():
                    cancel()
            time.sleep(PAUSE)
        self._forking[get_ident()] = not uses

    def in_parent(self) -> None:
        self._forking.pop(get_ident(), None)

    def in_child(self) -> None:
        if self._forking.get(get_ident()):
            self._owner = os.getpid()
        self._forking, self._uses, self._cancellations = {}, {}, {}


forks = Forks()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=forks.before, after_in_parent=forks.in_parent, after_in_child=forks.in_child)
