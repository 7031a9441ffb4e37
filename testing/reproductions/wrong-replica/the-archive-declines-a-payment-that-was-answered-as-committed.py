#!/usr/bin/env python3
"""The archive must not take a wrong replica's verdict on a payment that was answered as committed (promises 12 and 13).

n3 has too low a balance, so it declines a payment that n1 and n2 commit, and logs that. It is killed half a second
later. While it is down, n1 and then n2 are killed and started. The archive is away from the payment on, and n3 is the
first to reach it again.

With CONTROL=1 no row is wrong.
"""

import json
import subprocess
import time

from faulty_cluster import FaultyCluster
from small_cluster import CONTROL, payment, play

PAYER, PAYEE = "acct/alice", "acct/bob"


class Hiding(FaultyCluster):
    """Each node has mounts of its own, so that the archive can be hidden from it."""

    hidden: frozenset[str] = frozenset()

    def wrapper(self, node: str) -> list[str]:
        hide = f"mount -t tmpfs -o ro none {self.folder}/archive && " * (node in self.hidden)
        return ["unshare", "--mount", "sh", "-c", hide + 'exec "$@"', "sh", *super().wrapper(node)]

    def hide_archive_from(self, *nodes: str) -> None:
        for node in self.hidden ^ set(nodes):
            if self.processes[node].poll() is None:
                how = ["mount", "-t", "tmpfs", "-o", "ro", "none"] if node in nodes else ["umount", "--lazy"]
                subprocess.run(
                    ["nsenter", "-m", "-t", str(self.processes[node].pid), *how, self.folder / "archive"],
                    check=True,
                )
        self.hidden = frozenset(nodes)


def story() -> tuple[bool, str]:
    cluster = Hiding(3)
    cluster.found({"": None})
    cluster.open_accounts("n1", {PAYER: 500}, {PAYEE: 0})
    since = cluster.must("backup", "start", "--to", cluster.archive, "--tick", "2s", timeout=150)["at"]
    time.sleep(4)
    if not CONTROL:
        cluster.falsify("n3", PAYER, "100")
    time.sleep(3)
    cluster.hide_archive_from("n1", "n2", "n3")
    time.sleep((0.6 - time.time()) % 2)
    request, id = payment(PAYER, PAYEE, 300, quiet=False)
    cluster.commit("n1", request)
    time.sleep(0.6)
    cluster.kill("n3")
    time.sleep(8)
    for node in "n1", "n2":
        cluster.kill(node)
        cluster.start(node, wait=False)
        cluster.await_ready("n1", "n2")
    cluster.hide_archive_from("n1", "n2")
    cluster.start("n3")
    cluster.reachable = ["n3"]
    now = cluster.run("backup", "now", "--json", timeout=80)
    cluster.reachable = None
    cluster.hide_archive_from()
    # The log of n3 may rightly count for nothing. The others then have the times.
    at = (cluster.must("backup", "now", timeout=90) if now.returncode else json.loads(now.stdout))["at"]
    time.sleep(6)
    verified = cluster.try_to("backup", "verify", "--from", cluster.archive).returncode
    feed = cluster.run("feed", "--from", cluster.archive, "--since", since, "--until", at, timeout=30).stdout
    fed = [
        it["verdict"]
        for it in map(json.loads, feed.splitlines())
        if it.get("id", {}).get("uuid") == str(id.uuid)
    ]
    rows = cluster.export("--at", at) or {}
    balances = [rows.get(PAYER), rows.get(PAYEE)]
    is_right = balances == [b"200", b"300"] and fed == ["committed"] and not verified
    return (
        is_right,
        f"the feed calls the payment {fed}, the export has {balances}, and verify ends with {verified}",
    )


play(story)
