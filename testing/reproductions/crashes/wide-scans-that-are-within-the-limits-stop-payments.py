#!/usr/bin/env python3
"""Each of three nodes is sent 50 legal transactions at a time, on a cluster of 2,000 empty ranges (RANGES). Each is
a put and a scan for one row of all those ranges, which is within the limits. Wide attempts are admitted by their memory,
and not by the time that their thousands of shares take of the protocol's thread.

What must happen: such work is refused or paced (promise 11), so payments in a range that it does not touch go on (promise 7).
The script allows them a pause of 5 s, which is all the time that a node gives a call.

SLOWDOWN=10 lets the nodes run for only a tenth of the time, as on a machine that is short of CPU. That is an open bug.
ONCE=1 COUNT=1 sends each node a single such transaction. READS=1 leaves the put out. RANGES=20 and COUNT=0 are the controls.
"""

import contextlib, json, os, shutil, signal, subprocess, sys, tempfile, threading, time

try:
    import grpc
    from tessera import Client, Error, Scan, Transaction
    from tessera._transaction import seal
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, FOLDER = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()
COUNT, RANGES = int(os.environ.get("COUNT", 50)), int(os.environ.get("RANGES", 2000))
ADDRESSES = [f"127.0.0.1:{PORT + 3 * node}" for node in range(3)]
PAUSE_MAX_SECONDS, STAGING_SECONDS, WATCH_SECONDS = 5, 90, 30
SLOWDOWN, SLICE_SECONDS = int(os.environ.get("SLOWDOWN", 1)), 0.003
nodes = []


def is_paid():
    try:
        client.transact(Transaction().add("pay", 1), timeout=2)
        return True
    except Error:
        return False


def wide(number):
    scan = Transaction().scan(Scan.prefix("acct/", limit=1))
    return seal(scan if os.environ.get("READS") else scan.put(f"a/{number}", "1"))[2]


def keep_sending(address):
    with grpc.insecure_channel(address) as channel:
        while True:
            batch = pb.RequestBatch(requests=[pb.TaggedRequest(tag=tag, request=wide(tag)) for tag in range(COUNT)])
            with contextlib.suppress(grpc.RpcError):
                list(channel.stream_stream("/tessera.v1.Store/TransactStream")(iter([batch.SerializeToString()]), timeout=30))
            if os.environ.get("ONCE"):
                return
            time.sleep(0.1)


def keep_slowing():
    with contextlib.suppress(OSError):
        while True:
            for word, slices in (signal.SIGSTOP, SLOWDOWN - 1), (signal.SIGCONT, 1):
                for node in nodes:
                    os.kill(node["pid"], word)
                time.sleep(slices * SLICE_SECONDS)


starts = [f"acct/{number:08}" for number in range(RANGES)] + ["b"]
splits = [word for start in starts for word in ("--split-at", start)]
dev = subprocess.Popen(["tessera", "dev", "--nodes", "3", "--ranges", "1", *splits, "--dir", FOLDER, "--base-port", str(PORT)], stdout=-3, stderr=-3)
try:
    deadline = time.monotonic() + STAGING_SECONDS
    while not os.path.exists(f"{FOLDER}/cluster.json"):
        time.sleep(0.2)
        if dev.poll() is not None or time.monotonic() > deadline:
            sys.exit(2)
    nodes, client = json.load(open(f"{FOLDER}/cluster.json"))["nodes"], Client(ADDRESSES)
    time.sleep(3)
    if SLOWDOWN > 1:
        threading.Thread(target=keep_slowing, daemon=True).start()
    if not all(is_paid() for _ in range(20)):
        print("payments fail even before the scans")
        sys.exit(2)
    for address in ADDRESSES:
        threading.Thread(target=keep_sending, args=[address], daemon=True).start()
    began = paid = time.monotonic()
    longest = 0
    while time.monotonic() < began + WATCH_SECONDS:
        went_through = is_paid()
        longest = max(longest, time.monotonic() - paid)
        paid = time.monotonic() if went_through else paid
        time.sleep(0.05)
    print(f"the longest time without a payment was {longest:.1f} s")
    sys.exit(1 if longest > PAUSE_MAX_SECONDS else 0)
finally:
    for node in nodes:
        with contextlib.suppress(OSError):
            os.kill(node["pid"], 9)
    dev.terminate()
    dev.wait()
    shutil.rmtree(FOLDER)
