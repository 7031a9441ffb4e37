"""Trial balances beside a load, as an accountant's nightly job would take them."""

import math
import subprocess
import time
from argparse import Namespace

from . import Failure
from .cluster import Cluster, Clusters
from .load import Load, rounded

# Only trial balances that end under load count, so the load lasts at least so many times as long as one at rest.
LOAD_RATIO = 2
# Adds up the last word of each line in two halves, since awk's numbers have only 53 bits.
ADDING = '{ n = length($NF); high += substr($NF, 1, n - 6); low += substr($NF, n - 5) } END { printf "%d %.0f %.0f", NR, high, low }'


def trial_balance(clusters: Clusters, options: Namespace, rate: int | None) -> dict[str, object]:
    """all balances are added up from one snapshot after another, beside 100,000 transfers a second"""
    clusters.stop()
    cluster, demand = clusters.get(), {"rate": rate or 100_000, "suffixed_keys": True}
    resting = Load(cluster, **demand).figures()
    resting_seconds, books = add_up(cluster)
    length = max(options.seconds, math.ceil(LOAD_RATIO * resting_seconds))
    load, seconds = Load(cluster, seconds=length, **demand), []
    while load.remaining() > 0:
        took, found = add_up(cluster)
        if found != books or found[0] != options.accounts:
            raise Failure(f"a snapshot has {found[0]} balances with {found[1]} in all, and one at rest had {books}")
        if load.remaining() > 0:
            seconds.append(took)
    figures = load.figures() | {"p99_without": resting["p99"], "trial_balances": len(seconds)}
    clusters.stop()
    longest = max(seconds, default=None)
    return figures | {"load_s": length, "resting_s": rounded(resting_seconds), "longest_s": rounded(longest)}


def add_up(cluster: Cluster) -> tuple[float, tuple[int, int]]:
    """Returns how long it took, and how many balances there are with what sum."""
    command = cluster.command("scan", "--snapshot", "--prefix", "acct/", "--suffix", "/balance")
    command.remove("--json")
    began = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as scan:
        sums = subprocess.run(["awk", ADDING], stdin=scan.stdout, capture_output=True, check=True).stdout
    if scan.returncode:
        raise Failure(f"the scan of a snapshot ended with code {scan.returncode}")
    count, high, low = map(int, sums.split())
    return time.monotonic() - began, (count, high * 10**6 + low)
