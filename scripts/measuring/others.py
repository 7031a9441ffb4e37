"""Measurements by programs that are not Tessera's: an independent load generator, and PostgreSQL."""

import json
import os
import subprocess
import tempfile

from . import Failure
from .cluster import pinned
from .load import rounded


def build(source, program):
    subprocess.run(["go", "build", "-C", source, "-o", program, "."], check=True)


def last_line_with(name, command, **environment):
    done = subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)
    lines = [line for line in done.stdout.splitlines() if line.startswith("{") and f'"{name}"' in line]
    if done.returncode or not lines:
        raise Failure(f"{command[0]} failed: {done.stderr[-150:]}{done.stdout[-150:]}")
    return json.loads(lines[-1])


def judge_load(cluster, rate):
    options, judge = cluster.options, cluster.folder / "judge"
    build(options.shared / "judge", judge)
    flags = [f"--rate={rate}", f"--seconds={options.seconds}", f"--out={cluster.folder / 'judged'}"]
    flags += [f"--accounts={cluster.shape.accounts}", f"--ranges={cluster.shape.ranges}"]
    summary = last_line_with("audit", [judge, "load", f"--cluster={cluster.listing}", *flags])
    names = {"committed_per_second": "per_s", "p50_ms": "p50", "p99_ms": "p99", "max_send_lag_ms": "lag_max"}
    return {short: rounded(summary.get(name)) for name, short in names.items()} | {"audit": summary["audit"]}


def postgres_one_client(options):
    """Three synced replicas doing the same transfer, on the same cores."""
    peers, cores = options.shared / "peers", pinned((None,))[-1]
    with tempfile.TemporaryDirectory() as scratch:
        os.chmod(scratch, 0o755)
        build(peers, f"{scratch}/bin/peers")
        command = [peers / "measure.sh", "postgres", f"-duration={options.seconds}s", "uniform:1"]
        step = last_line_with("p50_ms", command, PEERS_RUN=scratch, SERVER_CPUS=cores, DRIVER_CPUS=cores)
    return {"p50": step["p50_ms"], "p99": step["p99_ms"]}
