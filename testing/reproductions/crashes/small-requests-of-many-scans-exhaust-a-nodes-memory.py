#!/usr/bin/env python3
"""One message of 0.6 MB holds 32 requests. Each is one put and 999 scans of `acct/` with a limit of 1, on a
cluster of 600 ranges (RANGES). Cut into a share for each range, one such request has 999 x 600 steps. The
script stops early if a node reaches 2.8 GiB.

What must happen: no node grows by over 1 GB (promise 11).

The control, run first, has as many requests and scans, each within one range.
"""

import contextlib, json, os, shutil, subprocess, sys, tempfile, threading, time

import grpc
from tessera import Client, Error, Scan, Transaction
from tessera._transaction import seal
from tessera._wire import tessera_pb2 as pb

PORT, FOLDER = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()
REQUESTS, RANGES, MEBIBYTES_MAX = 32, int(os.environ.get("RANGES", 600)), 2800
ADDRESSES = [f"127.0.0.1:{PORT + 3 * node}" for node in range(3)]
starts = [f"acct/{number:08}/ledger/".ljust(53, "f") for number in range(RANGES)] + ["b"]
nodes = []


def mebibytes(node):
    with open(f"/proc/{node['pid']}/status") as status:
        return next((int(line.split()[1]) // 1024 for line in status if line.startswith("VmHWM")), 0)


def trial(name, scan):
    """Returns by how many MiB the first node has grown."""
    scans = Transaction().scan(scan).operations * 999
    request = lambda number: seal(Transaction(None, (), scans).put(f"acct/x{number}", "1"))[2]
    batch = pb.RequestBatch(requests=[pb.TaggedRequest(tag=n, request=request(n)) for n in range(REQUESTS)]).SerializeToString()
    stalls, ended = [0.0, time.monotonic()], threading.Event()

    def send(address):
        with grpc.insecure_channel(address) as channel, contextlib.suppress(grpc.RpcError):
            list(channel.stream_stream("/tessera.v1.Store/TransactStream")(iter([batch]), timeout=60))
        ended.set()

    def pay():
        while not ended.is_set():
            with contextlib.suppress(Error):
                client.transact(Transaction().add("pay", 1), timeout=2)
                stalls[:] = max(stalls[0], time.monotonic() - stalls[1]), time.monotonic()
            time.sleep(0.01)

    before, began = mebibytes(nodes[0]), time.monotonic()
    threading.Thread(target=pay, daemon=True).start()
    for address in ADDRESSES:
        threading.Thread(target=send, args=[address], daemon=True).start()
    while not ended.wait(0.05) and max(map(mebibytes, nodes)) < MEBIBYTES_MAX:
        pass
    peaks, longest = list(map(mebibytes, nodes)), max(stalls[0], time.monotonic() - stalls[1])
    print(f"{name}: {len(batch) / 1e6:.1f} MB sent. After {time.monotonic() - began:.1f} s the nodes had peaked at {peaks} MiB, from {before};",
          "all were answered;" if ended.is_set() else "still growing, so stopped here;", f"longest time without a payment {longest:.1f} s", flush=True)
    ended.set()
    return peaks[0] - before


splits = [word for start in starts for word in ("--split-at", start)]
dev = subprocess.Popen(["tessera", "dev", "--nodes", "3", "--ranges", "1", *splits, "--dir", f"{FOLDER}/dev", "--base-port", str(PORT)], stdout=-3, stderr=-3)
try:
    for _ in range(300):
        if os.path.exists(f"{FOLDER}/dev/cluster.json"):
            break
        time.sleep(0.2)
    else:
        sys.exit(2)
    nodes, client = json.load(open(f"{FOLDER}/dev/cluster.json"))["nodes"], Client(ADDRESSES)
    trial("scans of one range ", Scan("acct/a", "acct/b", limit=1))
    sys.exit(1 if trial("scans of all ranges", Scan.prefix("acct/", limit=1)) > 1024 else 0)
finally:
    for node in nodes:
        with contextlib.suppress(OSError):
            os.kill(node["pid"], 9)
    dev.terminate()
    dev.wait()
    shutil.rmtree(FOLDER)
