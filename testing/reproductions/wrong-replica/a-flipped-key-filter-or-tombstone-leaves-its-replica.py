#!/usr/bin/env python3
"""n1 has one wrong balance in each of five ranges, by the faults of the store's tests cached_blocks.rs and foreign_parts.rs:

key        a bit of the row's key has flipped, under a block checksum that holds
type       a flipped bit has made the row a deletion, likewise
filter     the filter of the row's table hides it
tombstone  the tombstone of the next range, which n1 has given up, comes to begin at the row, in the memory of the running node
foreign    the row's block is that of another history, in which the balance is larger, with all its checksums right

WAY says by which way the rows then try to leave. With `answer`, which is the default, clients ask n1 for them. With `copy`,
each range moves from n1 to n4. With `base`, a backup begins. With `log`, one is running, and each account gets a quiet add.

What must happen: no wrong row reaches an answer, a copy or the archive, and every replica ends with the right ones.

HOW names some of the faults, with commas between them. HOW=block hides the row's block, as in block_offsets.rs, which may also
crash n1. FIRST=1, 2 or 3 begins with another kind of request. CONTROL=1 spoils nothing.
"""

import base64
import json
import os
import subprocess
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, pb, play, puts, until
from wrong_tables import spoil

RIGHT, WRONG, AMOUNT, SHOP = 1_000_000, 9_000_000, 5_000_000, "z/shop"
WAY = os.environ.get("WAY", "answer")
# The flipped key goes last, since it fails its row's checksum, and the repair of the store may undo other faults.
FAULTS = os.environ.get("HOW", "tombstone,filter,foreign,type,key").split(",")
ACCOUNTS = {how: f"{how}/alice" for how in FAULTS}
# One bit above that account.
GIVEN_UP = "tombstone/alicg"


def flip_tombstone(pid: int) -> bool:
    # In a memtable, a key has its length before it, and its type and sequence number after it.
    entry, found = bytes([len(GIVEN_UP) + 8]) + GIVEN_UP.encode() + b"\x0f", False
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in [line for line in maps if " rw-p " in line]:
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            for piece in range(start, end, 1 << 20):
                at = os.pread(memory.fileno(), min(end - piece, (1 << 20) + len(entry)), piece).find(entry)
                if at >= 0:
                    found = os.pwrite(memory.fileno(), b"e", piece + at + len(GIVEN_UP)) == 1
    return found


def stage(cluster: Cluster) -> dict[str, int]:
    """Returns the range of each account."""
    starts = sorted(["", GIVEN_UP, "z", *ACCOUNTS])
    cluster.found(dict.fromkeys(starts, "n1 n2 n3"), system="n2 n3 n4")
    ids = dict(zip(starts, (it["id"] for it in cluster.must("status")["ranges"]), strict=False))
    # The filter gets a table of its own, so that it hides no other account.
    for hows in ({"filter"} & set(FAULTS), set(FAULTS) - {"filter"}):
        cluster.commit("n1", puts({SHOP: 0} | {ACCOUNTS[how]: RIGHT for how in hows}))
        time.sleep(FORGETTING)
        cluster.stop("n1")
        cluster.start("n1")
    if WAY == "log":
        cluster.must("backup", "start", "--to", cluster.archive)
    if not CONTROL:
        cluster.stop("n1")
        for how in set(FAULTS) - {"tombstone"}:
            change = ("value", str(WRONG).encode()) if how == "foreign" else (how,)
            need(
                spoil(cluster.folder / "n1", ACCOUNTS[how].encode(), *change),
                f"no table has the row for {how}",
            )
        cluster.start("n1")
        if "tombstone" in FAULTS:
            cluster.must("range", "move", ids[GIVEN_UP], "--from", "n1", "--to", "n4")
            need(
                until(10, lambda: flip_tombstone(cluster.processes["n1"].pid)),
                "n1 has no tombstone in memory",
            )
    return {key: ids[how] for how, key in ACCOUNTS.items()}


def wrong_answers(cluster: Cluster, node: str, key: str) -> list[str]:
    def balance(operation: dict) -> list[bytes]:
        request = pb.TransactRequest(operations=[operation])
        answer = until(30, lambda: type(it := cluster.transact(node, request)) is not str and it)
        return [entry.value for entry in need(answer, f"{key} cannot be read").results[0].entries]

    opening = puts({key: 1})
    opening.guards.add(key=key.encode(), exists=False)
    asks = {
        "a get": lambda: balance({"get": {"key": key.encode()}}) == [str(RIGHT).encode()],
        "a scan": lambda: (
            balance({"scan": {"start": key[:-1].encode(), "end": key.encode() + b"0", "limit": 9}})
            == [str(RIGHT).encode()]
        ),
        "an opening": lambda: cluster.settle(node, opening) not in ("COMMITTED", None),
        "an overdraft": lambda: (
            cluster.settle(node, payment(key, SHOP, AMOUNT)[0]) not in ("COMMITTED", None)
        ),
    }
    # The first that meets the wrong row has it repaired.
    first = int(os.environ.get("FIRST", 0))
    return [f"{ask} of {key} by {node}" for ask in [*asks][first:] + [*asks][:first] if not asks[ask]()]


def wrong_in_archive(cluster: Cluster, *flags: str) -> list[str]:
    cluster.must("backup", "now", *flags, timeout=120)
    read = [
        subprocess.run(["tessera", *words, "--from", cluster.archive], capture_output=True, text=True)
        for words in (["export"], ["backup", "verify"])
    ]
    lines = (it for it in map(json.loads, read[0].stdout.splitlines()) if "key" in it)
    rows = {base64.b64decode(it["key"]).decode(): int(base64.b64decode(it["value"])) for it in lines}
    is_right = rows == {SHOP: 0} | dict.fromkeys(ACCOUNTS.values(), RIGHT) and read[1].returncode == 0
    return [] if is_right else [f"the archive has {rows}: {read[1].stdout}{read[1].stderr}"]


def was_noticed(cluster: Cluster) -> bool:
    events = {it: cluster.count("n1", it) for it in ("proof_failed", "outvoted", "lost_rows_replaced")}
    print("n1 has counted", events)
    return any(events.values())


def story() -> tuple[bool, str]:
    cluster, wrong = Cluster(4, zones="abcd"), []
    ranges = stage(cluster)
    if WAY == "copy":
        for key, id in ranges.items():
            cluster.must("range", "move", id, "--from", "n1", "--to", "n4", timeout=120)
            report = json.loads(cluster.run("check", "--range", id, "--json").stdout)
            wrong += [f"the copy of {key}: {it}" for it in report["flaws"]]
    elif WAY == "base":
        cluster.must("backup", "start", "--to", cluster.archive, timeout=120)
        for _ in range(3):
            wrong += wrong_in_archive(cluster, "--base")
    elif WAY == "log":
        for key in ranges:
            cluster.commit("n1", payment(SHOP, key, 0)[0])
        wrong += wrong_in_archive(cluster)
    for key in ranges:
        wrong += wrong_answers(cluster, "n4" if WAY == "copy" else "n1", key)
    if not until(60, lambda: cluster.run("check").returncode == 0, 1):
        wrong.append(cluster.run("check").stdout)
    need(CONTROL or wrong or was_noticed(cluster), "n1 has not noticed any wrong row")
    return not wrong, "; ".join(wrong) or "no wrong row has left n1"


play(story)
