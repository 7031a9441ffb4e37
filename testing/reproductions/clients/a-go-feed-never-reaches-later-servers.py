#!/usr/bin/env python3
"""A consumer is given four feed servers. The first three freeze. It does what the guide says: after NotApplied, it follows
again, with another loop over the same feed.

What must happen: "Given several servers, a client fails over among them" (docs/guide.md, Follow the changes; promises
80 and 96). So a batch comes from the fourth server, as it does in Python.

What happened: the Go consumer never dials the fourth server. With a Timeout of 5 s or less, two frozen servers of
three are enough (SERVERS=3 TIMEOUT=3).

Cause: `follow` in clients/go/feed.go counts `turn` from 0 in each loop, and the timeout ends the loop before the later
servers' turn. Python, Java and Rust keep their place in the list.

CONTROL=1 lists the healthy server first.
"""

import os
import signal
import subprocess

from scene import CONTROL, Cluster, end, go_program
from tessera import Feed, NotApplied

SERVERS, TIMEOUT = int(os.environ.get("SERVERS", 4)), int(os.environ.get("TIMEOUT", 10))
CONSUMER = f"""package main

import (
	"context"
	"log"
	"os"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {{
	feed := tessera.Follow(context.Background(), os.Args[1:], tessera.FeedOptions{{Timeout: {TIMEOUT} * time.Second}})
	for range 3 {{
		for _, err := range feed {{
			if err == nil {{
				return
			}}
			log.Print(err)
		}}
	}}
	os.Exit(1)
}}
"""
consumer, cluster = go_program("consumer", CONSUMER), Cluster()
cluster.archive()
ports = range(8100, 8100 + SERVERS)
for server in [cluster.feed_server(port) for port in ports][:-1]:
    server.send_signal(signal.SIGSTOP)
addresses = [f"127.0.0.1:{port}" for port in (reversed(ports) if CONTROL else ports)]
go, feed = subprocess.Popen([consumer, *addresses]), Feed(addresses, timeout=TIMEOUT)
for loop in range(1, 4):
    try:
        next(iter(feed))
        print("Python got a batch in loop", loop, flush=True)
        break
    except NotApplied as error:
        print("Python:", error, flush=True)
end(1, "three Go loops got no batch, though a server is healthy") if go.wait(90) else end(0, "Go got a batch")
