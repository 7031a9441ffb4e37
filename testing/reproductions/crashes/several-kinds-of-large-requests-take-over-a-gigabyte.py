#!/usr/bin/env python3
"""Three callers keep sending each of three nodes legal requests: one appends a byte to four of 900 values of 1 MB,
one puts values of 1 MB, and one writes beside a scan of the large values. Each kind has a bound on its memory, but
the bounds add up.

What must happen: such work is refused or paced. No node grows by over 1 GB (promise 11).

KINDS=appends is the control.
"""

import json, os, random, shutil, subprocess, sys, tempfile, threading, time

try:
    import grpc
    from tessera import Client, Error, Scan, Transaction
    from tessera._transaction import seal
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, FOLDER = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()
VALUES, KINDS = 900, os.environ.get("KINDS", "appends,puts,scans").split(",")
ADDRESSES = [f"127.0.0.1:{PORT + 3 * node}" for node in range(3)]
KEYS, VALUE = [f"a/list{number}" for number in range(VALUES)], os.urandom(1000) * 1000
GROWTH_MAX_MIB, STAGING_SECONDS, WATCH_SECONDS = 1024, 90, 40
nodes = []


def mebibytes(field):
    lines = [line for node in nodes for line in open(f"/proc/{node['pid']}/status") if line.startswith(field)]
    return [int(line.split()[1]) >> 10 for line in lines]


def is_put(key, value):
    try:
        client.transact(Transaction().put(key, value), timeout=3)
        return True
    except Error:
        return False


def appends(number):
    transaction = Transaction()
    for step in range(4):
        transaction = transaction.append(KEYS[(4 * number + step) % VALUES], "x")
    return transaction


def puts(_):
    return Transaction().put(f"c/{random.randrange(400)}", VALUE)


def scans(number):
    return Transaction().scan(Scan.prefix("a/", limit=10000)).put(f"b/{number}", "1")


def keep_sending(address, make, count):
    with grpc.insecure_channel(address, [("grpc.max_receive_message_length", 16 << 20)]) as channel:
        while True:
            requests = (pb.TaggedRequest(tag=tag, request=seal(make(tag))[2]) for tag in range(count))
            batches = (pb.RequestBatch(requests=[request]).SerializeToString() for request in requests)
            try:
                for _ in channel.stream_stream("/tessera.v1.Store/TransactStream")(batches, timeout=30):
                    pass
            except grpc.RpcError:
                time.sleep(0.1)


dev = subprocess.Popen(["tessera", "dev", "--nodes", "3", "--dir", FOLDER, "--base-port", str(PORT)], stdout=-3, stderr=-3)
try:
    deadline = time.monotonic() + STAGING_SECONDS
    while not os.path.exists(f"{FOLDER}/cluster.json"):
        time.sleep(0.2)
        if dev.poll() is not None or time.monotonic() > deadline:
            sys.exit(2)
    nodes, client = json.load(open(f"{FOLDER}/cluster.json"))["nodes"], Client(ADDRESSES)
    for key in KEYS:
        while not is_put(key, VALUE) or time.monotonic() > deadline:
            if time.monotonic() > deadline:
                print("the values could not be written in time")
                sys.exit(2)
    time.sleep(3)
    for node in nodes:
        with open(f"/proc/{node['pid']}/clear_refs", "w") as peak:
            peak.write("5")
    before, growth, deadline = mebibytes("VmRSS"), 0, time.monotonic() + WATCH_SECONDS
    for address in ADDRESSES:
        for make, count in [(appends, 225), (puts, 60), (scans, 500)]:
            if make.__name__ in KINDS:
                threading.Thread(target=keep_sending, args=[address, make, count], daemon=True).start()
    while growth <= GROWTH_MAX_MIB and time.monotonic() < deadline:
        time.sleep(0.05)
        growth = max(peak - start for peak, start in zip(mebibytes("VmHWM"), before))
    print(f"the nodes had {before} MiB, and peaked at {mebibytes('VmHWM')}: one grew by {growth} MiB")
    sys.exit(1 if growth > GROWTH_MAX_MIB else 0)
finally:
    for node in nodes:
        os.kill(node["pid"], 9)
    dev.terminate()
    dev.wait()
    shutil.rmtree(FOLDER)
