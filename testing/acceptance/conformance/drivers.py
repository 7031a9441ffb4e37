"""Each language's client, behind a small program that takes commands on stdin. To add one, list it in `NAMES` and `clients`.

A driver's arguments are the addresses, with commas between, and the timeout of each call in milliseconds. It makes one
client, trying until that works, with the certificates in TESSERA_CERTS and the region in TESSERA_REGION, if those are set.
It runs all commands at once, each as one call, and never sends anything again itself.

    NUMBER pay PAYER PAYEE COUNTER UUID             if PAYER is at least 1: add -1 to it and 1 to PAYEE, both
                                                    quietly, and append "x" to COUNTER
    NUMBER read-then-pay PAYER PAYEE COUNTER UUID   the same, but read COUNTER first, and put it back with an "x" more
    NUMBER outcome PAYER PAYEE COUNTER UUID         ask for the final outcome

These take the same words:

    pay-in-time     pay, with the guard that it is before 2100
    pay-from-copy   pay, from the first of two copies of the transfer, of which the second appends "y"
    pay-unread      pay through read-then-write, with a function that reads nothing
    pay-if-equal    the function reads PAYER and then PAYEE, and fails with an error of its own if they differ
    pay-or-crash    the same, but it panics or fails an assertion
    browse-VERB     one of these two, but the function first reads a number N from COUNTER, and N keys: COUNTER0, COUNTER1, ...
    open-or-look    the function reads COUNTER, and returns a get of PAYER, and a put of "x" if COUNTER is absent;
                    the answer is `rejected` if the receipt lacks PAYER
    look-if-open    the function reads PAYEE, and returns a get of PAYER with a guard that COUNTER exists; the answer is as above
    keep            put "x" in COUNTER for an hour, and get it; the answer is `rejected` unless it goes within one to two hours

The id's home key is PAYER. If UUID is `-`, the client makes the id. The answer is one line, which may go on with a cause:

    NUMBER committed | declined | cancelled | not-applied | rejected | unknown UUID

These commands are about the snapshot with the name NAME. They fail as above.

    NUMBER snapshot-open NAME PREFIXES MS -         with commas between the prefixes, or `-` for none => at UNIX_NS
    NUMBER snapshot-get NAME KEY - -                => value VALUE | absent
    NUMBER snapshot-sum NAME PREFIX SUFFIX LIMIT    `-` is no suffix, and a negative limit goes in reverse
                                                    => sum COUNT SUM FIRST_KEY LAST_KEY, with no keys if there are none
    NUMBER snapshot-close NAME HOW - -              if HOW is `cancelled`, so is the thread or task, where it can be => closed
    NUMBER snapshot-quit - - - -                    closes the client, which Rust's has no call for => closed

With the further arguments CERTS CURSOR SINCE PART PARTS PREFIX..., a driver follows the feed instead. It prints a line for each
transaction, one after each batch, and one when the feed ends. Keys, values and versions are hexadecimal, and a hidden id is `-`.
Once the feed has ended, a line on stdin makes it loop over the same feed again.

    CURSOR VERSION HOME/UUID VERDICT KEY=VALUE KEY=VALUE@EXPIRES_UNIX_MS DELETED_KEY ...
    resolved TIME
    rejected | not-applied
"""

import json
import subprocess
import sys
from concurrent.futures import Future
from itertools import count
from pathlib import Path
from threading import Lock, Thread

from cluster import PATIENCE, RELEASE
from golang import MODULE, built, go
from maven import LIBRARIES, PROJECT, java

Command = list[str | Path]
NAMES = "asyncio", "batches", "go", "java", "python", "rust"


def clients() -> dict[str, Command]:
    return {
        "asyncio": [sys.executable, Path(__file__).with_name("asyncio_driver.py")],
        "batches": [sys.executable, Path(__file__).with_name("batches_driver.py")],
        "go": [built("./internal/driver")],
        "java": [*java(LIBRARIES / "*", PROJECT / "target/test-classes"), "tessera.Driver"],
        "python": [sys.executable, Path(__file__).with_name("python_driver.py")],
        "rust": [RELEASE / "examples/driver"],
    }


def broken_client(folder: Path, file: str, right: str, wrong: str) -> Command:
    """The Go client, with one mistake in one of its files."""
    source = (MODULE / file).read_text()
    assert source.count(right) == 1, f"{file} has changed, so the mistake no longer fits"
    folder.mkdir()
    (folder / file).write_text(source.replace(right, wrong))
    (folder / "overlay").write_text(json.dumps({"Replace": {str(MODULE / file): str(folder / file)}}))
    go("build", "-overlay", folder / "overlay", "-o", folder / "driver", "./internal/driver")
    return [folder / "driver"]


class Driver:
    def __init__(self, command: Command) -> None:
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._numbers, self._lock = count(), Lock()
        self._open: dict[int, Future[list[str]]] = {}
        Thread(target=self._listen, daemon=True).start()

    def ask(self, *words: str) -> list[str]:
        answer: Future[list[str]] = Future()
        with self._lock:
            self._open[number := next(self._numbers)] = answer
            print(number, *words, file=self._process.stdin, flush=True)
        return answer.result(2 * PATIENCE)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def _listen(self) -> None:
        line = ""
        try:
            for line in self._process.stdout or ():
                number, *words = line.split()
                self._open.pop(int(number)).set_result(words)
            ended = AssertionError(f"{self._process.args!r} ended with {self._process.wait()}")
        except (ValueError, KeyError):
            ended = AssertionError(f"{self._process.args!r} printed no answer, but {line!r}")
        with self._lock:
            for answer in self._open.values():
                answer.set_exception(ended)
