"""A forked child's own Python client works, or is refused before it could use what gRPC has left in disorder."""

import sys

import pytest

from cluster import PATIENCE, Cluster, run

OPENING = f"""
import os, signal, socket, sys, threading, time
import grpc

grpc.__version__ = sys.argv[2] or grpc.__version__
from tessera import Client, Feed, Rejected, Transaction, _forks

silent = socket.create_server(("127.0.0.1", 0))
nowhere = "127.0.0.1:%d" % silent.getsockname()[1]

def pay():
    client = Client(sys.argv[1], timeout={PATIENCE})
    print(client.transact(Transaction().add("count", 1)).verdict.name, flush=True)
    return client

def leave_open(call):
    threading.Thread(target=call, daemon=True).start()
    return silent.accept()

parents = pay()
"""
FORK = """
if child := os.fork():
    print(os.waitpid(child, 0)[1], parents.get("count").value.decode(), flush=True)
else:
    try:
        pay()
    except Rejected as error:
        print("refused" if "spawn" in str(error) else error, flush=True)
os._exit(0)
"""
UNANSWERED_REFRESH = """
_forks.PATIENCE = 4
stopped = {int(pid) for pid in sys.argv[3:]}
other = Client(sys.argv[1], timeout=600)
for pid in stopped:
    os.kill(pid, signal.SIGSTOP)
# A node may answer once more before it stops.
while True:
    uses = set(_forks.forks._uses)
    other._cluster.follow()
    time.sleep(0.3)
    if uses & set(_forks.forks._uses):
        break
os.register_at_fork(after_in_parent=lambda: [os.kill(pid, signal.SIGCONT) for pid in stopped])
"""
WORKS, IS_REFUSED = "COMMITTED COMMITTED 0 2", "COMMITTED refused 0 1"


@pytest.mark.parametrize(
    ("version", "before", "story"),
    [
        ("", f"_forks.PATIENCE = {PATIENCE}", WORKS),
        ("1.78.2", "", IS_REFUSED),
        ("", "os.environ['GRPC_ENABLE_FORK_SUPPORT'] = '0'", IS_REFUSED),
        ("", f"_forks.PATIENCE = {PATIENCE}; held = leave_open(lambda: Client(nowhere))", WORKS),
        ("", "_forks.PATIENCE = 0; held = leave_open(lambda: Client(nowhere))", IS_REFUSED),
        ("", UNANSWERED_REFRESH, WORKS),
        ("", "held = leave_open(lambda: list(Feed(nowhere)))", IS_REFUSED),
    ],
    ids=[
        "idle",
        "an old grpcio",
        "no fork support",
        "a call that ends in time",
        "a call that does not",
        "a refresh in the background",
        "a feed",
    ],
)
def test_a_client_that_is_made_after_a_fork(three: Cluster, version: str, before: str, story: str) -> None:
    program, pids = OPENING + before + FORK, [str(node["pid"]) for node in three.nodes.values()]
    assert run(sys.executable, "-c", program, three.addresses, version, *pids).split() == story.split()
