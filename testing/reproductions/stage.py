"""Plays stories side by side, each on cores and in namespaces of its own, so that none meets, slows or outlives another."""

import os
import queue
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

from needs import cores_of, settings_of

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LIBRARY = HERE / "lib"
SECONDS_EACH = 600
# How long a script has to thaw and unmount its disks, once it is told to end.
SECONDS_TO_CLEAN_UP = 10

NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
# A JVM names a file in the second by its process id, which one in another story may have too.
OWN_FOLDERS = ["/dev/shm", "/tmp/hsperfdata_root"]
SET_UP = " && ".join(
    ["ip link set lo up", *(f"mkdir -p {it} && mount -t tmpfs none {it}" for it in OWN_FOLDERS)]
)
# The first process of the namespaces. It reaps orphans, and its end kills whatever is left.
INIT = ["bash", "-c", f'{SET_UP} || exit 2; "$@"; exit $?', "init"]
# Python exits with 1 after an exception that nothing caught, which must not pass for the bug.
UNCAUGHT = re.compile(r'^Traceback \(most recent call last\):\n  File ".*", line \d+, in <module>$', re.M)


@dataclass(frozen=True)
class Story:
    script: str
    settings: str = ""

    def __str__(self) -> str:
        return f"{self.script} {self.settings}".strip()


class Verdict(Enum):
    RIGHT = "behaved rightly"
    BUG = "showed the bug"
    NOT_STAGED = "could not stage its fault"
    OUT_OF_TIME = "ran out of time"


@dataclass(frozen=True)
class Result:
    verdict: Verdict
    seconds: float
    output: str

    def __str__(self) -> str:
        last_line = self.output.strip().rpartition("\n")[2]
        return f"{self.verdict.value} after {self.seconds:.0f} s: {last_line[:200]}"


def missing_privilege() -> str | None:
    """Why no story can be played here, if that is so."""
    try:
        probe = subprocess.run([*NAMESPACES, *INIT, "true"], capture_output=True, text=True)
    except OSError as error:
        return str(error)
    return (probe.stderr.strip() or "unshare failed") if probe.returncode else None


def tools(tessera: Path) -> dict[str, str]:
    """The variables by which a script finds this build, its clients, and the compilers' caches."""
    postgres = ROOT.glob("target/tools/postgres/usr/lib/postgresql/*/bin")
    path = [tessera.parent, Path(sys.executable).parent, *postgres, os.environ["PATH"], "/usr/local/go/bin"]
    caches = {"CARGO_HOME": ".cargo", "RUSTUP_HOME": ".rustup", "GOPATH": "go", "GOCACHE": ".cache/go-build"}
    return {name: os.environ.get(name, str(Path.home() / usual)) for name, usual in caches.items()} | {
        "PATH": os.pathsep.join(map(str, path)),
        "CARGO_TARGET_DIR": f"{ROOT}/target/story-programs",
        "CLASSPATH": f"{ROOT}/clients/java/target/classes:{ROOT}/clients/java/target/lib/*",
        "PYTHONPATH": f"{LIBRARY}:{ROOT}/clients/python/examples",
        "PYTHONUNBUFFERED": "1",
        "TESSERA_OLD": f"{ROOT}/target/f5448d2f/target/release/tessera",
        "TESSERA_REPO": str(ROOT),
    }


class Stage:
    def __init__(self, tessera: Path, logs: Path, jobs: int | None, seconds_in_all: float) -> None:
        cores = sorted(os.sched_getaffinity(0))
        self._machine = len(cores)
        self._free_cores: queue.Queue[int] = queue.Queue()
        for core in cores:
            self._free_cores.put(core)
        self._turn = threading.Lock()
        self._tools = tools(tessera)
        self._logs = logs
        self._deadline = time.monotonic() + seconds_in_all
        self._pool = ThreadPoolExecutor(jobs or len(cores))
        logs.mkdir(parents=True, exist_ok=True)

    def schedule(self, story: Story) -> Future[Result]:
        return self._pool.submit(self._play_on_free_cores, story)

    def close(self) -> None:
        self._pool.shutdown(cancel_futures=True)

    def _play_on_free_cores(self, story: Story) -> Result:
        with self._turn:
            cores = {self._free_cores.get() for _ in range(min(cores_of(story.script), self._machine))}
        try:
            return self._play(story, cores)
        except OSError as error:
            return Result(Verdict.NOT_STAGED, 0, str(error))
        finally:
            for core in cores:
                self._free_cores.put(core)

    def _play(self, story: Story, cores: set[int]) -> Result:
        began = time.monotonic()
        seconds = int(min(SECONDS_EACH, self._deadline - began - 2 * SECONDS_TO_CLEAN_UP))
        if seconds < 1:
            return Result(Verdict.OUT_OF_TIME, 0, "its turn did not come")
        words = story.settings.split()
        variables = dict(word.split("=", 1) for word in words if "=" in word)
        command = [
            *["taskset", "--cpu-list", ",".join(map(str, cores)), *NAMESPACES, *INIT],
            *["timeout", "--foreground", f"--kill-after={SECONDS_TO_CLEAN_UP}", str(seconds)],
            *[str(HERE / story.script), *(word for word in words if "=" not in word)],
        ]
        log = self._logs / "-".join([Path(story.script).stem, *words])
        scratch = tempfile.mkdtemp(prefix="story-")
        # Some nodes run as another user.
        os.chmod(scratch, 0o711)
        # A script takes its settings from the environment, so it inherits none by accident.
        environment = (
            self._tools | {"TMPDIR": scratch, "HOME": scratch} | settings_of(story.script) | variables
        )
        with log.open("w") as file:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, env=environment, cwd=scratch
            )
        try:
            code = process.wait(seconds + 2 * SECONDS_TO_CLEAN_UP)
        except subprocess.TimeoutExpired:
            process.kill()
            code = None
        shutil.rmtree(scratch, ignore_errors=True)
        output, took = log.read_text(errors="replace"), time.monotonic() - began
        if code == 0:
            return Result(Verdict.RIGHT, took, output)
        if code == 1 and not UNCAUGHT.search(output):
            return Result(Verdict.BUG, took, output)
        return Result(Verdict.OUT_OF_TIME if took >= seconds else Verdict.NOT_STAGED, took, output)
