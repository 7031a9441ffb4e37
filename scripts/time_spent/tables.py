"""Turns the recordings of a load into tables in Markdown."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import groupby, pairwise
from pathlib import Path
from statistics import mean

from recording import MACHINE, STATES, Counters, Sample, read

Recording = dict[float, Sample]
Rates = defaultdict[str, float]
LATENCY = "request_duration_seconds"


@dataclass(frozen=True)
class Node:
    rates: Rates
    machine: Rates


def matching(counters: Counters, start: str, label: str = "") -> float:
    return sum(value for name, value in counters.items() if name.startswith(start) and label in name)


def rates(recording: Recording, name: str, start: float, end: float) -> Rates:
    """How much each counter grew in a second. It is empty unless two samples lie in that time."""
    seen = [sample[name] for moment, sample in recording.items() if start <= moment <= end and name in sample]
    if len(seen) < 2:
        return defaultdict(float)
    first, last = seen[0], seen[-1]
    took = last["time"] - first["time"]
    return defaultdict(float, {key: (value - first.get(key, 0)) / took for key, value in last.items()})


def nodes_between(recordings: list[Recording], start: float, end: float) -> list[Node]:
    names = [(one, name) for one in recordings for name in sorted(set().union(*one.values()) - {MACHINE})]
    nodes = [Node(rates(one, name, start, end), rates(one, MACHINE, start, end)) for one, name in names]
    return [node for node in nodes if node.rates]


def total(parts: Iterable[Rates]) -> Rates:
    sums: Rates = defaultdict(float)
    for part in parts:
        for name, rate in part.items():
            sums[name] += rate
    return sums


def answers(counters: Counters) -> float:
    return matching(counters, f"{LATENCY}_count")


def busiest_stretch(recordings: list[Recording]) -> tuple[float, float]:
    """The longest time in which the nodes gave at least half as many answers as at their best, less its two ends."""
    steps = list(pairwise(sorted(set().union(*recordings))))
    load = {step: sum(answers(node.rates) for node in nodes_between(recordings, *step)) for step in steps}
    runs = groupby(steps, lambda step: load[step] >= max(load.values()) / 2)
    longest = max((list(run) for is_busy, run in runs if is_busy), key=len)
    return (longest[1][0], longest[-2][1]) if len(longest) > 2 else (longest[0][0], longest[-1][1])


def mean_ms(counters: Counters, family: str, label: str = "") -> float:
    count = matching(counters, f"{family}_count", label)
    return 1e3 * matching(counters, f"{family}_sum", label) / count if count else 0


def quantile_ms(counters: Counters, family: str, label: str, share: float) -> str:
    """The bound of the histogram's bucket in which it lies."""
    buckets: Rates = defaultdict(float)
    for name, rate in counters.items():
        if name.startswith(f"{family}_bucket") and label in name:
            buckets[name.rpartition('le="')[2].rstrip('"}')] += rate
    bounds = sorted(buckets, key=float)
    bound = next(bound for bound in bounds if buckets[bound] >= share * buckets["+Inf"])
    return f"> {1e3 * float(bounds[-2]):g}" if bound == "+Inf" else f"≤ {1e3 * float(bound):g}"


def print_table(head: list[str], rows: Iterable[Iterable[str | float]]) -> None:
    print("|", " | ".join(head), "|\n|---|" + "--:|" * (len(head) - 1))
    for row in rows:
        cells = (cell if isinstance(cell, str) else f"{cell:,.{0 if cell >= 100 else 2}f}" for cell in row)
        print("|", " | ".join(cells), "|")
    print()


