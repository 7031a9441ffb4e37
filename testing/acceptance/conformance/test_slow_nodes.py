"""A node that is short of processor time has itself flagged, and each client then asks the others."""

import json
import os
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack
from threading import Event, Thread

import pytest
from relay import Relay
from test_regions import PAYERS, Payments, coordinators

from cluster import Cluster, eventually, started
from drivers import NAMES


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with started("--nodes 3 --ranges 10") as cluster:
        cluster.tessera("settings --autopilot paused")
        for payer in PAYERS:
            cluster.tessera(f"put {payer} 1000000")
        yield cluster


def starve(pid: int, over: Event) -> None:
    """Its stops are too short for a client to find it silent."""
    while not over.wait(0.003):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.03)
        os.kill(pid, signal.SIGCONT)


def flagged(cluster: Cluster) -> list[str]:
    nodes = json.loads(cluster.tessera("status --json"))["nodes"]
    return [node["name"] for node in nodes if node.get("flag") == "slow"]


def test_every_client_leaves_a_slow_node_and_returns_once_it_has_recovered(
    cluster: Cluster, stack: ExitStack
) -> None:
    def all_settle_on(expected: list[str]) -> None:
        for payments in clients:
            payments.settle_on(expected)

    clients = [Payments(name, Relay(cluster, stack), stack) for name in NAMES]
    eventually(lambda: not flagged(cluster))
    usual, over = coordinators(cluster, ""), Event()
    all_settle_on(usual)
    starver = Thread(target=starve, args=(cluster.nodes[usual[0]]["pid"], over))
    starver.start()
    try:
        eventually(lambda: all(it.coordinators() for it in clients) and flagged(cluster) == [usual[0]])
        spared = coordinators(cluster, "")
        assert usual[0] not in spared
        all_settle_on(spared)
    finally:
        over.set()
        starver.join()
    eventually(lambda: not flagged(cluster))
    all_settle_on(usual)
