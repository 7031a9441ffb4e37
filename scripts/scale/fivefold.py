"""What the autopilot copies while a ledger grows fivefold on nodes that stay the same."""

from autopilot import Observer, copies
from cluster import Cluster

LOAD = "--accounts 10000 --rate 500 --row-bytes 2000 --warmup 0"
FILL_SECONDS = 25


def story(options):
    with Cluster(options, options.nodes, options.ranges, "--autopilot") as cluster:
        cluster.run(f"settings --range-size {options.range_size} --range-load {options.range_load}")
        observer = Observer(cluster)
        for part, seconds in ("filled", FILL_SECONDS), ("grown", 4 * FILL_SECONDS):
            installed, load = copies(cluster), cluster.bench(f"{LOAD} --skew {options.skew} --seconds {seconds}")
            while cluster.processes[-1].poll() is None:
                observer.look()
            observer.await_rest()
            yield part, {**observer.take_stock(), "copies_installed": copies(cluster) - installed, "bench": load()}
        yield "timeline", observer.timeline
        yield "moves", observer.moves