def print_times(title: str, family: str, nodes: list[Node], everything: Rates) -> None:
    def row(name: str, family: str, label: str) -> list[str | float]:
        means = sorted(mean_ms(node.rates, family, label) for node in nodes)
        quantiles = [quantile_ms(everything, family, label, share) for share in (0.5, 0.99)]
        ranks = [means[len(means) // 2], means[len(means) * 9 // 10], means[-1]]
        return [name, mean_ms(everything, family, label), *quantiles, *ranks]

    names = re.findall(rf'{family}_count{{\w+="(\w+)"', " ".join(everything))
    rows = [row(name, family, f'"{name}"') for name in names]
    head = [f"{title}, ms", "mean", "p50", "p99", "the median node's mean", "90% of nodes", "the last node"]
    print_table(head, [*rows, row("**whole request**", LATENCY, "")] if title == "stage" else rows)


def print_threads(nodes: list[Node], everything: Rates) -> None:
    each = 1e6 / answers(everything)
    names = [name.removeprefix("running ") for name in everything if name.startswith("running ")]
    rows: list[list[str | float]] = []
    for name in sorted(names, key=lambda name: -everything[f"running {name}"])[:8]:
        running, queued = everything[f"running {name}"], everything[f"queued {name}"]
        most = max(node.rates[f"running {name}"] for node in nodes)
        rows.append([name, running * each, running / len(nodes), most, queued / len(nodes)])
    print_table(["threads", "µs an answer", "cores a node", "the most", "waiting for a core"], rows)


def print_machines(machines: list[Rates], everything: Rates) -> None:
    states = total(machines)
    own = everything["user"] + everything["system"]
    parts = {
        "nodes, in their own code": everything["user"],
        "nodes, in the kernel": everything["system"],
        "other programs and interrupts": sum(states[it] for it in STATES[:3] + STATES[5:7]) - own,
        "kept back by the host": states["steal"],
        "idle while a disk works": states["iowait"],
        "idle": states["idle"],
    }
    cores, each = sum(parts.values()), 1e6 / answers(everything)
    rows = [(name, part, 100 * part / cores, part * each) for name, part in parts.items()]
    print_table(["the machines' cores", "cores", "%", "µs an answer"], rows)


def print_slowest(nodes: list[Node]) -> None:
    traits: dict[str, Callable[[Node], float]] = {
        "mean request, ms": lambda node: mean_ms(node.rates, LATENCY),
        "answers a second": lambda node: answers(node.rates),
        "packets sent a second": lambda node: node.rates["envelopes_sent_total"],
        "% of the time in turns": lambda node: 100 * node.rates["turn_seconds_total"],
        "% of the time that `core` waits for a core": lambda node: 100 * node.rates["queued core"],
        "% of the machine kept back": lambda node: (
            100 * node.machine["steal"] / sum(node.machine[state] for state in STATES)
        ),
        "mean sync, ms": lambda node: mean_ms(node.rates, "wait_seconds", '"sync"'),
    }
    ranked = sorted(nodes, key=traits["mean request, ms"])
    groups = [ranked[: (len(ranked) + 1) // 2], ranked[len(ranked) * 9 // 10 :], ranked[-1:]]
    rows: list[list[str | float]] = [
        [name, *(mean(map(trait, group)) for group in groups)] for name, trait in traits.items()
    ]
    print_table(["nodes", "the quicker half", "the slowest tenth", "the slowest"], rows)


def print_tables(files: list[Path]) -> None:
    recordings = [one for one in map(read, files) if any(len(sample) > 1 for sample in one.values())]
    start, end = busiest_stretch(recordings)
    nodes = nodes_between(recordings, start, end)
    everything = total(node.rates for node in nodes)
    rate = answers(everything)
    packets, size = everything["envelopes_sent_total"] / rate, everything["peer_bytes_sent_total"] / rate
    print(f"{len(nodes)} nodes gave {rate:,.0f} answers a second for {end - start:.0f} s.", end=" ")
    print(f"Each took {packets:.2f} packets and {size:,.0f} bytes between nodes.\n")
    print_times("stage", "stage_seconds", nodes, everything)
    print_times("wait", "wait_seconds", nodes, everything)
    print_threads(nodes, everything)
    print_machines([rates(one, MACHINE, start, end) for one in recordings], everything)
    print_slowest(nodes)
