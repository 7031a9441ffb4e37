"""The rows of docs/benchmarks.md. Each takes a rate, or None for its own, and returns its figures."""

import math
import os
import shutil
import tempfile
import time
from argparse import Namespace
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from functools import partial
from itertools import pairwise

from . import Failure, disks, others, scenarios, wait_until
from .autopilot import merging, repair
from .cluster import USUAL_NODES, Clusters, Node
from .load import Load
from .moves import figures_with_moves
from .snapshots import trial_balance

ROWS = {}
SMALL = {"ranges": 8, "accounts": 100_000}
EVEN = {"skew": "uniform", "cross_range": 0}
COPY_RATE = 5000
# More nodes gain nothing, and more clients are refused. See journal/decisions/cheaper-riders.md.
CORES_PER_BUSY_RANGE, CLIENTS_PER_BUSY_NODE = 5, 455
# Too short for a checkpoint.
SHORT_LIFE_SECONDS = 1.5
# Transfers that are due this near to a failure or a return count toward it.
FAILURE_SECONDS = 0.5
# Added to each write and sync.
SLOW_DISK_MS = 40
FILL_ROW_BYTES, FILL_MB_PER_SECOND = 20_000, 60
# A little more than a transfer and an account leave on three replicas, and how much of the free disk they may fill.
KEPT_TRANSFER_BYTES, KEPT_ACCOUNT_BYTES, DISK_SHARE = 1500, 100, 0.7
# With compaction, a node needs so many times what it keeps. It refuses growth at about 70% of its quota, which is therefore larger.
ROOM_RATIO, QUOTA_RATIO, QUOTA_BYTES_MIN = 2, 3, 1 << 30


def row(function):
    ROWS[function.__name__.replace("_", "-")] = function
    return function


def family(function, variants):
    for name, (summary, arguments) in variants.items():
        ROWS[name] = partial(function, **arguments)
        ROWS[name].__doc__ = summary


def steady(clusters, options, rate, share=1, details=(), moves=False, **flags):
    cluster, flags["rate"] = clusters.get(), rate or round(options.peak * share)
    return figures_with_moves(cluster, **flags) if moves else Load(cluster, **flags).figures(*details)


HOT = {"share": 1 / 3, "details": ["hot_per_s"]}
family(steady, {
    "peak": ("Zipf, a fifth across ranges, while ranges move", {"moves": True}),
    "across": ("the same, all across ranges, at 2/3 of peak", {"share": 2 / 3, "moves": True, "cross_range": 1}),
    "at-rest": ("Zipf, a fifth across ranges, no moves", {}),
    "merchant": ("one account takes half of the credits, at 1/3 of peak", {"skew": "merchant", **HOT}),
    "payer": ("one account pays half of the debits, at 1/3 of peak", {"skew": "payer", **HOT}),
    "hottest": ("the hottest range moves every 5 s, at peak", {"moves_per_second": 0.2, "move_hottest": True}),
    "long-keys": ("at-rest, with accounts whose keys are like acct/<uuid>", {"long_keys": True}),
    "statements": ("1,000 statement scans a second beside the peak", {"statements_per_second": 1000}),
    "scanners": ("100 readers page through the accounts, beside 1/3 of peak", {"share": 1 / 3, "scanners": 100}),
    "reads": ("single-key reads, at 10/3 of peak", {"share": 10 / 3, "kind": "read"}),
})  # fmt: skip


@row
def closed_loop(clusters: Clusters, _options: Namespace, clients: int | None) -> dict[str, object]:
    """peak's mix from 4,096 clients that each send as soon as they are answered; @N is their number"""
    return figures_with_moves(clusters.get(), clients=clients or 4096)


@row
def closed_at_rest(clusters: Clusters, _options: Namespace, clients: int | None) -> dict[str, object]:
    """closed-loop with no moves"""
    return Load(clusters.get(), clients=clients or 4096).figures()


