#!/usr/bin/env python3
"""Three nodes without TLS carry 1,000 transfers a second. A report on the same machine as the payer then pages through all
accounts with a hundred readers. Nobody has set a quota.

What must happen: the transfers' p99 at most doubles, and every page is answered.

Runs with and without the readers take turns, and their medians count. If those without differ threefold, there is no verdict.
"""

from statistics import median

from small_cluster import Cluster, need, play

LOAD = "bench transfer --any-cluster --rate 1000 --warmup 2 --seconds 5 --timeout 30"


def story():
    cluster = Cluster(3)
    cluster.must("init", "--ranges", 3)
    runs = [cluster.must(*LOAD.split(), "--scanners", count, timeout=180) for count in (0, 100) * 3]
    alone, beside = (
        [float(run["p99_ms"]) if not run["errors"] else 30_000 for run in runs[it::2]] for it in (0, 1)
    )
    need(max(alone) < 3 * min(alone), f"the machine is too busy: the p99 without readers was {alone} ms")
    pages, errors = ([run[figure] for run in runs[1::2]] for figure in ("pages_per_second", "page_errors"))
    words = (
        f"the p99 was {alone} ms alone, and {beside} beside {pages} pages a second, of which {errors} failed"
    )
    return median(beside) <= 2 * median(alone) and min(pages) > 0 and not any(errors), words


play(story)
