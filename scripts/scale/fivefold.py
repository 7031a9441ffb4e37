"""What the autopilot copies while a ledger grows fivefold on nodes that stay the same."""

from autopilot import Observer, copies
from cluster import Cluster

RATE, SECONDS = 500, 125
LOAD = f"--accounts 10000 --row-bytes 1000 --warmup 0 --rate {RATE} --seconds {SECONDS}"


def story(options):
    with Cluster(options, options.nodes, options.ranges, "--autopilot") as cluster:
        cluster.run(f"settings --range-size {options.range_size} --range-load {options.range_load}")
        observer, load = Observer(cluster), cluster.bench(f"{LOAD} --skew {options.skew}")
        while cluster.committed() < RATE * SECONDS / 5 and cluster.processes[-1].poll() is None:
            observer.look()
        installed = copies(cluster)
        yield "filled", {**observer.take_stock(), "copies_installed": installed}

        while cluster.processes[-1].poll() is None:
            observer.look()
        observer.await_rest()
        yield "grown", {**observer.take_stock(), "copies_installed": copies(cluster) - installed}
        yield "load", load()