@row
def few_ranges(clusters: Clusters, options: Namespace, clients: int | None) -> dict[str, object]:
    """a closed loop on one range for every three nodes, with no transfer across ranges; @N clients"""
    nodes = options.nodes or 3 * max(1, len(os.sched_getaffinity(0)) // CORES_PER_BUSY_RANGE)
    cluster, clients = clusters.get(nodes=nodes, ranges=nodes // 3), clients or nodes * CLIENTS_PER_BUSY_NODE
    holders = {name for entry in cluster.ranges() for name in entry["replicas"]}
    return Load(cluster, clients=clients, cross_range=0).figures() | {"nodes_used": len(holders)}


@row
def long_run(clusters: Clusters, options: Namespace, rate: int | None) -> dict[str, object]:
    """statements for ten times --seconds, with ledger rows kept for twice that and a retention of three times"""
    seconds, keep_for, retention = (times * options.seconds for times in (10, 2, 3))
    room = DISK_SHARE * shutil.disk_usage(tempfile.gettempdir()).free - KEPT_ACCOUNT_BYTES * options.accounts
    kept_per_rate = KEPT_TRANSFER_BYTES * (keep_for + retention)
    rate = rate or min(options.peak, int(room / (ROOM_RATIO * kept_per_rate)))
    if rate < 100:
        raise Failure("the disk is too full; set TMPDIR to a folder with more room")
    # The quota makes the buffers small, so that compaction is in balance within the run.
    all_bytes = QUOTA_RATIO * rate * kept_per_rate + KEPT_ACCOUNT_BYTES * options.accounts
    quota = max(QUOTA_BYTES_MIN, all_bytes // (options.nodes or USUAL_NODES))
    cluster = clusters.get(arguments=(f"--retention={retention}s", "--", f"--disk-quota={quota}"))
    statements = min(1000, rate // 10)
    load = Load(cluster, rate=rate, seconds=seconds, statements_per_second=statements, keep_for=f"{keep_for}s")
    began, written_before = load.elapsed(), sum(map(Node.written_bytes, cluster.nodes), Counter())
    resident, stored = [], []
    for tenth in range(1, 11):
        load.sleep_until(seconds * tenth / 10)
        resident.append(max(map(Node.resident_mib, cluster.nodes)))
        stored.append(sum(node.disk_mib("") for node in cluster.nodes))
    written = sum(map(Node.written_bytes, cluster.nodes), Counter()) - written_before
    figures = load.figures() | {"run_s": seconds, "mib_by_tenth": resident, "disk_mib_by_tenth": stored}
    commits = load.between(began, seconds)[0] * (seconds - began)
    clusters.stop()
    each = {part: round(count / max(1, commits)) for part, count in written.items()}
    return figures | {"written_bytes_each": each.pop("all", 0), "disk_bytes_each_by_work": each}


def failure(clusters, options, rate, fault, needs_shim=False, whole_zone=False):
    """A node fails after a tenth of the run and is back at half, so the figures include its catching up."""
    cluster = clusters.get()
    last = cluster.nodes[-1]
    failing = [node for node in cluster.nodes if node.zone == last.zone] if whole_zone else [last]
    if needs_shim:
        last.restart_with_shim()
    load = Load(cluster, rate=rate or options.peak // 2)
    fails, returns = options.seconds / 10, options.seconds / 2
    load.sleep_until(fails)
    with ExitStack() as faults:
        for node in failing:
            faults.enter_context(fault(node))
        load.mark(fault.__name__.replace("_", " "))
        load.sleep_until(returns)
    load.mark("back")
    with ThreadPoolExecutor(len(failing)) as pool:
        current = list(pool.map(lambda node: node.await_recovery(load.remaining())["current_s"], failing))
    figures = load.figures()
    bounds = [fails - FAILURE_SECONDS, fails + FAILURE_SECONDS, returns - FAILURE_SECONDS, math.inf]
    worst = [load.between(*part)[1] for part in pairwise(bounds)]
    return figures | {"worst_p99_failure_absence_return": worst, "current_s": None if None in current else max(current)}


family(failure, {
    "kill": ("a node is killed and restarted, at half of peak", {"fault": Node.killed}),
    "freeze": ("a node is frozen and woken, at half of peak", {"fault": Node.frozen}),
    "cut-off": ("a node is cut off from its peers, at half of peak", {"fault": Node.cut_off, "needs_shim": True}),
    "stalled-disk": ("a node's disk stalls, at half of peak", {"fault": Node.disk_stalled, "needs_shim": True}),
    "zone-loss": ("a zone's nodes are killed and restarted, at half of peak", {"fault": Node.killed, "whole_zone": True}),
})  # fmt: skip


@row
def restart(clusters, options, rate):
    """a node is killed at peak and started again at once"""
    cluster = clusters.get()
    node, load = cluster.nodes[-1], Load(cluster, rate=rate or options.peak)
    load.sleep_until(options.seconds / 2)
    with node.killed():
        load.mark("killed")
    recovery = node.await_recovery(load.remaining())
    return load.figures() | recovery


@row
def crash_loop(clusters, options, rate):
    """one node of three is killed 1.5 s after each replay of its journal, at 10,000 a second"""
    clusters.stop()
    cluster = clusters.get(nodes=3, **SMALL)
    node, load = cluster.nodes[-1], Load(cluster, rate=rate or 10_000)
    while load.remaining() > SHORT_LIFE_SECONDS:
        time.sleep(SHORT_LIFE_SECONDS)
        replays = len(node.replay_seconds())
        node.kill()
        node.start()
        wait_until(lambda: len(node.replay_seconds()) > replays, 120, "the journal was replayed")
    recovery = node.await_recovery(60)
    figures = load.figures() | recovery | {"replays_s": node.replay_seconds()}
    clusters.stop()
    return figures


@row
def drain(clusters, options, rate):
    """a whole node is drained at peak"""
    cluster = clusters.get()
    load = Load(cluster, rate=rate or options.peak)
    load.sleep_until(options.seconds / 10)
    load.mark("drain")
    cluster.ask("node", "drain", cluster.nodes[-1].name)
    load.mark("drained")
    figures = load.figures() | {"drain_s": round(load.marks[1][0] - load.marks[0][0], 1)}
    clusters.stop()
    return figures


row(repair)
row(merging)
row(trial_balance)


@row
def overload(clusters, options, rate):
    """half of peak, with twice the peak offered for the middle third"""
    load = Load(clusters.get(), rate=rate or options.peak // 2, surge=4)
    figures, third = load.figures("mib"), options.seconds / 3
    parts = [(0, third), (third, 2 * third), (2 * third + 5, math.inf)]
    rates, worst = zip(*(load.between(*part) for part in parts))
    return figures | {"per_s_before_in_after": rates, "worst_p99_before_in_after": worst}


def move_away(cluster, entry):
    """Moves one replica of a range, and returns the node that took it."""
    newcomer = next(node for node in cluster.nodes if node.name not in entry["replicas"])
    cluster.ask("range", "move", entry["id"], "--from", entry["replicas"][0], "--to", newcomer.name)
    return newcomer


@row
def timeline(clusters, options, rate):
    """waits over time through a move, a kill and a return, at half of peak (see --draw)"""
    cluster = clusters.get()
    node, load = cluster.nodes[-1], Load(cluster, rate=rate or options.peak // 2)
    load.sleep_until(options.seconds / 6)
    load.mark("a range moves")
    move_away(cluster, cluster.ranges()[0])
    load.mark("moved")
    load.sleep_until(options.seconds * 2 / 5)
    with node.killed():
        load.mark("a node is killed")
        load.sleep_until(options.seconds * 2 / 3)
    load.mark("it is started")
    return load.figures()


@row
def long_outage(clusters, options, rate):
    """a node is down for --outage, then catches up within --seconds, at 20,000 a second"""
    cluster = clusters.get()
    *rest, node = cluster.nodes
    load = Load(cluster, rate=rate or 20_000, seconds=5 + options.outage + options.seconds)
    gauges = {
        "resident_mib": Node.resident_mib,
        "journal_mib": lambda other: other.disk_mib("journal"),
        "backlog_mib": lambda other: other.disk_mib("store/backlog"),
    }
    levels = {name: [] for name in gauges}
    load.sleep_until(5)
    with node.killed():
        load.mark("killed")
        for tenth in range(1, 11):
            load.sleep_until(5 + options.outage * tenth / 10)
            for name, gauge in gauges.items():
                levels[name].append(max(map(gauge, rest)))
    load.mark("back")
    recovery = node.await_recovery(load.remaining())
    figures, back = load.figures(), load.marks[-1][0]
    parts = {"per_s_worst_p99_down": load.between(4, back), "per_s_worst_p99_back": load.between(back, math.inf)}
    return figures | levels | recovery | parts


def fill(cluster, wanted_mb):
    """Adds ledger rows of random bytes, and returns how many megabytes they are. What a slow disk refuses is made up for."""
    transfer_mb, filled_mb = 2 * FILL_ROW_BYTES / 1e6, 0
    while filled_mb < 0.98 * wanted_mb:
        seconds = math.ceil((wanted_mb - filled_mb) / FILL_MB_PER_SECOND)
        rate = math.ceil((wanted_mb - filled_mb) / transfer_mb / seconds)
        figures = Load(cluster, rate=rate, seconds=seconds, warmup=0, row_bytes=FILL_ROW_BYTES, **EVEN).figures()
        if "failed" in figures or not figures["per_s"]:
            raise Failure(f"the range could not be filled: {figures | {'series': None}}")
        filled_mb += figures["per_s"] * seconds * transfer_mb
    return round(filled_mb)


def copy(clusters, options, rate, share=1, row_bytes=100, cap=None):
    """Fills one range, and moves it while it takes all the transfers."""
    clusters.stop()
    cluster = clusters.get(nodes=4, ranges=1, accounts=100_000)
    megabytes = fill(cluster, options.copy_mb * share)
    if cap:
        cluster.ask("settings", "--copy-rate", cap)
    load = Load(cluster, rate=rate or COPY_RATE, row_bytes=row_bytes, **EVEN)
    load.sleep_until(options.seconds / 6)
    before = most = [node.resident_mib() for node in cluster.nodes]
    load.mark("move")
    with ThreadPoolExecutor() as pool:
        move = pool.submit(move_away, cluster, cluster.ranges()[0])
        while not move.done():
            most = [max(mib, node.resident_mib()) for mib, node in zip(most, cluster.nodes)]
            time.sleep(0.05)
    load.mark("moved")
    began, ended = (second for second, _ in load.marks)
    figures = load.figures() | {"range_mb": megabytes, "newcomer_mib": move.result().disk_mib("store")}
    figures |= {"move_s": round(ended - began, 1), "mb_per_s": round(megabytes / (ended - began), 1)}
    figures |= {"per_s_in_move": load.between(began, ended)[0], "ended_under_load": ended < options.seconds}
    clusters.stop()
    return figures | {"mib_before": before, "mib_in_move": most}


family(copy, {
    "copy": ("a range of --copy-mb moves under 5,000 transfers a second", {}),
    "capped-copy": (
        "a hundredth of it moves at 5 MB/s while 10 MB/s are written to it",
        {"share": 0.01, "row_bytes": 1000, "cap": "5MB"},
    ),
})  # fmt: skip


def capped_drain(clusters, options, rate, zones, link_bytes=None):
    """Fills four nodes, caps their disks, measures them at rest, and drains one."""
    clusters.stop()
    cluster = clusters.get(nodes=4, zones=zones, ranges=12, accounts=100_000, disk_bytes=options.copy_mb * 4 << 20)
    cluster.ask("settings", "--balance", "paused")
    fill(cluster, options.copy_mb)
    cluster.cap_disks()
    with cluster.links_narrowed(link_bytes) if link_bytes else nullcontext():
        figures = rest_and_drain(cluster, options, rate)
    clusters.stop()
    return figures


def rest_and_drain(cluster, options, rate):
    demand = {"rate": rate or 1000, "statements_per_second": 100, "skew": "uniform"}
    resting = Load(cluster, seconds=options.seconds // 3, **demand).figures()
    for node in cluster.nodes:
        disks.forget_cached(node.data)
    leaver, load = cluster.nodes[-1], Load(cluster, **demand)
    load.sleep_until(0)
    before = [node.gauge("data_bytes") for node in cluster.nodes]
    load.mark("drain")
    cluster.ask("node", "drain", leaver.name)
    load.mark("drained")
    taken_mib = max(node.gauge("data_bytes") - bytes for node, bytes in zip(cluster.nodes, before)) / 2**20
    seconds = load.marks[1][0] - load.marks[0][0]
    figures = load.figures() | {"resting_p99": resting["p99"], "drain_s": round(seconds, 1)}
    figures |= {"most_taken_mib_per_s": round(taken_mib / seconds)}
    figures |= {"copies_abandoned": sum(node.events("copy_abandoned") for node in cluster.nodes)}
    for gauge in ("data_bytes", "compaction_debt_bytes", "disk_budget_bytes_per_second"):
        figures[gauge.replace("bytes", "mib")] = [round(node.gauge(gauge) / 2**20) for node in cluster.nodes]
    return figures


family(capped_drain, {
    "capped-drain": ("one of four nodes with --copy-mb is drained, on disks of 125 MiB/s (as root)", {"zones": 1}),
    "capped-handover": ("the same, but all its ranges go to the other node of its zone", {"zones": 3}),
    "narrow-drain": ("capped-drain, where a node's link takes only 100 MiB/s", {"zones": 1, "link_bytes": 100 << 20}),
})  # fmt: skip


@row
def slow_replica(clusters, options, rate):
    """one range takes 60 MB/s, and for three quarters of the run one replica's disk cannot"""
    clusters.stop()
    cluster = clusters.get(nodes=3, ranges=1, accounts=100_000)
    node, ends = cluster.nodes[-1], options.seconds * 3 / 4
    node.restart_with_shim()
    load = Load(cluster, rate=rate or 1500, row_bytes=FILL_ROW_BYTES, **EVEN)
    load.sleep_until(0)
    with node.disk_slowed(SLOW_DISK_MS):
        load.sleep_until(ends)
    recovery = node.await_recovery(load.remaining() + 60)
    events = {name: node.events(name) for name in ("block_replayed", "copy_installed", "copy_abandoned")}
    figures = load.figures() | {"per_s_while_slow": load.between(0, ends)[0], "current_s": recovery["current_s"]}
    clusters.stop()
    return figures | events


@row
def old_map(clusters, options, _):
    """moves started in 15 s, of 75 that are due, while one node of seven hears everything 300 ms late"""
    clusters.stop()
    started, ended = scenarios.play(options, "old-map", r"(\d+) started and (\d+) also ended")
    return {"moves_started": int(started), "moves_ended": int(ended)}


@row
def frozen_node(clusters, options, _):
    """how soon a node that was frozen for 1,000 epochs has the newest map"""
    clusters.stop()
    (waking,) = scenarios.play(options, "frozen-node", r"woken, it had epoch \d+ after (\d+) ms")
    return {"waking": int(waking)}


@row
def one_client(clusters, options, _):
    """one client on an idle cluster, and PostgreSQL's if --shared has peers/"""
    figures = Load(clusters.get(**SMALL), clients=1, threads=1, skew="uniform").figures()
    clusters.stop()
    if (options.shared / "peers").exists():
        figures["postgres"] = others.postgres_one_client(options)
    return figures


def twelve_cores(clusters, _, rate, skew):
    cluster = clusters.get(nodes=3, server_cores=(0, 12), load_cores=(12, 16), **SMALL)
    demand = {"rate": rate} if rate else {"clients": 512}
    return Load(cluster, skew=skew, cross_range=1, threads=4, **demand).figures()


family(twelve_cores, {
    f"small-{skew}": (f"three nodes on 12 cores, 100,000 accounts, all across ranges, {skew}", {"skew": skew})
    for skew in ("uniform", "zipf", "merchant")
})  # fmt: skip


@row
def agreement(clusters, options, rate):
    """`tessera bench` and `judge load` at 5,000 a second, each on a cluster of its own"""
    if not (options.shared / "judge").exists():
        return {"skipped": f"{options.shared / 'judge'} is not there"}
    rate = rate or 5000
    clusters.stop()
    figures = Load(clusters.get(**SMALL), rate=rate).figures()
    clusters.stop()
    figures["judge"] = others.judge_load(clusters.get(**SMALL), rate)
    clusters.stop()
    return figures
