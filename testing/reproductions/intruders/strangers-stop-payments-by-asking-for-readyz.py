#!/usr/bin/env python3
"""With no certificate at all, a caller keeps asking for /readyz on 1,000 connections to each node of a cluster
with TLS. Each node holds 300 ranges (RANGES), so a report of all of them is costly.

What must happen: payments go on, at a tenth at least of their rate in the control.

The control, run first, is the same flood of /livez.
"""

import contextlib, multiprocessing, os, resource, shutil, socket, ssl, subprocess, sys, tempfile, threading, time

from tessera import Client, Error, Transaction

PORT, FOLDER = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()
CONNECTIONS, RANGES, SECONDS = 1000, os.environ.get("RANGES", "300"), 15
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def flood(port, path, connected):
    context, requests, owed = ssl._create_unverified_context(), f"GET {path} HTTP/1.1\r\n\r\n".encode() * 500, {}
    for _ in range(CONNECTIONS):
        plain = socket.create_connection(("127.0.0.1", port), 10)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        owed[context.wrap_socket(plain)] = 0
    connected.wait()
    until = time.monotonic() + SECONDS + 2
    while time.monotonic() < until:
        for connection in owed:
            connection.setblocking(False)
            with contextlib.suppress(OSError):
                if owed[connection] < 250:
                    connection.send(requests)
                    owed[connection] += 500
                while answers := connection.recv(1 << 20):
                    owed[connection] -= answers.count(b"HTTP/1.1")
        time.sleep(0.5)


def trial(path):
    connected = multiprocessing.Barrier(4)
    floods = [multiprocessing.Process(target=flood, args=(PORT + 2 + 3 * node, path, connected), daemon=True) for node in range(3)]
    for process in floods:
        process.start()
    try:
        connected.wait(90)
    except threading.BrokenBarrierError:
        sys.exit(2)
    time.sleep(1)
    paid, failed, until = 0, 0, time.monotonic() + SECONDS
    with contextlib.suppress(Error), Client([f"127.0.0.1:{PORT + 3 * node}" for node in range(3)], certs=f"{FOLDER}/dev/certs/admin") as client:
        while time.monotonic() < until:
            try:
                paid += client.transact(Transaction().add("acct/1", 1), timeout=2).committed
            except Error:
                failed += 1
    for process in floods:
        process.join()
    print(f"while strangers ask for {path}: {paid} payments made and {failed} failed in {SECONDS} s", flush=True)
    return paid


if __name__ == "__main__":
    multiprocessing.set_start_method("fork")
    dev = subprocess.Popen(["tessera", "dev", "--tls", "--nodes", "3", "--ranges", RANGES, "--dir", f"{FOLDER}/dev", "--base-port", str(PORT)], stdout=-3, stderr=-3)
    try:
        for _ in range(300):
            if os.path.exists(f"{FOLDER}/dev/cluster.json"):
                break
            time.sleep(0.2)
        else:
            sys.exit(2)
        control = trial("/livez")
        sys.exit(2 if control == 0 else 1 if trial("/readyz") < control / 10 else 0)
    finally:
        dev.terminate()
        dev.wait()
        shutil.rmtree(FOLDER)
