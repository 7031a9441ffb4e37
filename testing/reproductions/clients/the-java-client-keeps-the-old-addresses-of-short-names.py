#!/usr/bin/env python3
"""Three nodes are known as db1, db2 and db3, as containers on one network are. Each in turn is stopped cleanly, and started
five seconds later at a new IP address under its old name. A majority always serves. A Java application pays all the
while. Once the third node has gone, it reaches none for many seconds, and its payments fail.

Promise 43: a rolling restart shows applications no error.

Cause: `Dialer.lookUpAnew` gets round the JVM's cache by changing a name's capitals each second. A name with fewer than
five letters has too few spellings for the cache's 30 s. With two letters, all four are cached within four seconds.

It needs root, for an /etc/hosts of its own, and the Java client with its libraries in CLASSPATH. With CONTROL=1 the
nodes are known as ledger1 to ledger3.
"""

import os
import subprocess
import sys
import time
import urllib.request

if "HAS_OWN_MOUNTS" not in os.environ:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"HAS_OWN_MOUNTS": "1"}
    )

import itertools

from dev_cluster import CONTROL, FOLDER, PORT, play, start, tessera, wait_for

PAYER = """
class Payer {
  public static void main(String[] words) throws Exception {
    var client = tessera.Client.connect(words[0]);
    while (true) {
      try {
        client.transact(new tessera.Transaction().add("alice", 1));
        System.out.println("paid " + System.nanoTime() / 1e9);
      } catch (tessera.TesseraException e) {
        System.out.println("failed " + e);
      }
      Thread.sleep(20);
    }
  }
}
"""
hosts, nodes = {f"n{number}": f"127.0.1.{number}" for number in (1, 2, 3)}, {}


def host_of(name):
    return name.replace("n", "ledger" if CONTROL else "db")


def write_hosts():
    with open(f"{FOLDER}/hosts", "r+") as file:
        file.write("127.0.0.1 localhost\n" + "".join(f"{ip} {host_of(name)}\n" for name, ip in hosts.items()))


def start_node(name):
    write_hosts()
    nodes[name] = start(
        "tessera",
        "serve",
        "--name",
        name,
        "--zone",
        name,
        "--data-dir",
        f"{FOLDER}/{name}",
        "--small",
        "--insecure",
        "--listen",
        f"{hosts[name]}:{PORT}",
        "--advertise",
        host_of(name),
    )


def is_ready(name):
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{hosts[name]}:{PORT + 2}/readyz"
        )
    except OSError:
        return False


def story():
    open(f"{FOLDER}/hosts", "w").close()
    subprocess.run(["mount", "--bind", f"{FOLDER}/hosts", "/etc/hosts"], check=True)
    for name in hosts:
        start_node(name)
    os.environ["TESSERA_ADDR"] = ",".join(f"{host_of(name)}:{PORT}" for name in hosts)
    tessera("init")
    with open(f"{FOLDER}/Payer.java", "w") as source:
        source.write(PAYER)
    start(
        "java",
        source.name,
        os.environ["TESSERA_ADDR"],
        stdout=open(f"{FOLDER}/log", "w"),
    )
    wait_for(lambda: os.path.getsize(f"{FOLDER}/log"), "the first payment")
    # What the client looked up at its start has left the cache by now, as in any application that has run for a while.
    time.sleep(31)
    for name in hosts:
        nodes[name].terminate()
        nodes[name].wait()
        time.sleep(5)
        hosts[name] = hosts[name].replace("127.0.1.", "127.0.2.")
        start_node(name)
        wait_for(lambda: all(map(is_ready, hosts)), "all nodes to be ready")
    time.sleep(25)

    with open(f"{FOLDER}/log") as log:
        lines = [line.split(maxsplit=1) for line in log]
    paid, failed = (
        [float(rest) for word, rest in lines if word == "paid"],
        [rest for word, rest in lines if word == "failed"],
    )
    print(
        *failed[:1],
        f"{len(failed)} payments failed, and none was paid for {max(b - a for a, b in itertools.pairwise(paid)):.1f} s",
        sep="",
    )
    return int(bool(failed))


play(story)
