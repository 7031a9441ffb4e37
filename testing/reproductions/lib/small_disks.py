"""A cluster of `tessera serve` processes, each on a disk of its own (a tmpfs) that a script can fill."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request


def end(code, verdict):
    print(verdict, flush=True)
    sys.exit(code)


class Node:
    def __init__(self, cluster, number):
        self.cluster, self.name, self.port = cluster, f"n{number + 1}", 11000 + 3 * number
        self.address, self.disk = f"127.0.0.1:{self.port}", f"{cluster.folder}/{self.name}"
        self.data, self.log_file, self.process = (
            f"{self.disk}/data",
            f"{cluster.folder}/{self.name}.log",
            None,
        )
        self.flags, self.wrapper = list(cluster.flags), []
        os.mkdir(self.disk)
        if subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={cluster.disk_size}", "none", self.disk]
        ).returncode:
            end(2, "cannot mount a disk")

    def start(self):
        seeds = ",".join(f"127.0.0.1:{node.port + 1}" for node in self.cluster.nodes[:3])
        command = [
            "tessera",
            "serve",
            "--name",
            self.name,
            "--data-dir",
            self.data,
            "--listen",
            self.address,
            "--join",
            seeds,
        ]
        with open(self.log_file, "a") as log:
            self.process = subprocess.Popen([*self.wrapper, *command, *self.flags], stdout=log, stderr=log)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        return self.process.wait(60)

    def log(self):
        with open(self.log_file, errors="replace") as log:
            return log.read()

    def http(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with (
            contextlib.suppress(OSError),
            opener.open(f"http://127.0.0.1:{self.port + 2}{path}", timeout=3) as answer,
        ):
            return answer.read().decode()

    def is_ready(self):
        return self.http("/readyz") is not None

    def mebibytes(self, figure="VmHWM"):
        with contextlib.suppress(OSError), open(f"/proc/{self.process.pid}/status") as status:
            return next((int(line.split()[1]) // 1024 for line in status if line.startswith(figure)), 0)
        return 0

    def free_bytes(self):
        space = os.statvfs(self.disk)
        return space.f_bavail * space.f_frsize

    def fill(self, leave=0):
        """Shrinks the disk to what is used of it, which is the same as another program's filling it."""
        for _ in range(20):
            space = os.statvfs(self.disk)
            used = (space.f_blocks - space.f_bfree) * space.f_frsize
            if not subprocess.run(
                ["mount", "-o", f"remount,size={used + leave}", self.disk], capture_output=True
            ).returncode:
                return

    def make_room(self):
        subprocess.run(["mount", "-o", f"remount,size={self.cluster.disk_size}", self.disk], check=True)


class Cluster:
    def __init__(self, count=3, flags=(), disk_size="2g"):
        self.folder, self.flags, self.disk_size = tempfile.mkdtemp(), flags, disk_size
        self.nodes = [Node(self, number) for number in range(count)]
        self.addresses = [node.address for node in self.nodes]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            if node.process:
                node.stop()
            subprocess.run(["umount", "--lazy", node.disk])
            if os.environ.get("LOGS") and node.process:
                os.makedirs(os.environ["LOGS"], exist_ok=True)
                shutil.copy(node.log_file, os.environ["LOGS"])
        shutil.rmtree(self.folder, ignore_errors=True)

    def found(self, *flags):
        for node in self.nodes:
            node.start()
        founded = self.run("init", *flags, timeout=90)
        if founded.returncode or not wait_for(lambda: all(node.is_ready() for node in self.nodes), 60):
            end(2, f"cannot found a cluster: {founded.stderr} {self.nodes[0].log()[-500:]}")
        # The stories arrange their ranges themselves, and would have them split for so small a disk.
        if self.run("settings", "--range-size", "1GiB").returncode:
            end(2, "cannot set the size of the ranges")

    def command(self, *words):
        return ["tessera", "--addr", ",".join(self.addresses), *words]

    def run(self, *words, timeout=30):
        try:
            return subprocess.run(
                self.command(*words), capture_output=True, text=True, errors="replace", timeout=timeout
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, 124, "", "timed out")

    def status(self):
        with contextlib.suppress(ValueError):
            return json.loads(self.run("status", "--json").stdout)


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (holds := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return holds


def announce_memory(mebibytes):
    """Shows the nodes a control group with this limit, in this mount namespace alone. Nothing enforces it."""
    if subprocess.run(["mount", "-t", "tmpfs", "none", "/sys/fs/cgroup"]).returncode:
        end(2, "cannot mount a stand-in for the control groups")
    os.mkdir("/sys/fs/cgroup/memory")
    for name in ("memory.max", "memory/memory.limit_in_bytes"):
        with open(f"/sys/fs/cgroup/{name}", "w") as limit:
            limit.write(str(mebibytes << 20))


def failing_disk(node, **settings):
    """The `wrapper` under which the node meets those failures. See failing_disk.c."""
    library, source = (
        f"{node.cluster.folder}/failing_disk.so",
        os.path.join(os.path.dirname(os.path.abspath(__file__)), "failing_disk.c"),
    )
    compile = ["cc", "-shared", "-fPIC", "-w", "-fno-delete-null-pointer-checks", "-o", library, source]
    if not os.path.exists(library) and subprocess.run(compile).returncode:
        end(2, "cannot build the failing disk")
    return [
        "env",
        f"LD_PRELOAD={library}",
        f"FAIL_UNDER={node.data}",
        *(f"FAIL_{name.upper()}={value}" for name, value in settings.items()),
    ]
