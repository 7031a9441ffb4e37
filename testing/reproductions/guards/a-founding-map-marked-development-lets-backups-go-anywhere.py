#!/usr/bin/env python3
# Three empty nodes run under `tessera serve` with TLS and no `--archives`. An admin founds the cluster with a map whose
# setting `development` is on: here a relay changes that one byte in what `tessera init` sends. The admin then orders a
# backup to a folder of their choice, and the nodes write all rows there.
#
# What must happen: `--archives` is "none, or any under `tessera dev`" by default, so that no admin alone can choose
# where a node writes.
#
# Cause: `ArchiveAccess::accept` (crates/node/src/shipping/access.rs) believes the map, which `Admin.Found` takes from
# the caller. A fix: `tessera dev` tells its nodes on their command line.
#
# With CONTROL=1 the relay changes nothing.
import glob
import os
from concurrent.futures import ThreadPoolExecutor

import grpc

from tls_cluster import CONTROL, DIR, addr, authority, channel, end, must, not_staged, serve, tessera

RETENTION, changed = bytes.fromhex("0380a30500"), []  # Three replicas and a day. The setting comes next.
authority()


class Relay(grpc.GenericRpcHandler):
    def __init__(self, n):
        self.node = channel("alice", addr(n))

    def service(self, details):
        def relay(request, context):
            if details.method.endswith("/Found"):
                changed.append(RETENTION + b"\0" in request)
                request = request if CONTROL else request.replace(RETENTION + b"\0", RETENTION + b"\1", 1)
            try:
                return self.node.unary_unary(details.method)(request, timeout=30, wait_for_ready=True)
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())

        return grpc.unary_unary_rpc_method_handler(relay)


relays = []
for n in 1, 2, 3:
    serve(n, "--client-advertise", addr(n + 10))
    relays.append(grpc.server(ThreadPoolExecutor(8), [Relay(n)]))
    pair = tuple(open(f"certs/n{n}/{name}", "rb").read() for name in ("tls.key", "tls.crt"))
    relays[-1].add_secure_port(addr(n + 10), grpc.ssl_server_credentials([pair]))
    relays[-1].start()
code, text = tessera("init", "--ranges", 1, via=(11, 12, 13))
print("init:", code, text[-300:])
if not any(changed) or (CONTROL and code != 0):
    not_staged("the relay met no founding map that it knows")
if code != 0:
    end(0, "the nodes refuse the map")
must("put", "salaries/1", 100)
print("backup start:", *tessera("backup", "start", "--to", f"file://{DIR}/elsewhere"))
files = [name for name in glob.glob("elsewhere/**", recursive=True) if os.path.isfile(name)]
if files:
    end(1, f"BUG: nodes that accept no archive have written {len(files)} objects where an admin chose")
end(0, "the nodes wrote nothing")
