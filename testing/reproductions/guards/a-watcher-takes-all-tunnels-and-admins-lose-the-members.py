#!/usr/bin/env python3
# An admin reaches the cluster only through n1, as behind a load balancer, so commands reach the members through tunnels.
# A `watch` certificate opens idle tunnels through n1 until it is refused. It is far within its memory budget, so it
# loses none. The admin's `tessera status` now shows every member as silent, for as long as the watcher likes.
#
# What must happen: no caller can keep others from connecting: "the caller who holds most loses a connection"
# (docs/security.md, What a caller can cost; docs/promises.md).
#
# Cause: `SOCKETS` (crates/server/src/gateway.rs) is one semaphore for all callers, first come, first served, with an
# eighth of the limit on open files and at most 4,096. A fix: a share for each holder, or charge a tunnel to the budget
# as a connection is, so that whoever holds most is evicted.
#
# n1 runs with a limit of 1,024 open files, to keep the script short. With CONTROL=1 the watcher opens 8 tunnels.
import os
import queue
import ssl
import subprocess as sp
import time

import grpc

from tessera._wire import admin_pb2 as A
from tls_cluster import (
    CONTROL,
    PORT,
    addr,
    authority,
    cert,
    channel,
    encode,
    end,
    frame,
    must,
    not_staged,
    serve,
    spawn,
    tls_context,
    until,
    whole_call,
)


def run(*words):
    sp.run(list(map(str, words)), check=True)


authority()
cert("watch", "oncall")
cert("node", "n1", "--host", "127.0.0.1,10.9.0.1")
office = spawn(["unshare", "--net", "sleep", 280], "office")
until(lambda: os.readlink(f"/proc/{office.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
IN_OFFICE = ["nsenter", "--net", "--target", str(office.pid)]
run("ip", "link", "add", "here", "type", "veth", "peer", "name", "there", "netns", office.pid)
run("ip", "addr", "add", "10.9.0.1/24", "dev", "here")
run("ip", "link", "set", "here", "up")
run(*IN_OFFICE, "sh", "-c", "ip addr add 10.9.0.2/24 dev there && ip link set there up && ip link set lo up")
serve(
    1,
    "--listen",
    f"0.0.0.0:{PORT + 3}",
    "--advertise",
    "127.0.0.1",
    "--caller-memory",
    "384MiB",
    before=["prlimit", f"--nofile={os.environ.get('FILES', 1024)}"],
)
for n in 2, 3:
    serve(n, "--caller-memory", "384MiB")
must("init", "--ranges", 1)


def status():
    words = [*IN_OFFICE, "tessera", "status", "--certs", "certs/alice", "--addr", f"10.9.0.1:{PORT + 3}"]
    return sp.run(words, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=60).stdout


if not until(lambda: "3 of 3 nodes serving" in status(), 20):
    not_staged(status())

context = tls_context("oncall")
context.set_alpn_protocols(["h2"])
tunnel = channel("oncall", addr(1)).stream_stream(
    "/tessera.v1.Gateway/Tunnel", encode, A.TunnelResponse.FromString
)


def open_tunnel(to):
    """With a finished handshake and one call inside, so that the far member keeps it."""
    requests, incoming, outgoing = queue.SimpleQueue(), ssl.MemoryBIO(), ssl.MemoryBIO()
    requests.put(A.TunnelRequest(client_address=to))
    answers, inner = (
        tunnel(iter(requests.get, None)),
        context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1"),
    )
    while True:
        try:
            inner.do_handshake()
            break
        except ssl.SSLWantReadError:
            requests.put(A.TunnelRequest(data=outgoing.read()))
            incoming.write(next(answers).data)
    inner.write(
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
        + frame(4, 0, 0)
        + whole_call(1, "Admin/Routing", A.RoutingRequest())
    )
    requests.put(A.TunnelRequest(data=outgoing.read()))
    return answers


held = []
try:
    for number in range(8 if CONTROL else 4200):
        held.append(open_tunnel(addr(2 + number % 2)))
except (grpc.RpcError, StopIteration) as error:
    print(f"after {len(held)} tunnels:", error.details() if isinstance(error, grpc.RpcError) else "closed")
shown = []
for _ in range(3):
    shown.append(status())
    time.sleep(3)
print("\n".join(shown[-1].splitlines()[:8]))
if not any("3 of 3 nodes serving" in text for text in shown):
    if "3 of 3 nodes serving" not in must("status"):
        not_staged("a node is really down")
    end(1, f"BUG: a watcher's {len(held)} idle tunnels keep an admin from the members")
end(0, "the admin reaches every member")
