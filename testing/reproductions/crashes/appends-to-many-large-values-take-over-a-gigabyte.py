#!/usr/bin/env python3
"""Each of three nodes is sent one message of 225 legal transactions. Each appends one byte to four of 900 values of
1 MB. They have their votes before their weight is known, so all are executed, and what they write stays in their
records until a floor passes them.

What must happen: such work is refused or paced. No node grows by over 1 GB (promise 11).

VALUES=4 COUNT=500 has all of them append to the same four values. COUNT=5 is the control.
"""

import json, os, shutil, subprocess, sys, tempfile, threading, time

try:
    import grpc
    from tessera import Client, Error, Transaction
    from tessera._transaction import seal
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, FOLDER = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()
VALUES, COUNT = int(os.environ.get("VALUES", 900)), int(os.environ.get("COUNT", 225))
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
    return seal(transaction)[2]


def burst(address):
    batch = pb.RequestBatch(requests=[pb.TaggedRequest(tag=tag, request=appends(tag)) for tag in range(COUNT)])
    with grpc.insecure_channel(address) as channel:
        try:
            list(channel.stream_stream("/tessera.v1.Store/TransactStream")(iter([batch.SerializeToString()]), timeout=30))
        except grpc.RpcError:
            pass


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
        threading.Thread(target=burst, args=[address], daemon=True).start()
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
