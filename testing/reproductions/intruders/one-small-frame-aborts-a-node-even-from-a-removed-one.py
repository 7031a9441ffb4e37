#!/usr/bin/env python3
"""A removed node sends one frame of a few hundred bytes to a member that is starting: a map whose list of removed
names claims 2^49 entries.

What must happen: the member stays up. docs/security.md says that a removed node's frames are not decoded.

The control comes first: the same frame, sent to the running node, is refused.
"""

import contextlib, json, os, shutil, socket, ssl, struct, subprocess, sys, tempfile, time

import grpc, xxhash
from tessera._wire import admin_pb2 as pb

PORT, FOLDER = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()
CERTS, started = f"{FOLDER}/dev/certs", []


def tessera(*words):
    command = ["tessera", *words, "--addr", f"127.0.0.1:{PORT + 3}", "--certs", f"{CERTS}/admin"]
    if subprocess.run(command, stdout=-3, stderr=-3).returncode:
        sys.exit(2)


def send(payload):
    """To n1, with the certificate of n4."""
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT + 1), 1) as plain:
        with context.wrap_socket(plain, server_hostname="127.0.0.1") as peer:
            peer.sendall(peer.recv(21) + struct.pack("<IQ", len(payload), xxhash.xxh3_64_intdigest(payload)) + payload)
            peer.recv(1)


started.append(subprocess.Popen(["tessera", "dev", "--tls", "--nodes", "4", "--ranges", "2", "--dir", f"{FOLDER}/dev", "--base-port", str(PORT)], stdout=-3, stderr=-3))
try:
    for _ in range(300):
        if os.path.exists(f"{FOLDER}/dev/cluster.json"):
            break
        time.sleep(0.2)
    else:
        sys.exit(2)
    n1 = json.load(open(f"{FOLDER}/dev/cluster.json"))["nodes"][0]
    files = [f"{CERTS}/n4/{name}" for name in ("ca.crt", "tls.key", "tls.crt")]
    context = ssl.create_default_context(cafile=files[0])
    context.load_cert_chain(files[2], files[1])
    with grpc.secure_channel(n1["addr"], grpc.ssl_channel_credentials(*(open(file, "rb").read() for file in files))) as channel:
        map = pb.StatusResponse.FromString(channel.unary_unary("/tessera.v1.Admin/Status")(b"")).map
    invitation = b"\x05" + map[:-1] + b"\x80" * 7 + b"\x01"
    tessera("node", "drain", "n4")
    tessera("node", "remove", "n4")
    time.sleep(2)

    send(invitation)
    time.sleep(1)
    print("a running n1 is", "alive" if os.path.exists(f"/proc/{n1['pid']}") else "dead", f"after the removed node's frame of {len(invitation)} bytes")
    with contextlib.suppress(OSError):
        os.kill(n1["pid"], 15)
    while os.path.exists(f"/proc/{n1['pid']}"):
        time.sleep(0.1)
    codes = []
    for _ in range(5):
        started.append(node := subprocess.Popen(n1["argv"], stderr=open(f"{FOLDER}/log", "w")))
        until = time.monotonic() + 4
        while node.poll() is None and time.monotonic() < until:
            send(invitation)
        codes.append(node.poll())
        node.kill()
        node.wait()
    print(*[line for line in open(f"{FOLDER}/log") if "allocation" in line][:2], sep="", end="")
    print("five starts of n1 ended with:", ["still running" if code is None else code for code in codes])
    sys.exit(1 if any(code is not None for code in codes) else 0)
finally:
    for process in started:
        process.terminate()
        process.wait()
    shutil.rmtree(FOLDER)
