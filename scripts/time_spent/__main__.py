"""Shows where the time of a load goes: in a request's stages, in the nodes' threads, and on their machines."""

import argparse
from pathlib import Path

from recording import record
from tables import print_tables

parser = argparse.ArgumentParser(prog="python3 scripts/time_spent", description=__doc__)
commands = parser.add_subparsers(dest="command", required=True)
recorder = commands.add_parser("record", help="sample this machine and its nodes, until SIGTERM or Ctrl-C")
recorder.add_argument("file", type=Path)
recorder.add_argument("--every", type=float, default=5, metavar="SECONDS")
tables = commands.add_parser("tables", help="print the tables of the busiest stretch of those recordings")
tables.add_argument("files", type=Path, nargs="+", help="one for each machine")
options = parser.parse_args()

if options.command == "record":
    record(options.file, options.every)
else:
    print_tables(options.files)
