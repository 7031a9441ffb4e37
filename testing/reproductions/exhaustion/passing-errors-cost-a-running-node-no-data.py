#!/usr/bin/env python3
"""One node of three serves writes under a backup, and purges, while its calls on files fail in turn. Each of its lives has the
failures in another part of its folder, or at another call, and begins them only once the node is ready.

What must happen: a lack of room ends no node (promise 9), and a lack of open files ends it at worst with code 71, which names the
limit. Neither makes it give up rows, its disk or unshipped writes, and it returns with every row right.

KIND is `room` for ENOSPC, or `files` for EMFILE. Every STEP-th of the first CALLS calls in each part is the first to fail.
"""

import os
import re
from pathlib import Path

from small_disks import Cluster, end, failing_disk, wait_for
from tessera import Client, Transaction

KIND, CALLS, STEP = (
    os.environ.get("KIND", "room"),
    int(os.environ.get("CALLS", 9)),
    int(os.environ.get("STEP", 3)),
)
PARTS = ["*/changelog*", "*/drained/*", "*/rows-v2*", "*"]
CODES = {"room": [None], "files": [None, 71]}[KIND]
HARM = "lost rows|cannot be trusted|panicked|damaged file|lost writes|begins anew"


def work(cluster: Cluster, client: Client, rows: dict[str, bytes]) -> None:
    for number in range(30):
        key, value = f"row/{number}".ljust(number * 2, "-"), os.urandom(60_000)
        client.transact(Transaction().put(key, value), timeout=60)
        rows[key] = value
    cluster.run("purge", "--prefix", "row/", timeout=10)


with Cluster(3) as cluster:
    node, archive, trigger = (
        cluster.nodes[0],
        f"file://{cluster.folder}/archive",
        Path(cluster.folder, "fail"),
    )
    for each in cluster.nodes:
        each.flags = ["--small", "--write-buffer", "1MiB", "--archives", archive]
    cluster.found("--ranges", "1")
    if cluster.run("backup", "start", "--to", archive).returncode:
        end(2, "the backup does not start")
    client, rows, failures = Client(cluster.addresses[1:]), {}, 0
    for part, first in ((part, first) for part in PARTS for first in range(1, CALLS + 1, STEP)):
        node.stop()
        os.truncate(node.log_file, 0)
        node.wrapper = failing_disk(
            node, kind=KIND, match=part, at=first, count=2, every=23, **{"while": trigger}
        )
        node.start()
        if not wait_for(node.is_ready, 60):
            end(1, f"BUG: the node does not return: {node.log()[-500:]}")
        trigger.touch()
        work(cluster, client, rows)
        trigger.unlink()
        if not wait_for(lambda: node.is_ready() or node.process.poll() is not None, 60):
            end(1, f"BUG: after call {first} in {part}, the node stays unready: {node.log()[-500:]}")
        code, log = node.process.poll(), node.log()
        failures += log.count("FAILING")
        print(f"call {first} in {part}: {log.count('FAILING')} failures, exit {code}")
        if code not in CODES or re.search(HARM, log):
            print(
                *(line for line in log.splitlines() if re.search("FAILING|ERROR|WARN|error", line)), sep="\n"
            )
            end(1, f"BUG: after call {first} in {part}, the node ends with {code} or has given up data")
    node.stop()
    node.wrapper = []
    node.start()
    for command in (["check"], ["backup", "now"]):
        if not wait_for(lambda command=command: cluster.run(*command).returncode == 0, 60):
            end(1, f"BUG: {command} fails: {cluster.run(*command).stderr}")
    verified = cluster.run("backup", "verify", "--from", archive, timeout=120)
    if verified.returncode or re.search(HARM, node.log()):
        end(1, f"BUG: data was given up: {verified.stdout}")
    if any(Client([node.address]).get(key).value != value for key, value in rows.items()):
        end(1, "BUG: a row is wrong")
    end(0, f"{failures} calls failed, and nothing was lost") if failures else end(2, "no call failed")
