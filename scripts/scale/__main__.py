"""Measures Tessera at scale on one Linux machine, for docs/scale.md.

Each measurement starts its own `tessera dev`, and writes its figures to docs/scale/NAME.json.
`plots` draws whatever is there. Needs nothing but Python 3 and a release build.
"""

import argparse
import json
import os
import resource
import signal
import sys
from pathlib import Path

import autopilot
import fivefold
import growth
import plots

ROOT = Path(__file__).resolve().parents[2]
FIVEFOLD = {"nodes": 12, "ranges": 12, "range-size": "8MiB", "range-load": 100, "skew": "zipf"}


def arguments():
    parser = argparse.ArgumentParser("python3 scripts/scale", description=__doc__)
    parser.add_argument("--tessera", default=ROOT / "target/release/tessera")
    parser.add_argument("--base-port", type=int, default=9000, help="three ports for each node")
    parser.add_argument("--out", type=Path, default=ROOT / "docs/scale")
    commands = parser.add_subparsers(dest="command", required=True)
    size = commands.add_parser("size", help="costs when idle, per transfer and per epoch")
    size.add_argument("--nodes", type=int, required=True)
    size.add_argument("--ranges", type=int, required=True)
    stress = "also freeze 50 nodes, then move ranges under this many transfers a second; may be repeated"
    size.add_argument("--stress-rate", type=int, action="append", help=stress)
    commands.add_parser("epochs", help="memory over 10,000 epochs of moves")
    commands.add_parser("autopilot", help="30 nodes grow to 60, rest, and lose one")
    ledger = commands.add_parser("fivefold", help="what the autopilot copies while the data grows fivefold")
    for flag, default in FIVEFOLD.items():
        ledger.add_argument(f"--{flag}", type=type(default), default=default)
    commands.add_parser("plots", help="draw the figures")
    return parser.parse_args()


def main():
    options = arguments()
    if options.command == "plots":
        return plots.draw_all(options.out)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    stories = {"size": growth.size, "epochs": growth.epochs, "autopilot": autopilot.story, "fivefold": fivefold.story}
    name = f"size-{options.nodes}-{options.ranges}" if options.command == "size" else options.command
    options.out.mkdir(parents=True, exist_ok=True)
    figures = {"cores": len(os.sched_getaffinity(0)), "load_average_before": round(os.getloadavg()[0])}
    for part, result in stories[options.command](options):
        figures[part] = result
        if part != "timeline":
            print(part, json.dumps(result), flush=True)
        lines = (f"{json.dumps(part)}: {json.dumps(result)}" for part, result in figures.items())
        (options.out / f"{name}.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")


main()
