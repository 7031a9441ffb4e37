#!/usr/bin/env python3
"""A range has 30 MB of rows, and its node can send 5 Mbit/s to the bucket, which is also a node's share when ten of them
have one line of 50 Mbit/s. The base should take 50 s. Instead every try is thrown away after 30 s and begun again, for
ever. The link stays busy, `backup start` never returns, and there is never a time to restore.

What must happen: a link that moves bytes all the time stores the base in the end. The manual names no least speed.

The cause: `Bucket::upload` in crates/archive/src/bucket.rs sends three pieces of 8 MiB side by side, and `s3` leaves
the library's limit of 30 s for a whole request, body included. So the link must carry 24 MiB in 30 s. The pieces that
have arrived are dropped with the upload. `tessera import` has the same floor.

It needs `moto_server`, and takes three minutes. With CONTROL=1 the link is as slow, and AWS_TIMEOUT lifts that limit.
"""

import base64
import json
import os
import socket
import subprocess
import threading
import time

from dev_cluster import CONTROL, FOLDER, Gateway, play, start_bucket, start_cluster, tessera

BYTES_A_SECOND, PATIENCE = 5_000_000 / 8, 170
line, carried = threading.Lock(), []


class Slow(Gateway):
    def setup(self):
        self.request.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        super().setup()

    def receive(self, length):
        body = bytearray()
        while len(body) < length:
            piece = self.rfile.read(min(32 << 10, length - len(body)))
            if not piece:
                raise ConnectionError
            with line:
                Slow.free_at = due = (
                    max(getattr(Slow, "free_at", 0), time.monotonic()) + len(piece) / BYTES_A_SECOND
                )
            time.sleep(max(0, due - time.monotonic()))
            body += piece
            carried.append(len(piece))
        return bytes(body)


def story():
    start_bucket(Slow)
    if CONTROL:
        os.environ["AWS_TIMEOUT"] = "10m"

    def spell(data):
        return base64.b64encode(data).decode()

    rows = (
        json.dumps({"key": spell(b"scan/%04d" % number), "value": spell(os.urandom(30_000))})
        for number in range(1000)
    )
    tessera("import", "-", "--to", f"file://{FOLDER}/rows", input="\n".join(rows))
    start_cluster("--restore", f"file://{FOLDER}/rows")
    began = time.monotonic()
    try:
        tessera("backup", "start", "--to", "s3://backups/ledger", timeout=PATIENCE)
    except subprocess.TimeoutExpired as waiting:
        print(*waiting.stderr.decode().splitlines()[-2:], sep="\n")
        print(
            f"after {PATIENCE} s the link has carried {sum(carried) // 10**6} MB, and the base of 30 MB is not stored"
        )
        return 1
    print(
        f"the base was stored in {time.monotonic() - began:.0f} s, and the link carried {sum(carried) // 10**6} MB"
    )
    return 0


play(story)
