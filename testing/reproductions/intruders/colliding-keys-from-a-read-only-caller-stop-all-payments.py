#!/usr/bin/env python3
"""A caller with the weakest certificate there is (read-only, prefix `none/`, the one that docs/security.md gives
to Prometheus) sends 300 ordinary reads, 11 MB in all. Their keys all have one hash under foldhash with its
fixed, public seeds. Another tenant makes payments on other ranges meanwhile.

What must happen: those payments go on.

The control, run first, has the same reads with other keys.
"""

import contextlib, json, os, shutil, subprocess, sys, tempfile, threading, time

import grpc
from tessera import Client, Error, Transaction
from tessera._wire import tessera_pb2 as pb

PORT, FOLDER = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()
REQUESTS, KEYS, PATIENCE = int(os.environ.get("REQUESTS", 300)), 1000, 120
SEED = (0xC0AC29B7C97C50DD).to_bytes(8, "little")
ADDRESSES = [f"127.0.0.1:{PORT + 3 * node}" for node in range(3)]


def certificate(*words):
    subprocess.run(["tessera", "cert", *words, "--dir", f"{FOLDER}/dev/certs"], check=True, stdout=-3)
    return f"{FOLDER}/dev/certs/{words[1]}"


def read(number, ending):
    keys = (b"none/%08d" % (number * KEYS + key) + ending * 2 for key in range(KEYS))
    return pb.TransactRequest(guards=[pb.Guard(key=key, exists=False) for key in keys])


def trial(name, ending):
    """Sends each node one batch of reads, pays meanwhile, and returns the longest time without a payment."""
    files = [open(f"{READER}/{file}", "rb").read() for file in ("ca.crt", "tls.key", "tls.crt")]
    tagged = [pb.TaggedRequest(tag=n, request=read(n, ending)) for n in range(REQUESTS)]
    batches = [pb.RequestBatch(requests=tagged[node::3]).SerializeToString() for node in range(3)]

    def send(address, batch):
        with grpc.secure_channel(address, grpc.ssl_channel_credentials(*files)) as channel, contextlib.suppress(grpc.RpcError):
            list(channel.stream_stream("/tessera.v1.Store/TransactStream")(iter([batch]), timeout=PATIENCE))

    threads = [threading.Thread(target=send, args=pair) for pair in zip(ADDRESSES, batches)]
    began = last = calm_since = time.monotonic()
    longest, paid, failed = 0, 0, 0
    for thread in threads:
        thread.start()
    while time.monotonic() - began < PATIENCE and time.monotonic() - calm_since < 6:
        try:
            paid += wallet.transact(Transaction().add("acct/90000000", 1), timeout=2).committed
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
        except Error:
            failed, calm_since = failed + 1, time.monotonic()
        time.sleep(0.01)
    longest = max(longest, time.monotonic() - last)
    print(f"{name}: {REQUESTS} reads, {sum(map(len, batches)) / 1e6:.0f} MB, sent once. In {time.monotonic() - began:.0f} s, {paid} payments "
          f"were made and {failed} failed. The longest time without one was {longest:.1f} s", flush=True)
    return longest


dev = subprocess.Popen(["tessera", "dev", "--tls", "--nodes", "3", "--dir", f"{FOLDER}/dev", "--base-port", str(PORT)], stdout=-3, stderr=-3)
try:
    for _ in range(300):
        if os.path.exists(f"{FOLDER}/dev/cluster.json"):
            break
        time.sleep(0.2)
    else:
        sys.exit(2)
    READER = certificate("read-only", "prometheus", "--prefix", "none/")
    wallet = Client(ADDRESSES, certs=certificate("read-write", "wallet", "--prefix", "acct/"))
    control = trial("other keys    ", b"harmless")
    colliding = trial("colliding keys", SEED)
    sys.exit(1 if colliding > 5 and colliding > 5 * control else 0)
finally:
    for node in json.load(open(f"{FOLDER}/dev/cluster.json"))["nodes"] if os.path.exists(f"{FOLDER}/dev/cluster.json") else []:
        subprocess.run(["kill", "-9", str(node["pid"])], stderr=-3)
    dev.terminate()
    dev.wait()
    shutil.rmtree(FOLDER)
