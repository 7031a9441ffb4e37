"""TLS for gRPC's connections, with a check of the role in the server's certificate.

gRPC checks only the authority and the host, and has no hook for more. So a handshake of this client's own first verifies the
server's certificate and its role. gRPC is then told to trust just the certificates that have passed, and not their authority.
"""

from __future__ import annotations

import contextlib
import random
import re
import socket
import ssl
from codecs import BOM_UTF8
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic
from urllib.parse import urlsplit

import grpc

HANDSHAKE_TIMEOUT = 2.0
# For one of a name's addresses, if there is another to try.
HEAD_START = 0.5
# For so long the servers behind a balancer are met one after another, before gRPC tries again.
ROUND_TIME_MAX = 1.0
CERTIFICATE = re.compile(rb"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", re.DOTALL)


@dataclass(frozen=True, slots=True)
class Loaded:
    files: list[bytes]
    chain: bytes
    """With the holder's own certificate first."""
    context: ssl.SSLContext
    met: dict[tuple[str, ...], set[bytes]]
    """The certificates that have passed under these authorities, by address and roles."""


class Credentials:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._loaded: Loaded | None = None

    def load(self) -> Loaded:
        """The same until the folder has other files that fit together, which they do not in the middle of a renewal."""
        loaded = self._loaded
        try:
            files = self._read()
            if loaded is None or loaded.files != files:
                chain = _own_first(files[2])
                context = self._context(files[0], chain, is_reordered=chain != files[2])
                if loaded is None or self._read() == files:
                    met = loaded.met if loaded and loaded.files[0] == files[0] else {}
                    self._loaded = loaded = Loaded(files, chain, context, met)
        except OSError as error:
            if loaded is None:
                raise OSError(f"the certificates in {self._folder} cannot be used: {error}") from error
        return loaded

    def _read(self) -> list[bytes]:
        """Leaves out byte-order marks. A bundle has one for each file that was joined."""
        names = "ca.crt", "tls.key", "tls.crt"
        return [(self._folder / name).read_bytes().replace(BOM_UTF8, b"") for name in names]

    def _context(self, authorities: bytes, chain: bytes, is_reordered: bool) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # gRPC does that for each connection.
        context.check_hostname = False
        # The cluster's authority may be an intermediate.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        context.set_alpn_protocols(["h2"])
        # An empty text would raise another error than a file without a certificate does.
        context.load_verify_locations(cadata=authorities.decode("ascii", "ignore") + "\n")
        # It reads only files, and a container may have nowhere to write one.
        with TemporaryDirectory() if is_reordered else contextlib.nullcontext(self._folder) as folder:
            if is_reordered:
                Path(folder, "tls.crt").write_bytes(chain)
            context.load_cert_chain(Path(folder, "tls.crt"), self._folder / "tls.key", password="")
        return context


class Pins:
    """The certificates that were met at one address, and have one of the `roles`."""

    def __init__(self, address: str, certs: Credentials, *roles: str) -> None:
        self._address, self._certs, self._roles = address, certs, roles
        self._loaded = certs.load()
        self._has_pinned = False

    @property
    def _met(self) -> set[bytes]:
        return self._loaded.met.setdefault((self._address, *self._roles), set())

    def is_outdated(self) -> bool:
        """Whether the client's folder has other certificates by now."""
        return self._certs.load() is not self._loaded

    def learn(self) -> grpc.ChannelCredentials:
        """Blocks while it meets the address's servers, and raises `OSError` if none will do.

        What is known already gets a try first, since a meeting may run into a frozen server behind a balancer.
        """
        if (loaded := self._certs.load()) is not self._loaded:
            self._loaded, self._has_pinned = loaded, False
        if self._has_pinned or not self._met:
            self._meet_all()
        self._has_pinned = True
        pinned = "".join(map(ssl.DER_cert_to_PEM_cert, self._met.copy()))
        return grpc.ssl_channel_credentials(pinned.encode(), loaded.files[1], loaded.chain)

    def _meet_all(self) -> None:
        try:
            place = urlsplit(f"//{self._address}")
            if not place.hostname or not place.port:
                raise ValueError("an address must be HOST:PORT")
            host, port = place.hostname.removesuffix("."), place.port
            ips = [str(it[4][0]) for it in socket.getaddrinfo(place.hostname, None, type=socket.SOCK_STREAM)]
        except ValueError as error:
            raise OSError(error) from error
        # Most addresses have one server. One that has shown a second certificate may be a balancer's.
        until = monotonic() + ROUND_TIME_MAX if self._met else 0
        repeats = self._meet(host, port, ips)
        with contextlib.suppress(OSError):
            # Two handshakes in a row are needed, or a balancer could give all of these to one server, and gRPC's to another.
            while monotonic() < until and repeats <= len(self._met):
                repeats += self._meet(host, port, ips)

    def _meet(self, host: str, port: int, ips: list[str]) -> int:
        """Returns 1 if the server was known."""
        last, *others = random.SystemRandom().sample(ips, len(ips))
        for ip in others:
            with contextlib.suppress(OSError):
                return self._verify(socket.create_connection((ip, port), HEAD_START), host)
        return self._verify(socket.create_connection((last, port), HANDSHAKE_TIMEOUT), host)

    def _verify(self, plain: socket.socket, host: str) -> int:
        plain.settimeout(HANDSHAKE_TIMEOUT)
        with plain, self._loaded.context.wrap_socket(plain, server_hostname=host) as secured:
            subject = [
                field for fields in (secured.getpeercert() or {}).get("subject", ()) for field in fields
            ]
            certificate = secured.getpeercert(binary_form=True)
        if not certificate or not any(("organizationalUnitName", role) in subject for role in self._roles):
            raise ConnectionError(f"its certificate is not a {self._roles[0]}'s")
        is_known = certificate in self._met
        self._met.add(certificate)
        return int(is_known)


def _own_first(chain: bytes) -> bytes:
    """Some authorities put the holder's own certificate last."""
    certificates = CERTIFICATE.findall(chain)
    ordered = sorted(certificates, key=_is_authority)
    return chain if ordered == certificates else b"\n".join(ordered)


def _is_authority(certificate: bytes) -> bool:
    store = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    store.load_verify_locations(cadata=certificate.decode("ascii", "ignore"))
    return bool(store.get_ca_certs())


def is_unpinned(message: str) -> bool:
    """Whether gRPC gives this message for a server whose certificate it was not told to trust."""
    return "CERTIFICATE_VERIFY_FAILED" in message
