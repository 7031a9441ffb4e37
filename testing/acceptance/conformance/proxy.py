"""What lies between the clients and the nodes, and can lose, delay or cut what passes."""

import contextlib
import socket
import time
from collections.abc import Iterable
from enum import Enum, auto
from itertools import cycle
from threading import Condition, Thread

Address = tuple[str, int]


class Fault(Enum):
    NONE = auto()
    ANSWERS_LOST = auto()
    """Requests pass. A connection that has lost an answer passes no later one."""
    REQUESTS_HELD = auto()
    """They arrive once the fault changes, even if their sender has hung up by then."""
    SILENT = auto()
    """Connections are accepted and stay open, and nothing passes."""


class Proxy:
    """Hands each connection to the next of its targets, as a load balancer without health checks does."""

    def __init__(self, address: Address, targets: Iterable[Address], answer_rate: int | None = None) -> None:
        """`answer_rate` is the most bytes that each caller gets in a second."""
        self.address, self._targets, self.answer_rate = address, cycle(targets), answer_rate
        self.request_rate: int | None = None
        self.request_bytes = self.answer_bytes = 0
        self._listener = socket.create_server(address)
        self._fault, self._changed = Fault.NONE, Condition()
        self._callers: set[socket.socket] = set()
        self._accepter = Thread(target=self._accept, daemon=True)
        self._accepter.start()

    def set(self, fault: Fault) -> None:
        with self._changed:
            self._fault = fault
            self._changed.notify_all()

    def cut(self) -> None:
        for caller in list(self._callers):
            hang_up(caller)

    def close(self) -> None:
        hang_up(self._listener)
        self._accepter.join()
        self._listener.close()
        self.cut()
        self.set(Fault.NONE)

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            for target in self._targets:
                self._callers.add(caller := self._listener.accept()[0])
                Thread(target=self._serve, args=(caller, target), daemon=True).start()

    def _serve(self, caller: socket.socket, target: Address) -> None:
        self._wait_out(Fault.SILENT)
        with contextlib.suppress(OSError), caller, socket.create_connection(target) as node:
            for end in caller, node:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            answers = Thread(target=self._pass_answers, args=(node, caller), daemon=True)
            answers.start()
            with contextlib.suppress(OSError):
                while data := caller.recv(1 << 12 if self.request_rate else 1 << 16):
                    self.request_bytes += len(data)
                    self._wait_out(Fault.REQUESTS_HELD, Fault.SILENT)
                    node.sendall(data)
                    if rate := self.request_rate:
                        time.sleep(len(data) / rate)
            # A node drops what it has yet to read from a connection that has ended.
            answers.join(0.5)
            hang_up(node)
            answers.join()
        self._callers.discard(caller)

    def _pass_answers(self, node: socket.socket, caller: socket.socket) -> None:
        is_losing = False
        with contextlib.suppress(OSError):
            while data := node.recv(1 << 12 if self.answer_rate else 1 << 16):
                self.answer_bytes += len(data)
                is_losing |= self._fault in (Fault.ANSWERS_LOST, Fault.SILENT)
                if not is_losing:
                    caller.sendall(data)
                if rate := self.answer_rate:
                    time.sleep(len(data) / rate)
        self._wait_out(Fault.SILENT)
        hang_up(caller)

    def _wait_out(self, *faults: Fault) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._fault not in faults)


def hang_up(end: socket.socket) -> None:
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)
