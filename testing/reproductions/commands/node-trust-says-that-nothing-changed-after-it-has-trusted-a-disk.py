#!/usr/bin/env python3
# A rebooted node waits beside a dead one, and the operator gives the `tessera node trust` that the alarm spells. The
# connection breaks after the node has got the request. The command exits with 3, "no node answered; nothing changed". But
# the disk has been trusted, and its ranges serve. This is the one command that may lose writes, so an operator who then
# has second thoughts about that disk is misled.
#
# Promise 36 (docs/troubleshooting.md, Exit codes): 2, 3, 4 and 8 changed nothing, and 5 is unknown.
#
# Cause: `overrule` in crates/tessera/src/alarms.rs turns every failure but two into Exit::Unreachable, also a timeout or a
# broken connection. `node trust --set-aside`, `range resume` and `range resume --keep` go through the same function.
#
# A fix: Exit::Unknown unless the call was refused with the mark or never left, and whenever another node has taken the word.
#
# CONTROL=1 breaks the connection before the node gets the request.
import contextlib
import re
import socket
import threading
import time

from fleet import CONTROL, Node, must, nodes, not_staged, say, tessera, until, verdict

RELAY = 10002


def relay(listener):
    def pump(source, sink, is_broken):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not is_broken.is_set():
                # Only the request with the operator's word names the node.
                if is_armed and source.getsockname()[1] == RELAY and b"\x0a\x02n2" in data:
                    is_broken.set()
                    if not CONTROL:
                        sink.sendall(data)
                        source.settimeout(0.3)
                        sink.sendall(source.recv(65536))
                    break
                sink.sendall(data)
        if is_broken.is_set():
            time.sleep(2)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    while True:
        near, is_broken = listener.accept()[0], threading.Event()
        try:
            far = socket.create_connection(("127.0.0.1", 11006))
        except OSError:
            near.close()
            continue
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=(*ends, is_broken), daemon=True).start()


is_armed = False
threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", RELAY)),), daemon=True).start()

n1, n2, n3 = Node(1, "a"), Node(2, "b", flags=["--client-advertise", f"127.0.0.1:{RELAY}"]), Node(3, "c")
for node in nodes.values():
    node.start()
must("init", "--ranges", 2)
must("put", "acct/1", "100")
n3.kill()
n2.kill()
n2.lose_anchor()
n2.start()
advice = until(lambda: re.search(r"`tessera (node trust [^`]*)`", tessera("status", via=[n1])[1]), 30)
if not advice or n2.is_ready():
    not_staged("the node does not wait for an operator")

is_armed = True
code, text = tessera(*advice[1].split(), via=[n1])
is_armed = False
say(f"`tessera {advice[1]}` exited with {code}: {text}")
if code == 0:
    not_staged("the connection did not break")
is_trusted = n2.await_ready(10) and tessera("get", "acct/1") == (0, "100")
verdict(
    is_trusted and code in (2, 3, 4, 8),
    f"the exit code was {code}, and the disk was {'' if is_trusted else 'not '}trusted",
)
