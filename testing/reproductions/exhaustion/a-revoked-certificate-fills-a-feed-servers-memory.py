#!/usr/bin/env python3
# A consumer's certificate is revoked, and the feed server refuses its `Follow`. It opens three connections all the
# same, begins 128 calls of gRPC's reflection on each, and sends all but the last bytes of a 4 MiB question in every
# call. The server keeps all of it, 512 MiB a connection, for as long as the connections last. It would admit some 2,700
# connections, so it is ended by the system long before it ends one, and every consumer loses its feed.
#
# What must happen: a certificate can do "nothing once it is expired or revoked" (docs/promises.md), and "a caller's
# memory is bounded" (docs/security.md). The server's own budget for all connections is 256 MiB.
#
# Cause: `feed::serve` and `converse` (crates/server/src/feed.rs) hand connections to hyper and tonic, whose buffers are
# charged to no account. The limit of 64 KiB is set only for `Feed`. Reflection and health keep tonic's 4 MiB, and do not
# ask who calls. A fix: refuse every call of a revoked caller before its body is read, and bound the body of any call.
#
# With CONTROL=1 the same bytes are sent to `Follow`.
import os
import time

from tls_cluster import (
    ARCHIVES,
    CONTROL,
    FEED,
    authority,
    cert,
    channel,
    dial,
    end,
    follow,
    found,
    frame,
    headers,
    must,
    not_staged,
    serve_feed,
    tls_context,
)

CONNECTIONS, CALLS, QUESTION_BYTES, ALLOWED_MIB = 3, 128, 4 << 20, 2 * 256
PATH = "/tessera.v1.Feed/Follow" if CONTROL else "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"
authority()
found()
cert("read-only", "mirror", "--prefix", "acct/")
must("cert", "revoke", "mirror")
must("backup", "start", "--to", f"{ARCHIVES}/a")
server = serve_feed(f"{ARCHIVES}/a")
if follow(channel("mirror", FEED), 5, prefixes=[b"acct/"])[1] != "PERMISSION_DENIED":
    not_staged("the server does not know of the revocation")


def resident_mib():
    return int(open(f"/proc/{server.pid}/statm").read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def send_questions(connection):
    """Keeps to HTTP/2's flow control, and gives a call up once the server has ended it."""
    incoming, first_window, granted, ended, total = connection.makefile("rb"), 65535, {0: 65535}, set(), 0
    for stream in range(1, 2 * CALLS, 2):
        question, sent = (
            memoryview(b"\0" + QUESTION_BYTES.to_bytes(4, "big") + b"x" * (QUESTION_BYTES - 10)),
            0,
        )
        connection.sendall(headers(stream, PATH))
        while sent < len(question) and stream not in ended:
            room = min(
                16384, len(question) - sent, granted[0] - total, first_window + granted.get(stream, 0) - sent
            )
            if room > 0:
                connection.sendall(frame(0, 0, stream, bytes(question[sent : sent + room])))
                sent += room
                total += room
                continue
            head = incoming.read(9)
            if len(head) < 9:
                return
            payload, kind, flags, of = (
                incoming.read(int.from_bytes(head[:3], "big")),
                head[3],
                head[4],
                int.from_bytes(head[5:], "big"),
            )
            if kind == 8:
                granted[of] = granted.get(of, 0) + int.from_bytes(payload, "big")
            if kind == 3 or (kind == 1 and flags & 1):
                ended.add(of)
            if kind == 4 and not flags:
                first_window = next(
                    (
                        int.from_bytes(payload[at + 2 : at + 6], "big")
                        for at in range(0, len(payload), 6)
                        if payload[at + 1] == 4
                    ),
                    first_window,
                )
                connection.sendall(frame(4, 1, 0))


before, connections = resident_mib(), []
for _ in range(CONNECTIONS):
    try:
        connections.append(dial(tls_context("mirror"), FEED))
        send_questions(connections[-1])
    except OSError as error:
        print("the connection was stopped:", error)
    if server.poll() is not None:
        end(1, "BUG: the feed server has ended")
    print(f"the server has grown by {resident_mib() - before} MiB")
time.sleep(15)
grown = resident_mib() - before
if grown > ALLOWED_MIB:
    end(
        1,
        f"BUG: {CONNECTIONS} connections of a revoked certificate hold {grown} MiB of the feed server's memory",
    )
end(0, f"the feed server has grown by {grown} MiB")
