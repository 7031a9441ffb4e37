#!/usr/bin/env python3
"""A consumer follows the feed over a link of 4 Mbit/s, far more than its traffic needs. One transaction appends a byte to
each of four values of 1 MB, which is within the limits, and so its batch has 4 MB and takes eight seconds to arrive.
After five, the client calls the server silent, hangs up, and asks for the same batch again. It never gets past that
transaction, however often it is restarted.

What must happen: the feed gives each transaction (promise 13). The contract has a consumer call again after "five
seconds of silence", and bytes arrive all the time here. Go and Java allow for this in their transactions.

The cause: `receiveFeed` in clients/go/feed.go and `FeedCall.next` in clients/java time whole messages, and not bytes.
Python's `Feed` goes by pings with a timeout of 5 s, whose answers wait behind the batch.

CLIENT is go (the default), java or python. Go needs the checkout in TESSERA_REPO, and Java the client and its
libraries in CLASSPATH. With CONTROL=1, the link is as slow, and the appends are four transactions.
"""

import json
import os
import socket
import subprocess
import sys
import threading
import time

from dev_cluster import CONTROL, FOLDER, PORT, listens, play, start, start_cluster, tessera, wait_for
from tessera import Client, Transaction

BYTES_A_SECOND, PATIENCE, carried = float(os.environ.get("MBITS", 4)) * 1e6 / 8, 45, []
PYTHON = """
import sys, tessera
for batch in tessera.Feed(sys.argv[1], since=int(sys.argv[2])):
    for transaction in batch.transactions:
        print(*(key.hex() + "=" for key in transaction.writes), flush=True)
"""
JAVA = """
class Follower {
  public static void main(String[] words) {
    var since = java.time.Instant.EPOCH.plusNanos(Long.parseLong(words[1]));
    for (var batch : new tessera.Feed(words[0], new tessera.FeedOptions().since(since)))
      for (var transaction : batch.transactions())
        for (var write : transaction.writes())
          System.out.println(java.util.HexFormat.of().formatHex(write.key().toByteArray()) + "=");
  }
}
"""


def pump(source, sink, is_slow):
    try:
        while piece := source.recv(8 << 10):
            sink.sendall(piece)
            if is_slow:
                carried.append(len(piece))
                time.sleep(len(piece) / BYTES_A_SECOND)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def slow_link(listener):
    while True:
        near, far = listener.accept()[0], socket.socket()
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        far.connect(("127.0.0.1", PORT + 90))
        for ends in ((near, far, False), (far, near, True)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def consumer(address, since):
    client = os.environ.get("CLIENT", "go")
    if client == "python":
        return [sys.executable, "-c", PYTHON, address, since]
    if client == "java":
        with open(f"{FOLDER}/Follower.java", "w") as source:
            source.write(JAVA)
        return ["java", source.name, address, since]
    subprocess.run(
        ["go", "build", "-buildvcs=false", "-o", f"{FOLDER}/driver", "./internal/driver"],
        cwd=f"{os.environ['TESSERA_REPO']}/clients/go",
        check=True,
    )
    return [f"{FOLDER}/driver", address, "10000", "", "", since, "0", "1"]


def story():
    archive, keys = f"file://{FOLDER}/archive", [f"log/{number}" for number in range(4)]
    start_cluster()
    tessera("backup", "start", "--to", archive)
    with Client([f"127.0.0.1:{PORT}"]) as client:
        for key in keys:
            client.put(key, os.urandom(10**6))
        since = json.loads(tessera("backup", "now", "--json").stdout)["at"]
        for together in [[key] for key in keys] if CONTROL else [keys]:
            transaction = Transaction()
            for key in together:
                transaction = transaction.append(key, "!")
            assert client.transact(transaction).committed
        client.put("the last key", "1")
    tessera("backup", "now")
    start("tessera", "feed", "serve", "--from", archive, "--listen", f"127.0.0.1:{PORT + 90}")
    wait_for(lambda: listens(PORT + 90), "the feed's server")
    threading.Thread(
        target=slow_link, args=[socket.create_server(("127.0.0.1", PORT + 91))], daemon=True
    ).start()

    command, follower = consumer(f"127.0.0.1:{PORT + 91}", since), None
    began, output = time.monotonic(), open(f"{FOLDER}/output", "a+")
    while time.monotonic() - began < PATIENCE:
        if not follower or follower.poll() is not None:
            follower = start(*command, stdout=output, stderr=output)
        time.sleep(1)
        with open(output.name) as said:
            lines = said.read()
        if b"the last key".hex() + "=" in lines:
            print(f"the consumer caught up in {time.monotonic() - began:.0f} s")
            return 0
    print(*(line[:200] for line in lines.splitlines()[-3:]), sep="\n")
    print(
        f"in {PATIENCE} s the link carried {sum(carried) // 10**6} MB, and the consumer is not past the transaction of 4 MB"
    )
    return 1 if sum(carried) > 8 * 10**6 else 2


play(story)
