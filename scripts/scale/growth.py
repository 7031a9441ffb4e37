"""What a node pays when idle, for a transfer and for an epoch, and whether that grows."""

import os
import random
import signal
import subprocess
import time

from cluster import Cluster, connections, memory_mib, scrape, summary, total

TRAFFIC = {"messages": "tessera_envelopes_sent_total", "bytes": "tessera_peer_bytes_sent_total"}
COMMITTED = 'tessera_answers_total{kind="committed"}'
# The client's patience is stretched as the nodes' is.
ACCOUNTS = "--accounts 100000 --skew uniform --slow 0.36"
# Connections close after 30 s without use, so those made at founding are gone by then.
SETTLE_SECONDS = 35
FROZEN_NODES, FROZEN_EPOCHS = 50, 300


def size(options):
    with Cluster(options, options.nodes, options.ranges, "--autopilot") as cluster:
        yield "cluster", {"nodes": options.nodes, "ranges": options.ranges, "ready_s": cluster.ready_seconds}
        time.sleep(SETTLE_SECONDS)
        rest = idle(cluster)
        yield "idle", rest
        yield "per_epoch", per_epoch(cluster, rest)
        yield "spread_s", [spread(cluster) for _ in range(10)]
        yield "per_transfer", per_transfer(cluster, rest)
        if options.stress_rate:
            cluster.run("settings --balance paused")
            yield "thaw", thaw(cluster, rest)
            for rate in options.stress_rate:
                flags = f"{ACCOUNTS} --rate {rate} --seconds 20 --moves-per-second 5"
                yield f"moving_at_{rate}", cluster.bench(flags)()


def idle(cluster):
    before = scrape(cluster.nodes)
    cpu, began = cluster.cpu_seconds(), time.monotonic()
    time.sleep(10)
    cores = (cluster.cpu_seconds() - cpu) / (time.monotonic() - began)
    after = scrape(cluster.nodes)
    rates = lambda name: [(b[name] - a[name]) / (b["at"] - a["at"]) for a, b in zip(before, after)]
    figures = {kind: summary(rates(name)) for kind, name in TRAFFIC.items()}
    return {**figures, **holdings(cluster), "cores": round(cores, 2), "epoch": after[0]["tessera_epoch"]}


def holdings(cluster):
    return {
        "connections": summary(connections(cluster.nodes)),
        "memory_mib": summary([memory_mib(node) for node in cluster.nodes]),
        "heap_mib": summary([memory_mib(node, "Anonymous") for node in cluster.nodes]),
    }


def beyond_idle(before, after, rest, divisor):
    """What each node sent between two scrapes, less what an idle node would have."""
    extra = lambda kind, a, b: b[TRAFFIC[kind]] - a[TRAFFIC[kind]] - rest[kind]["mean"] * (b["at"] - a["at"])
    return {kind: summary([extra(kind, a, b) / divisor for a, b in zip(before, after)]) for kind in TRAFFIC}


def next_epoch(cluster):
    line = f"settings --copy-rate {random.randrange(200 << 20, 300 << 20)}"
    try:
        return cluster.run(line)["epoch"]
    except subprocess.CalledProcessError:
        return cluster.run(line)["epoch"]


def per_epoch(cluster, rest):
    before, cpu = scrape(cluster.nodes), cluster.cpu_seconds()
    for _ in range(30):
        next_epoch(cluster)
        time.sleep(0.25)
    time.sleep(1)
    cpu, after = cluster.cpu_seconds() - cpu, scrape(cluster.nodes)
    count = after[0]["tessera_epoch"] - before[0]["tessera_epoch"]
    cpu -= rest["cores"] * (after[0]["at"] - before[0]["at"])
    cpu_us = round(cpu / count / len(cluster.nodes) * 1e6)
    return {**beyond_idle(before, after, rest, count), "cpu_us": cpu_us, **holdings(cluster)}


def arrivals(nodes, epoch, began):
    """When each node was first seen with the epoch. Asking takes time, so these are upper bounds."""
    seen = []
    while nodes:
        answers = list(zip(nodes, scrape(nodes)))
        seen += [metrics["at"] - began for _, metrics in answers if metrics["tessera_epoch"] >= epoch]
        nodes = [node for node, metrics in answers if metrics["tessera_epoch"] < epoch]
    return sorted(seen)


def spread(cluster):
    """From the start of the command that makes an epoch until 100 nodes, drawn at random, all have it."""
    sample, began = random.sample(cluster.nodes, min(100, len(cluster.nodes))), time.monotonic()
    return round(arrivals(sample, next_epoch(cluster), began)[-1], 2)


def per_transfer(cluster, rest):
    """At one transfer in five seconds for each node, so that every size shares letters alike."""
    nodes = len(cluster.nodes)
    cluster.bench(f"{ACCOUNTS} --rate 1 --seconds 1")()
    time.sleep(3)
    result = cluster.bench(f"{ACCOUNTS} --rate {nodes / 5} --seconds 25")
    opened = cluster.committed(cluster.nodes[:20])
    while cluster.committed(cluster.nodes[:20]) < opened + 3:
        time.sleep(0.5)
    before = scrape(cluster.nodes)
    time.sleep(15)
    after = scrape(cluster.nodes)
    transfers = total(after, COMMITTED) - total(before, COMMITTED)
    return {**beyond_idle(before, after, rest, transfers / nodes), **holdings(cluster), "bench": result()}


def thaw(cluster, rest):
    planners = cluster.run("status")["ranges"][-1]["replicas"]
    frozen = random.sample([node for node in cluster.nodes[1:] if node["name"] not in planners], FROZEN_NODES)
    others = [node for node in cluster.nodes if node not in frozen]
    first = scrape(frozen)
    for node in frozen:
        os.kill(node["pid"], signal.SIGSTOP)
    epoch = goal = next_epoch(cluster)
    while epoch < goal + FROZEN_EPOCHS:
        epoch = next_epoch(cluster)
    time.sleep(2)
    before, cpu, began = scrape(others), cluster.cpu_seconds(), time.monotonic()
    for node in frozen:
        os.kill(node["pid"], signal.SIGCONT)
    caught_up = arrivals(frozen, epoch, began)[-1]
    time.sleep(max(0, began + 10 - time.monotonic()))
    cpu, after, last = cluster.cpu_seconds() - cpu, scrape(others), scrape(frozen)
    leaps = 'tessera_events_total{event="map_leapt"}'
    return {
        "caught_up_s": round(caught_up, 2),
        "cpu_s_in_10_s": round(cpu, 1),
        "whole_maps_adopted": total(last, leaps) - total(first, leaps),
        "epochs_after": after[0]["tessera_epoch"] - before[0]["tessera_epoch"],
        "sent_by_each_other_node": beyond_idle(before, after, rest, 1),
    }


def epochs(options):
    with Cluster(options, 10, 300) as cluster:
        cluster.bench("--accounts 1000 --skew uniform --rate 5 --seconds 3600 --moves-per-second 30")
        timeline = []
        while not timeline or timeline[-1]["epoch"] < 10_000:
            heaps = [memory_mib(node, "Anonymous") for node in cluster.nodes]
            timeline.append({"epoch": scrape(cluster.nodes[:1])[0]["tessera_epoch"], **summary(heaps)})
            time.sleep(3)
        yield "timeline", timeline
