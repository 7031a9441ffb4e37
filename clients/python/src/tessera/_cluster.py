"""The nodes that a client knows, and the map that it follows in the background."""

from __future__ import annotations

import contextlib
import os
import random
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from queue import Empty, SimpleQueue
from threading import Lock

from . import _threads
from ._call import Call
from ._connection import Request
from ._errors import Error, Rejected, Unknown
from ._forks import forks
from ._link import ROUTING, Link
from ._pace import Pace
from ._routing import Routing
from ._tls import Credentials
from ._transaction import RequestId
from ._wire import admin_pb2 as pb

# How many nodes of the map are asked for the next one, besides the seeds.
INFORMANTS = 4
REFRESH_PAUSE_MIN = 0.1
REFRESH_PAUSE_MAX = 1.0
# A landmark is asked so often in a row, so that distance counts for more than the making of its connection.
LANDMARK_CALLS = 3
LANDMARK_PATIENCE = 1.0
FORKED = "this client was made before the process forked; make one in each process, after the fork"


class Cluster:
    def __init__(
        self,
        seeds: Iterable[str],
        certs: Path | None,
        timeout: float,
        slow: float,
        id: str | None,
        region: str | None,
    ) -> None:
        forks.check()
        self.id = id
        """The cluster that was asked for, or else the one whose map came first."""
        self.routing = Routing()
        self._region = region
        """The one that was asked for, or else found to be the nearest."""
        self._seeds, self._certs, self._timeout = tuple(seeds), Credentials(certs) if certs else None, timeout
        self._pace, self._map_pace = Pace(slow), Pace(2 * slow)
        self._lock = Lock()
        self._links: dict[str, Link] = {}
        self._refreshing = Lock()
        self._errands: dict[SimpleQueue[None], float] = {}
        """Each queue is filled when its call has ended, which is by its deadline."""
        self._closed = False
        self._process = os.getpid()

    def call(self, request: Request, home: bytes, id: RequestId | None, in_doubt: bool) -> Call:
        # A fork copies the locks and connections, but not the threads that would release and serve them.
        if os.getpid() != self._process:
            raise (
                Unknown(id, FORKED, lasting=True)
                if id and in_doubt
                else Rejected("FAILED_PRECONDITION", FORKED)
            )

        def candidates() -> list[Link]:
            links = self._named(self.routing.replicas_of(home))
            if not all(link.trusted for link in links):
                self.follow()
            if not any(link.trusted for link in links):
                # The range may have moved, and any node can coordinate.
                links += self._named((*self._seeds, *self.routing.addresses[:INFORMANTS]))
            for link in links:
                if not link.trusted:
                    link.probe(home, self._pace.hedge)
            return links

        return Call(request, id, candidates, self._pace, in_doubt, home)

    def refresh(self, is_own: bool = False) -> None:
        known = self.routing
        informants = (*random.sample(known.addresses, min(INFORMANTS, len(known.addresses))), *self._seeds)
        response = self._ask_for_map(informants, known.epoch, is_own, self._timeout)
        if self.id in (None, f"{response.cluster:016x}") and (nearest := self._nearest(response)):
            self._region = nearest.region
            informants = (nearest.client_address, *informants)
            response = self._ask_for_map(informants, known.epoch, is_own, self._timeout)
        theirs = f"{response.cluster:016x}"
        if response.epoch > known.epoch and response.ranges and self.id in (None, theirs):
            self.id, self.routing = theirs, Routing.read(response)
            wanted = {*self.routing.addresses, *self._seeds}
            with self._lock:
                self._links = {address: link for address, link in self._links.items() if address in wanted}

    def _ask_for_map(
        self, informants: Iterable[str], known_epoch: int, is_own: bool, timeout: float
    ) -> pb.RoutingResponse:
        body = pb.RoutingRequest(known_epoch=known_epoch, region=self._region).SerializeToString()
        call = Call(
            Request(ROUTING, body, is_own=is_own), None, lambda: self._named(informants), self._map_pace
        )
        return pb.RoutingResponse.FromString(call.run(time.monotonic() + timeout))

    def _nearest(self, response: pb.RoutingResponse) -> pb.NodeRoute | None:
        """Of the landmarks. The calls to the others stay open for a while, and must not hold up a fork."""
        answered: SimpleQueue[pb.NodeRoute] = SimpleQueue()
        patience = min(LANDMARK_PATIENCE, self._timeout)

        def call(node: pb.NodeRoute) -> None:
            # The client may have been closed meanwhile.
            with contextlib.suppress(Error, ValueError):
                for _ in range(LANDMARK_CALLS):
                    told = self._ask_for_map([node.client_address], 2**64 - 1, is_own=True, timeout=patience)
                if told.cluster == response.cluster:
                    answered.put(node)

        for landmark in response.landmarks:
            _threads.start(partial(call, response.nodes[landmark]), lambda _: None)
        try:
            return answered.get(timeout=patience) if response.landmarks else None
        except Empty:
            return None

    def follow(self) -> None:
        """Refreshes on a thread of its own, and rests for longer the larger the map is.

        That thread takes the lock itself, since a signal's handler may interrupt the caller at any line.
        """

        def refresh() -> None:
            if not self._refreshing.acquire(blocking=False):
                return
            began = time.monotonic()
            try:
                # A stale map costs only time, and the next answer brings another hint.
                with contextlib.suppress(Error):
                    self.refresh(is_own=True)
                time.sleep(min(REFRESH_PAUSE_MAX, max(REFRESH_PAUSE_MIN, 10 * (time.monotonic() - began))))
            finally:
                self._refreshing.release()

        if not self._refreshing.locked():
            # There may be no thread to be had, which must not hide the verdict that the caller waits for.
            _threads.start(refresh, lambda _: None)

    def run_errand(self, request: Request, home: bytes, deadline: float, ended: Callable[[], None]) -> None:
        """Makes a call on a thread of its own, and ignores its answer. `close` waits for it."""
        done: SimpleQueue[None] = SimpleQueue()

        def end() -> None:
            self._errands.pop(done, None)
            done.put(None)
            ended()

        def run() -> None:
            try:
                with contextlib.suppress(Error):
                    self.call(request, home, None, False).run(deadline)
            finally:
                end()

        self._errands[done] = deadline
        _threads.start(run, lambda _: end())

    def has_errands(self) -> bool:
        return os.getpid() == self._process and bool(self._errands)

    def close(self) -> None:
        if os.getpid() != self._process:
            return
        for done, deadline in self._errands.copy().items():
            with contextlib.suppress(Empty):
                done.put(done.get(timeout=max(0, deadline - time.monotonic())))
        with self._lock:
            self._closed, links, self._links = True, self._links, {}
        for link in links.values():
            link.close()

    def _named(self, addresses: Iterable[str]) -> list[Link]:
        with self._lock:
            if self._closed:
                raise ValueError("the client is closed")
            for address in (wanted := dict.fromkeys(addresses)):
                if address not in self._links:
                    self._links[address] = self._link_to(address)
                elif self._links[address].is_worth_replacing() and self.routing.addresses.count(address) != 1:
                    # A balancer may lead a new connection to another node. Open calls keep the old one too.
                    self._links[address] = self._link_to(address)
                    self._links[address].shun()
            return [self._links[address] for address in wanted]

    def _link_to(self, address: str) -> Link:
        return Link(address, self._certs, lambda: self.id)
