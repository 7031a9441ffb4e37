#!/usr/bin/env python3
"""A Go consumer calls `Follow` once, and ranges over it again when it ends with `NotAppliedError`, whose advice is "follow
again". The only feed server is away for longer than the timeout, and comes back.

What must happen: a feed gives each transaction once, and the Go client has the same calls as Python's (docs/guide.md,
Follow the changes; Go and Java). So the second loop goes on, or is refused.

What happens: it silently begins again at the first cursor, and every payment is booked twice.

Cause: `Follow` (clients/go/feed.go) keeps the cursor in a request that `follow` makes anew for each loop. Its comment
does not say so. A fix: store each batch's cursor in the `options` that the closure holds.

CONTROL=1 leaves the server running.
"""

import collections
import time

from scene import CONTROL, Cluster, background, end, eventually, go_program, spawn

APPLICATION = """package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	feed := tessera.Follow(context.Background(), os.Args[1:], tessera.FeedOptions{Timeout: 2 * time.Second})
	for range 20 {
		for batch, err := range feed {
			if _, mayRetry := errors.AsType[*tessera.NotAppliedError](err); err != nil && !mayRetry {
				panic(err)
			}
			for _, transaction := range batch.Transactions {
				fmt.Println(transaction.ID.HomeKey)
			}
		}
	}
}
"""
program, cluster, booked = go_program("application", APPLICATION), Cluster(), []
cluster.archive()
server = cluster.feed_server(7600)
consumer = spawn(program, "127.0.0.1:7600", stdout=-1, text=True)
background(lambda: [booked.append(line.strip()) for line in consumer.stdout])
for number in range(5):
    cluster.tessera("put", f"payment/{number}", 100)
eventually(lambda: len(booked) == 5, 30) or end(2, f"the consumer got {booked}")
if not CONTROL:
    server.kill()
    time.sleep(4)
    cluster.feed_server(7600)
cluster.tessera("put", "payment/last", 100)
eventually(lambda: "payment/last" in booked or consumer.poll() is not None, 30) or end(
    2, "the consumer did not go on"
)
twice = [key for key, times in collections.Counter(booked).items() if times > 1]
end(int(bool(twice)), f"{len(twice)} of 6 payments were given more than once")
