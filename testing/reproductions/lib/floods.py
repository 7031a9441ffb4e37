"""Floods of legal requests, whose shapes are in flood.go, against nodes that are told of a limit on their memory."""

import os
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path

from scene import go_program
from small_disks import Cluster, announce_memory, end, wait_for
from tessera import Client, Transaction

MEBIBYTES = int(os.environ.get("MEMORY", 1024))


def put_large_values(cluster: Cluster) -> None:
    with Client(cluster.addresses) as client:
        for number in range(64):
            key, value = f"{'bcde'[number % 4]}/big/{number}", os.urandom((1 << 20) - 1000)
            client.transact(Transaction().put(key, value), timeout=30)


def judge(floods: Sequence[str], prepare: Callable[[Cluster], object], flags: Sequence[str] = ()) -> None:
    """Sends each flood to a new cluster. The bug shows if a node ends, or takes more than the limit."""
    program = go_program("flood", Path(__file__).with_name("flood.go").read_text())
    announce_memory(MEBIBYTES)
    peak = max(_peak(program, flood, prepare, flags) for flood in floods)
    end(0, f"no node took over {peak} of {MEBIBYTES} MiB")


def _peak(program: Path, flood: str, prepare: Callable[[Cluster], object], flags: Sequence[str]) -> int:
    with Cluster(flags=flags, disk_size="30g") as cluster:
        cluster.found("--ranges", "1", *(word for key in "bcde" for word in ("--split-at", key)))
        if f"tessera_memory_limit_bytes {MEBIBYTES << 20}" not in cluster.nodes[0].http("/metrics"):
            end(2, "the nodes do not see the limit")
        prepare(cluster)
        nodes = [node for node in cluster.nodes if node.process.poll() is None]
        command = [program, "-addr", ",".join(node.address for node in nodes), "-shape", *flood.split()]
        sender = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        wait_for(lambda: sender.poll() is not None or any(it.mebibytes() > MEBIBYTES for it in nodes), 400)
        sender.kill()
        answers, peaks = sender.communicate()[0].strip(), [node.mebibytes() for node in nodes]
        print(f"{flood}: {peaks} MiB, {answers}", flush=True)
        if max(peaks) > MEBIBYTES or any(node.process.poll() is not None for node in nodes):
            end(1, f"BUG: `{flood}` took {peaks} MiB, with the exits {[it.process.poll() for it in nodes]}")
        if "streams:" not in answers:
            end(2, "the flood reached no node")
        return max(peaks)
