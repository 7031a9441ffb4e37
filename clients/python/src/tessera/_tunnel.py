"""TLS for gRPC's connections, with a check of the role in the server's certificate.

gRPC would check only the authority and the host, and has no hook for more. So it speaks plain HTTP/2 to a proxy within this
process, which does the TLS. Others on the machine can reach that port, and are told apart by a tunnel's secret.
"""

from __future__ import annotations

import base64
import contextlib
import os
import random
import re
import secrets
import socket
import ssl
from _thread import start_new_thread
from functools import partial
from pathlib import Path
from selectors import EVENT_READ, EVENT_WRITE, DefaultSelector
from time import monotonic, sleep
from urllib.parse import urlsplit
from weakref import WeakValueDictionary

from . import _threads

Options = dict[str, int | str]

HANDSHAKE_TIMEOUT = 2.0
# For one of a name's addresses, if there is another to try.
HEAD_START = 0.5
ACCEPT_PAUSE = 0.1
REQUEST_BYTES_MAX = 4096
# No less than a TLS record, so that none is left half read, where a selector would not see it.
CHUNK_BYTES = 64 << 10
WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
# It resolves to nothing, so no setting of gRPC's can make it go round the proxy.
TARGET = "tessera.invalid:1"

_ports: dict[int, int] = {}
"""The proxy's, by process, since a forked child lacks its parent's threads."""
_tunnels: WeakValueDictionary[bytes, Tunnel] = WeakValueDictionary()
_late_answers: dict[str, list[str]] = {}


class Tunnel:
    """The way to one address, whose server must have one of the `roles`."""

    def __init__(self, address: str, certs: Path, *roles: str) -> None:
        self.failure: str | None = None
        """Why the last connection was not made, which gRPC cannot know."""
        self._address, self._certs, self._roles = address, certs, roles
        self._files = self._read_files()
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._context.hostname_checks_common_name = False
        # The cluster's authority may be an intermediate.
        self._context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self._context.set_alpn_protocols(["h2"])
        self._context.load_verify_locations(certs / "ca.crt")
        self._context.load_cert_chain(certs / "tls.crt", certs / "tls.key", password="")
        self._login = f"tessera:{secrets.token_hex(16)}"
        _tunnels[base64.b64encode(self._login.encode())] = self

    def channel(self, options: Options) -> tuple[str, list[tuple[str, int | str]]]:
        """The arguments for a plain channel of gRPC. It can connect for as long as the tunnel is kept."""
        port = _ports.get(os.getpid()) or _ports.setdefault(os.getpid(), _listen())
        proxy: Options = {
            "grpc.enable_http_proxy": 1,
            "grpc.http_proxy": f"http://{self._login}@127.0.0.1:{port}",
        }
        return TARGET, list((options | proxy).items())

    def is_outdated(self) -> bool:
        """Whether the folder has other certificates by now."""
        return self._read_files() != self._files

    def carry(self, local: socket.socket) -> None:
        try:
            remote = self._connect()
        except (OSError, ValueError) as error:
            self.failure = str(error)
            return
        self.failure = None
        try:
            _copy(local, remote)
        except ssl.SSLError as error:
            # A server refuses a client's certificate only after the handshake.
            self.failure = str(error)
        finally:
            _end(remote)

    def _read_files(self) -> list[bytes]:
        return [(self._certs / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]

    def _connect(self) -> ssl.SSLSocket:
        place = urlsplit(f"//{self._address}")
        if not place.hostname or not place.port:
            raise ValueError("an address must be HOST:PORT")
        found = _look_up(place.hostname)
        last, *others = random.SystemRandom().sample(found, len(found))
        for ip in others:
            with contextlib.suppress(OSError):
                return self._secure(socket.create_connection((ip, place.port), HEAD_START), place.hostname)
        return self._secure(socket.create_connection((last, place.port), HANDSHAKE_TIMEOUT), place.hostname)

    def _secure(self, plain: socket.socket, host: str) -> ssl.SSLSocket:
        plain.settimeout(HANDSHAKE_TIMEOUT)
        remote = self._context.wrap_socket(plain, server_hostname=host.removesuffix("."))
        subject = [field for fields in (remote.getpeercert() or {}).get("subject", ()) for field in fields]
        if not any(("organizationalUnitName", role) in subject for role in self._roles):
            _end(remote)
            raise ConnectionError(f"its certificate is not a {self._roles[0]}'s")
        return remote


def _look_up(host: str) -> list[str]:
    """A slow lookup may outlast the connection that wanted it, so it serves the next one too."""
    if found := _late_answers.pop(host, None):
        return found
    began = monotonic()
    found = [str(it[4][0]) for it in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
    if monotonic() - began > HEAD_START:
        _late_answers[host] = found
    return found


def _listen() -> int:
    listener = socket.create_server(("127.0.0.1", 0), backlog=socket.SOMAXCONN)
    port: int = listener.getsockname()[1]

    def take(local: socket.socket) -> None:
        _threads.start(partial(_serve, local), lambda _: _end(local))

    def accept() -> None:
        while True:
            try:
                take(listener.accept()[0])
            except OSError:
                sleep(ACCEPT_PAUSE)

    # Unlike `Thread.start`, this takes no lock, and it raises if there is no thread to be had.
    start_new_thread(accept, ())
    return port


def _serve(local: socket.socket) -> None:
    with contextlib.suppress(OSError):
        local.settimeout(HANDSHAKE_TIMEOUT)
        request = b""
        while b"\r\n\r\n" not in request and (more := local.recv(REQUEST_BYTES_MAX - len(request))):
            request += more
        login = re.search(rb"(?i)\r\nproxy-authorization: *basic (\S+)", request)
        if login and (tunnel := _tunnels.get(login[1])):
            local.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            tunnel.carry(local)
    _end(local)


def _copy(one: socket.socket, other: socket.socket) -> None:
    """Passes bytes both ways until either side ends. A TLS socket must keep to one thread."""
    peer = {one: other, other: one}
    unsent = dict.fromkeys(peer, b"")
    with DefaultSelector() as selector:
        for side in peer:
            side.setblocking(False)
            side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        awaited = dict.fromkeys(peer, 0)
        while True:
            for side in peer:
                wanted = (EVENT_WRITE if unsent[side] else 0) | (0 if unsent[peer[side]] else EVENT_READ)
                if wanted != awaited[side]:
                    if awaited[side]:
                        selector.unregister(side)
                    if wanted:
                        selector.register(side, wanted, side)
                    awaited[side] = wanted
            for key, events in selector.select():
                side = key.data
                if events & EVENT_WRITE:
                    unsent[side] = _send(side, unsent[side])
                if events & EVENT_READ:
                    with contextlib.suppress(*WOULD_BLOCK):
                        if not (chunk := side.recv(CHUNK_BYTES)):
                            return
                        unsent[peer[side]] = _send(peer[side], chunk)


def _send(side: socket.socket, chunk: bytes) -> bytes:
    """Returns what is left."""
    try:
        return chunk[side.send(chunk) :]
    except WOULD_BLOCK:
        return chunk


def _end(side: socket.socket) -> None:
    """A forked child may have a copy of the socket, so closing it is not enough."""
    with side, contextlib.suppress(OSError):
        side.shutdown(socket.SHUT_RDWR)
