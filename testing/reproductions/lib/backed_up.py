"""Nodes as separate processes on loopback, in a temporary folder."""

import atexit
import base64
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

CONTROL = bool(os.environ.get("CONTROL"))
FOLDER, _OWNER, _started = tempfile.mkdtemp(), os.getpid(), []


@atexit.register
def _clean_up():
    if os.getpid() != _OWNER:
        return
    for process in _started:
        process.kill()
        process.wait()
    if os.environ.get("KEEP"):
        print("kept", FOLDER, file=sys.stderr)
    else:
        shutil.rmtree(FOLDER, ignore_errors=True)


def end(code, verdict):
    print(["RIGHT:", "BUG:", "NOT STAGED:"][code], verdict, flush=True)
    sys.exit(code)


def spawn(command, **options):
    _started.append(subprocess.Popen([str(word) for word in command], **options))
    return _started[-1]


def run(*words, timeout=60):
    """Runs `tessera`. The code is None if it did not end in time."""
    command = ["tessera", *map(str, words)]
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as late:
        return subprocess.CompletedProcess(
            command, None, (late.stdout or b"").decode(), (late.stderr or b"").decode()
        )


def must(done):
    if done.returncode != 0:
        end(2, f"`{' '.join(done.args)[:300]}` ended with {done.returncode}: {done.stderr[-600:]}")
    return done.stdout


def rows_of(export):
    lines = (it for it in map(json.loads, export.splitlines()) if "key" in it)
    return {base64.b64decode(it["key"]): (base64.b64decode(it["value"]), it["version"]) for it in lines}


class Fleet:
    def __init__(
        self, count, prefix="n", port=7400, flags=(), archives=f"file://{FOLDER}", wrap=lambda name: []
    ):
        self.ports = {f"{prefix}{n + 1}": port + 10 * n + 1 for n in range(count)}
        self.flags, self.wrap, self.processes = ["--archives", archives, *flags], wrap, {}
        self.addr = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        for name in self.ports:
            self.start(name)

    def start(self, name):
        port = self.ports[name]
        join = ",".join(f"127.0.0.1:{other + 1}" for other in self.ports.values() if other != port)
        command = [
            "tessera",
            "serve",
            "--name",
            name,
            "--data-dir",
            f"{FOLDER}/{name}",
            "--listen",
            f"127.0.0.1:{port}",
        ]
        with open(f"{FOLDER}/{name}.log", "a") as log:
            command = [*self.wrap(name), *command, *(["--join", join] if join else []), *self.flags]
            self.processes[name] = spawn(command, stdout=log, stderr=log)

    def stop(self, name, how=signal.SIGKILL):
        self.processes[name].send_signal(how)
        return self.processes.pop(name).wait(60)

    def is_ready(self, name, within=30):
        for _ in range(within * 5):
            try:
                return bool(
                    urllib.request.urlopen(f"http://127.0.0.1:{self.ports[name] + 2}/readyz", timeout=1)
                )
            except OSError:
                time.sleep(0.2)
        return False

    def run(self, *words, **options):
        return run(*words, "--addr", self.addr, **options)

    def ranges(self):
        return [it for it in json.loads(must(self.run("status", "--json")))["ranges"] if not it.get("system")]

    def now(self, *flags, **options):
        return int(json.loads(must(self.run("backup", "now", "--json", *flags, **options)))["at"])
