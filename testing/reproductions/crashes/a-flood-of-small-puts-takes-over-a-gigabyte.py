#!/usr/bin/env python3
"""Callers keep putting values of 3,900 bytes while n3 is down. Such requests are not large, and only the separate
bounds on the records and on the blocks for n3 applied to them, which add up.

What must happen: such work is refused or paced. No node grows by over 1 GB (promise 11).

The nodes forget later than usual here, so that a slow machine shows it too; FENCE=250ms is the nodes' default.
With VALUE_BYTES=800 FENCE=30s, a machine that is fast enough shows the known issue that is left.
Shares of up to 1 KiB still go only by the separate bounds.
"""

import contextlib, json, os, shutil, subprocess, sys, tempfile, threading, time

try:
    import grpc
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, FENCE = os.environ.get("PORT", "11000"), os.environ.get("FENCE", "10s")
VALUE = b"x" * int(os.environ.get("VALUE_BYTES", "3900"))
GROWTH_MAX_MIB, WATCH_SECONDS = 1024, 40
folder = tempfile.mkdtemp()


def request_to_put(key, value):
    uuid = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    uuid[6] = uuid[6] & 15 | 0x70
    operation = pb.Operation(put=pb.Put(key=key, value=value))
    return pb.TransactRequest(id=pb.RequestId(home_key=key, uuid=bytes(uuid)), operations=[operation])


def flood(number):
    channel = grpc.insecure_channel(nodes[number % 2]["addr"], [("grpc.use_local_subchannel_pool", 1)])
    stream = channel.stream_stream("/tessera.v1.Store/TransactStream", pb.RequestBatch.SerializeToString)
    while True:
        requests = [pb.TaggedRequest(tag=tag, request=request_to_put(b"a/%d/%d" % (number, tag), VALUE)) for tag in range(100)]
        with contextlib.suppress(grpc.RpcError):
            list(stream(iter([pb.RequestBatch(requests=requests)]), timeout=3))


def memory_mib(node, field):
    return next((int(line.split()[1]) >> 10 for line in open(f"/proc/{node['pid']}/status") if line.startswith(field)), 0)


dev = subprocess.Popen(["tessera", "dev", "--nodes", "3", "--dir", folder, "--base-port", PORT, "--", "--fence", FENCE], stdout=-3, stderr=-3)
try:
    began = time.time()
    while not os.path.exists(f"{folder}/cluster.json"):
        time.sleep(0.2)
        if dev.poll() is not None or time.time() > began + 40:
            sys.exit(2)
    n1, n2, n3 = nodes = json.load(open(f"{folder}/cluster.json"))["nodes"]
    os.kill(n3["pid"], 9)
    time.sleep(1)
    before, growth, deadline = memory_mib(n1, "VmRSS"), 0, time.time() + WATCH_SECONDS
    for number in range(16):
        threading.Thread(target=flood, args=[number], daemon=True).start()
    while growth <= GROWTH_MAX_MIB and time.time() < deadline:
        time.sleep(0.05)
        growth = memory_mib(n1, "VmHWM") - before
    [os.kill(node["pid"], 9) for node in (n1, n2)]
    print(f"n1 had {before} MiB, and grew by {growth} MiB")
    sys.exit(1 if growth > GROWTH_MAX_MIB else 0)
finally:
    dev.terminate()
    dev.wait()
    shutil.rmtree(folder)
