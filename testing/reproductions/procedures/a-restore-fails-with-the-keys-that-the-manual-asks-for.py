#!/usr/bin/env python3
"""Without TLS, a restore must work if the new nodes may get the archive's objects but not list them (docs/disasters.md).

The new nodes reach a local S3 server through a gateway that denies each listing. The command has all rights.

With CONTROL=1 the gateway denies nothing.
"""

import socket
import socketserver
import threading

from faulty_cluster import FaultyCluster, start_bucket
from small_cluster import CONTROL, play

ARCHIVE = "s3://backups/first"
BODY = b'<?xml version="1.0"?><Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>'
DENIAL = b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%s" % (len(BODY), BODY)


class Gateway(socketserver.BaseRequestHandler):
    def pass_answers(self, bucket: socket.socket) -> None:
        while data := bucket.recv(1 << 16):
            self.request.sendall(data)

    def handle(self) -> None:
        bucket = socket.create_connection(("127.0.0.1", 10999))
        threading.Thread(target=self.pass_answers, args=[bucket], daemon=True).start()
        while data := self.request.recv(1 << 16):
            if not CONTROL and data.startswith(b"GET ") and b"list-type" in data.partition(b"\r\n")[0]:
                self.request.sendall(DENIAL)
            else:
                bucket.sendall(data)


class Restricted(FaultyCluster):
    def wrapper(self, node: str) -> list[str]:
        return [*super().wrapper(node), "AWS_ENDPOINT_URL=http://127.0.0.1:10997"]


def story() -> tuple[bool, str]:
    bucket = start_bucket()
    threading.Thread(
        target=socketserver.ThreadingTCPServer(("127.0.0.1", 10997), Gateway).serve_forever, daemon=True
    ).start()
    old = FaultyCluster(3, "abc", archive=ARCHIVE)
    old.spawned.append(bucket)
    old.init("--ranges", 2).must("backup", "start", "--to", ARCHIVE)
    old.must("put", "greeting", "hello")
    old.must("backup", "stop")
    old.kill(*old.ports)
    new = Restricted(3, "abc", archive=ARCHIVE)
    code = new.try_to("init", "--restore", ARCHIVE, timeout=60).returncode
    return code == 0 and new.read("n1", "greeting", 30) == b"hello", f"the restore ends with {code}"


play(story)
