#!/usr/bin/env python3
"""A Go client on a link of 8 Mbit/s lists 1,000 rows of 4 KB. The link carries them in four seconds, and the cluster is healthy.

What must happen: the rows are listed, since a slow network costs only time (promises 10, 13 and 96).

What happens: the scan ends after ten seconds with nothing applied. The call has failed over to both other replicas, and the three
copies share the link.

Cause: Go (`link.tick` in clients/go/link.go) and Java count arriving bytes only to keep the connection. They still call its node
silent after 30 ms, and fail over.

CONTROL=1 has the same link, but only one node can be reached, so there is one copy. CLIENT=java scans with that client.
"""

import contextlib
import os
import subprocess
import threading
import time

from scene import CONTROL, FOLDER, Cluster, Proxy, end, go_program
from tessera import Client, Transaction

CLIENT = os.environ.get("CLIENT", "go")
ROWS = 1000
GO = """package main

import (
	"context"
	"fmt"
	"log"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	client, err := tessera.Connect(context.Background(), []string{"127.0.0.1:8001"}, tessera.Options{})
	if err != nil {
		log.Fatal(err)
	}
	for entry, err := range client.Scan(context.Background(), tessera.Prefix("doc/")) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(entry.Key)
	}
}
"""
JAVA = """class Lister {
  public static void main(String[] words) {
    var client = tessera.Client.connect("127.0.0.1:8001");
    for (int read = 0; read < 200; read++) {
      client.get("balance");
    }
    client.scan(tessera.Scan.prefix("doc/")).forEach(row -> System.out.println("row"));
  }
}
"""


class Narrow(Proxy):
    """All answers share one link."""

    lock, free_at, passed = threading.Lock(), 0, 0

    def _pass(self, source, sink, pair, holds):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 12):
                if holds == "holds_answers":
                    self.passed += len(data)
                    takes = len(data) / 1e6
                    with Narrow.lock:
                        Narrow.free_at = due = max(Narrow.free_at, time.monotonic() - 0.005) + takes
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        self._close(pair)


if CLIENT == "go":
    command = [go_program("lister", GO)]
else:
    (FOLDER / "Lister.java").write_text(JAVA)
    command = ["java", FOLDER / "Lister.java"]
cluster = Cluster(advertise=lambda number: f"127.0.0.1:{8000 + number}")
links = [
    Narrow(8000 + number, lambda number=number: cluster.port(number))
    for number in cluster.numbers[: 1 if CONTROL else 3]
]
with Client(cluster.addresses) as client:
    for start in range(0, ROWS, 50):
        rows = Transaction()
        for number in range(start, start + 50):
            rows = rows.put(f"doc/{number:03}", "x" * 4000)
        client.transact(rows)
ended = subprocess.run(command, capture_output=True, text=True)
if len(ended.stdout.splitlines()) == ROWS:
    end(0, "the rows were listed")
told = f"the scan failed, and the nodes have sent {[link.passed for link in links]} bytes"
end(1, told) if "deadline" in ended.stderr else end(2, ended.stderr)
