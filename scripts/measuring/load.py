"""One run of `tessera bench` in the background, with a clock by which a row times its faults."""

import csv
import json
import math
import re
import subprocess
import sys
import threading
import time

from . import Failure

WARMUP_SECONDS = 2
PROGRESS = re.compile(r"\s*\d+ s .*/s ")
SHORT_NAMES = {
    "committed_per_second": "per_s",
    "reads_per_second": "per_s",
    "p50_ms": "p50",
    "p99_ms": "p99",
    "first_minute_p99_ms": "first_minute_p99",
    "last_minute_p99_ms": "last_minute_p99",
    "longest_stall_ms": "stall",
    "max_ms": "longest_wait",
    "moving_p99_ms": "moving_p99",
    "same_ranges_at_rest_p99_ms": "resting_p99",
    "moves_completed": "moves",
    "moves_failed": "moves_failed",
    "hot_account_per_second": "hot_per_s",
    "statements_per_second": "statements_per_s",
    "statement_p99_ms": "statement_p99",
    "statement_errors": "statement_errors",
    "scanned_rows_per_second": "scanned_rows_per_s",
    "page_p99_ms": "page_p99",
    "page_errors": "page_errors",
    "fast_path_share": "fast",
    "server_cpu_us_per_transfer": "cpu_us",
    "server_cpu_us_per_read": "cpu_us",
    "node_resident_mib_max": "mib",
    "send_lag_p99_ms": "lag_p99",
    "resends": "resends",
    "aborts": "aborts",
    "overload_refusals": "refusals",
    "errors": "errors",
    "wrong_answers": "wrong",
    "audit": "audit",
}
DETAILS = {"hot_per_s", "fast", "mib", "lag_p99", "resends"}
LEFT_OUT_IF_ZERO = {"moves", "moves_failed", "statement_errors", "page_errors", "resends", "aborts", "refusals"}


def rounded(value):
    if not isinstance(value, float):
        return value
    if math.isinf(value):
        return "endless"
    return round(value) if value >= 100 else round(value, 1 if value >= 2 else 2)


def milliseconds(text):
    """A wait from the timeline. A slot in which nothing was due has none."""
    return math.inf if text == "endless" else float(text or 0)


def shares(report: dict[str, float]) -> dict[str, float]:
    """The parts of all transfers that cross ranges, and that have the hottest account. A layout can change both."""
    if not report.get("committed_per_second"):
        return {}
    hot = report["hot_account_per_second"] / report["committed_per_second"]
    return {"across": round(report["multi_range_share"], 2), "hot": round(hot, 3)}


class Load:
    def __init__(self, cluster, kind="transfer", **flags):
        self.cluster, self.options = cluster, cluster.options
        self.timeline = cluster.folder / "timeline.csv"
        usual = {"accounts": cluster.shape.accounts, "seconds": self.options.seconds, "warmup": WARMUP_SECONDS}
        self.flags = usual | {"threads": self.options.threads, "timeline": self.timeline} | flags
        arguments = [
            f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
            for name, value in self.flags.items()
            if value is not None
        ]
        command = cluster.command("bench", kind, *arguments)
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        cluster.loads.append(self.process)
        self.began, self.last_words, self.marks = None, "", []
        self.measuring = threading.Event()
        self.follower = threading.Thread(target=self.follow, daemon=True)
        self.follower.start()

    def follow(self):
        for line in self.process.stderr:
            sys.stderr.write(line)
            self.last_words = line
            if self.began is None and PROGRESS.match(line) and "warming up" not in line:
                self.began = time.monotonic() - 1
                self.measuring.set()
        self.measuring.set()

    def elapsed(self):
        """Seconds since the measuring began, which this waits for."""
        self.measuring.wait()
        if self.began is None:
            raise Failure(f"the load did not start: {self.last_words}")
        return time.monotonic() - self.began

    def remaining(self):
        return self.flags["seconds"] - self.elapsed()

    def sleep_until(self, second):
        time.sleep(max(0, second - self.elapsed()))

    def mark(self, event):
        self.marks.append([round(self.elapsed(), 1), event])

    def figures(self, *details):
        """Awaits the audit. `details` are kept even in a brief line."""
        output = self.process.stdout.read()
        self.process.wait()
        self.follower.join()
        report = json.loads(output or "{}")
        if "errors" not in report:
            raise Failure(f"the load failed: {self.last_words}{output}")
        with self.timeline.open() as timeline:
            self.slots = list(csv.DictReader(timeline))
        figures = {name: self.flags[name] for name in ("rate", "clients") if self.flags.get(name)}
        figures |= {"ranges": self.cluster.shape.ranges} | shares(report)
        for name, short in SHORT_NAMES.items():
            value = report.get(name)
            unwanted = self.options.brief and short in DETAILS and short not in details
            if not (value is None or unwanted or (value == 0 and short in LEFT_OUT_IF_ZERO)):
                figures[short] = rounded(value)
        if self.process.returncode:
            figures["failed"] = str(report.get("audit_problems") or report.get("first_error"))[:300]
        return figures | {"series": self.series()}

    def between(self, start, end):
        """Commits a second and the worst p99 of any 100 ms, in a part of the finished run."""
        slots = [slot for slot in self.slots if start <= float(slot["seconds"]) < end]
        rate = 10 * sum(int(slot["commits"]) for slot in slots) / max(1, len(slots))
        return round(rate), rounded(max((milliseconds(slot["p99_ms"]) for slot in slots), default=0.0))

    def series(self, points=120):
        """For each step of time, the worst of its 100 ms slots."""
        step = math.ceil(len(self.slots) / points)
        groups = [self.slots[first : first + step] for first in range(0, len(self.slots), step)]
        waits = {
            name: [rounded(max(milliseconds(slot[f"{name}_ms"]) for slot in group)) for group in groups]
            for name in ("p50", "p99", "max")
        }
        return {"step_s": step / 10, "marks": self.marks, **waits}
