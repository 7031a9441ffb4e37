#!/usr/bin/env python3
"""A Go consumer names its feed server by its host, as in the manual. The first of the consumer's two name servers dies, as it
does when its zone is lost. The name still resolves through the second, and the feed server is healthy.

What must happen: the consumer gets the feed, since network faults cost only time (promises 13 and 80). The feeds of Python, Java
and Rust do, and Go's own client pays.

What happens: it gets no batch, for as long as that name server is dead.

Cause: `receiveFeed` (clients/go/feed.go) starts to count its five seconds of silence before it dials. The resolver takes its default
five seconds to pass to the second name server, so each lookup is cancelled just before its answer.

CONTROL=1 leaves the name server up.
"""

import os
import socket
import subprocess
import sys

from scene import CONTROL, FOLDER, Cluster, background, end, go_program

FIRST, SECOND = "127.0.0.53", "127.0.0.54"
LOOPBACK_RECORD = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4\x7f\0\0\1"
CONSUMER = """package main

import (
	"context"
	"log"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	options := tessera.FeedOptions{Timeout: 20 * time.Second}
	for _, err := range tessera.Follow(context.Background(), []string{"feed1.internal:7400"}, options) {
		if err != nil {
			log.Fatal(err)
		}
		return
	}
}
"""
dead = set()


def serve_names(ip):
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind((ip, 53))
    while True:
        query, asker = port.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        records = int(question[-3] == 1)
        header = query[:2] + b"\x81\x80\0\1\0" + bytes([records]) + bytes(4)
        if ip not in dead:
            port.sendto(header + question + records * LOOPBACK_RECORD, asker)


if not os.environ.get("INSIDE"):
    subprocess.run(["unshare", "-mn", "true"], check=True)
    inside = subprocess.run(["unshare", "-mn", sys.executable, __file__], env=os.environ | {"INSIDE": "1"})
    sys.exit(inside.returncode)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
(FOLDER / "resolv.conf").write_text(f"nameserver {FIRST}\nnameserver {SECOND}\n")
subprocess.run(["mount", "--bind", FOLDER / "resolv.conf", "/etc/resolv.conf"], check=True)
for ip in FIRST, SECOND:
    background(serve_names, ip)

consumer, cluster = go_program("consumer", CONSUMER), Cluster()
cluster.archive(), cluster.feed_server(7400)
if not CONTROL:
    dead.add(FIRST)
socket.gethostbyname("feed1.internal")
ended = subprocess.run([consumer], capture_output=True, text=True, timeout=50)
end(1, f"no batch came: {ended.stderr}") if ended.returncode else end(0, "the consumer got a batch")
