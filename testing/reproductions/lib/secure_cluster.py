"""The cluster of small_cluster.py, with TLS. Its commands and calls show an admin's certificate."""

import os
import ssl
import subprocess
from http.client import HTTPSConnection
from pathlib import Path

import grpc

from small_cluster import CHANNEL, Cluster


class SecureCluster(Cluster):
    def certs(self, holder: str) -> Path:
        return self.folder / "certs" / holder

    def certify(self, *words: str) -> None:
        subprocess.run(["tessera", "cert", *words, "--dir", self.certs("")], check=True, capture_output=True)

    def files(self, holder: str) -> list[bytes]:
        return [(self.certs(holder) / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]

    def start(self, *nodes: str, wait: bool = True) -> None:
        if not self.certs("admin").exists():
            self.certify("ca")
            self.certify("admin", "admin")
        for node in nodes:
            if not self.certs(node).exists():
                self.certify("node", node, "--host", "127.0.0.1")
            os.environ["TESSERA_CERTS"] = str(self.certs(node))
            super().start(node, wait=False)
            credentials = grpc.ssl_channel_credentials(*self.files("admin"))
            self.channels[node] = grpc.secure_channel(self.address(node), credentials, CHANNEL)
        os.environ["TESSERA_CERTS"] = str(self.certs("admin"))
        if wait:
            self.await_serving(*nodes)

    def is_ready(self, node: str) -> bool:
        """Asks as Kubernetes and load balancers do, which do not verify the certificate."""
        context = ssl.create_default_context()
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = HTTPSConnection("127.0.0.1", self.ports[node] + 2, timeout=5, context=context)
        connection.request("GET", "/readyz")
        return connection.getresponse().status == 200
