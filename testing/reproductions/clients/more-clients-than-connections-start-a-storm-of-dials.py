#!/usr/bin/env python3
"""A thousand small workers each have a client, and pay once in four seconds. A node has room for about 600 connections,
which stands for 6,500 workers at the default `--caller-memory`. One node is restarted.

What must happen: a payment costs at most one new connection, and the cluster settles again.

What happened: each payment cost about five, and latency climbed to seconds, even without the restart (RESTART=0).

Cause: a client took the end of an idle connection for a failure of its node. It asked for the map, and probed the node.
Each of those dials evicted another client's connection.

CLIENT is go, rust, java or python. One process cannot carry so many of Java's clients, or of Rust's without optimization.
So those have a quarter of the workers, and the nodes' open files leave a quarter of the room. CONTROL=1 leaves all the usual room.
"""

import os
import re
import resource
import signal
import sys
import time
from urllib.request import urlopen

from scene import CONTROL, FOLDER, Cluster, end, eventually, go_program, rust_program, spawn

CLIENT = os.environ.get("CLIENT", "go")
PARTS = 4 if CLIENT in ("rust", "java") else 1
GO = """package main

import (
	"context"
	"fmt"
	"math/rand"
	"os"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

func main() {
	for range 1000 {
		time.Sleep(3 * time.Millisecond)
		go func() {
			client, err := tessera.Connect(context.Background(), os.Args[1:], tessera.Options{})
			for err == nil {
				time.Sleep(time.Duration(rand.Intn(8000)) * time.Millisecond)
				began, key := time.Now(), fmt.Sprintf("acct/%08d", rand.Intn(1e8))
				client.Transact(context.Background(), tessera.NewTransaction().AddQuietly(key, 1))
				fmt.Println(time.Since(began).Milliseconds())
			}
		}()
	}
	select {}
}
"""
RUST = """use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use tessera_client::{Client, Transaction};
use tokio::time::sleep;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let random = |below: u64| RandomState::new().hash_one(0) % below;
    for _ in 0..250 {
        sleep(Duration::from_millis(12)).await;
        tokio::spawn(async move {
            let addresses = std::env::args().nth(1).unwrap();
            let client = Client::connect([addresses]).await.unwrap();
            loop {
                sleep(Duration::from_millis(random(8000))).await;
                let (began, key) = (Instant::now(), format!("acct/{:08}", random(100_000_000)));
                _ = client.transact(Transaction::new().add_quietly(key, 1)).await;
                println!("{}", began.elapsed().as_millis());
            }
        });
    }
    std::future::pending().await
}
"""
JAVA = """class Workers {
  public static void main(String[] words) throws Exception {
    var random = new java.util.Random();
    for (int worker = 0; worker < 250; worker++) {
      var client = tessera.Client.connect(words[0]);
      new Thread(() -> {
        while (true) {
          java.util.concurrent.locks.LockSupport.parkNanos(random.nextInt(8000) * 1_000_000L);
          long began = System.nanoTime();
          try {
            client.transact(new tessera.Transaction().addQuietly("acct/%08d".formatted(random.nextInt(100_000_000)), 1));
          } catch (tessera.TesseraException failed) {
          }
          System.out.println((System.nanoTime() - began) / 1_000_000);
        }
      }).start();
    }
  }
}
"""
PYTHON = """import contextlib, os, random, sys, threading, time
from tessera import Client, Error, Transaction

def work(client):
    while True:
        time.sleep(random.uniform(0, 8))
        began = time.monotonic()
        with contextlib.suppress(Error):
            client.transact(Transaction().add(f"acct/{random.randrange(10**8):08}", 1, quiet=True))
        os.write(1, b"%d\\n" % ((time.monotonic() - began) * 1000))

for _ in range(1000):
    threading.Thread(target=work, args=[Client(sys.argv[1])]).start()
"""


def workers():
    if CLIENT == "go":
        return [go_program("workers", GO)]
    if CLIENT == "rust":
        return [rust_program("workers", RUST)]
    if CLIENT == "java":
        (FOLDER / "Workers.java").write_text(JAVA)
        return ["java", FOLDER / "Workers.java"]
    return [sys.executable, "-c", PYTHON]


def counts():
    pages = "".join(
        urlopen(f"http://127.0.0.1:{cluster.port(n) + 2}/metrics").read().decode() for n in cluster.numbers
    )
    evicted = re.findall(r'^tessera_connections_evicted_total\{from="clients"\} (\d+)', pages, re.M)
    return sum(map(int, evicted)), (FOLDER / "waits").read_text().split()


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
process = spawn(
    "sh",
    "-c",
    'read addresses; exec "$@" "$addresses"',
    "-",
    *workers(),
    stdin=-1,
    stdout=open(FOLDER / "waits", "w"),
)
if PARTS > 1 and not CONTROL:
    resource.setrlimit(resource.RLIMIT_NOFILE, [600, 600])
cluster = Cluster(serve=["--lanes", 1, *([] if CONTROL else ["--caller-memory", "64MiB"])])
process.stdin.write(cluster.addresses.encode() + b"\n")
process.stdin.flush()
time.sleep(15)
if os.environ.get("RESTART") != "0":
    cluster.signal(3, signal.SIGKILL)
    time.sleep(1)
    cluster.start(3)
    eventually(lambda: cluster.says(3)) or end(2, "the node did not come back")
time.sleep(15)
before, earlier = counts()
time.sleep(10)
after, paid = counts()
waits = sorted(map(int, paid[len(earlier) :])) or end(2, "the workers do not pay")
told = f"{after - before} connections were evicted for {len(waits)} payments in 10 s; p99 {waits[len(waits) * 99 // 100]} ms"
if after - before > len(waits):
    end(1, told)
end(0 if len(waits) > 1500 / PARTS and (after > before or CONTROL) else 2, told)
