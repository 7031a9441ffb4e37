"""Nodes whose machines can lose power. Each has a file system of its own on a loop device, and a folder for its anchors.

A cut freezes the node, shuts the file system down without flushing its log, which drops all that was not synced, kills the
node, empties its anchors and mounts the disk again. FS=xfs uses xfs in place of ext4. If VOLATILE names the built
tools/volatile.c, each disk also has a write cache that a cut partly drops.
"""

import atexit
import base64
import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

CONTROL, FS, VOLATILE = (
    bool(os.environ.get("CONTROL")),
    os.environ.get("FS", "ext4"),
    os.environ.get("VOLATILE"),
)
FOLDER, _OWNER, _started, _mounted = tempfile.mkdtemp(), os.getpid(), [], []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def _clean_up():
    if os.getpid() != _OWNER:
        return
    for process in _started:
        process.kill()
        process.wait()
    for place in reversed(_mounted):
        subprocess.run(["umount", "--lazy", place])
    print("kept", FOLDER, file=sys.stderr) if os.environ.get("KEEP") else shutil.rmtree(
        FOLDER, ignore_errors=True
    )


def end(code, verdict):
    print(["RIGHT:", "BUG:", "NOT STAGED:"][code], verdict, flush=True)
    sys.exit(code)


def _on_exception(*error):
    sys.__excepthook__(*error)
    print("NOT STAGED: the script failed", flush=True)
    _clean_up()
    os._exit(2)


sys.excepthook = _on_exception


def shell(*words):
    for _ in range(200 if words[0] == "umount" else 1):
        done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
        if done.returncode == 0:
            return done.stdout
        time.sleep(0.05)
    end(2, f"`{' '.join(done.args)}`: {done.stderr}")


def spawn(command, **options):
    _started.append(subprocess.Popen([str(word) for word in command], **options))
    return _started[-1]


def run(*words, timeout=60, program="tessera"):
    """Runs `tessera`. The code is None if it did not end in time."""
    command = [program, *map(str, words)]
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as late:
        return subprocess.CompletedProcess(
            command, None, (late.stdout or b"").decode(), (late.stderr or b"").decode()
        )


def must(done):
    if done.returncode != 0:
        end(
            2,
            f"`{' '.join(done.args)[:300]}` ended with {done.returncode}: {(done.stdout + done.stderr)[-800:]}",
        )
    return done.stdout


def until(test, seconds, pause=0.2):
    limit = time.time() + seconds
    while not (result := test()) and time.time() < limit:
        time.sleep(pause)
    return result


def rows_of(export):
    lines = (it for it in map(json.loads, export.splitlines()) if "key" in it)
    return {base64.b64decode(it["key"]): (base64.b64decode(it["value"]), it["version"]) for it in lines}


class Disk:
    def __init__(self, name, mib=2000):
        self.place, self.image = f"{FOLDER}/{name}", f"{FOLDER}/{name}.img"
        os.mkdir(self.place)
        shell("truncate", "-s", f"{mib}M", self.image)
        shell(f"mkfs.{FS}", "-q", *(["-b", 4096, "-m", 0] if FS == "ext4" else []), self.image)
        self.mount()

    def mount(self):
        if VOLATILE:
            open(f"{self.place}.cached", "w").close()
            self.cache = subprocess.Popen(
                [VOLATILE, self.image, f"{self.place}.cached", str(time.time_ns() % 10**9)],
                stdout=subprocess.PIPE,
            )
            self.cache.stdout.readline()
            _mounted.append(f"{self.place}.cached")
        shell(
            "mount", "-o", "loop", f"{self.place}.cached" if VOLATILE else self.image, self.place
        )  # The device is freed with the mount.
        _mounted.append(self.place)

    def unmount(self):
        shell("umount", self.place)
        _mounted.remove(self.place)
        if VOLATILE:
            (
                shell("umount", f"{self.place}.cached"),
                _mounted.remove(f"{self.place}.cached"),
                self.cache.communicate(),
            )

    def cut(self):
        VOLATILE and self.cache.send_signal(signal.SIGUSR1)
        disk = os.open(self.place, os.O_RDONLY)
        fcntl.ioctl(
            disk, 0x8004587D, (2).to_bytes(4, sys.byteorder)
        )  # FS_IOC_SHUTDOWN, with no flush of the log
        os.close(disk)

    def destroy(self):
        self.unmount(), os.remove(self.image), os.rmdir(self.place)


os.mkdir(ANCHORS := f"{FOLDER}/anchors")
shell("mount", "-t", "tmpfs", "none", ANCHORS)
_mounted.append(ANCHORS)


class Node:
    def __init__(self, name, port, seeds, flags, mib):
        self.name, self.port, self.seeds, self.flags, self.program = name, port, seeds, list(flags), "tessera"
        self.addr, self.disk, self.process, self.log = (
            f"127.0.0.1:{port}",
            Disk(name, mib),
            None,
            f"{FOLDER}/{name}.log",
        )

    def start(self):
        os.makedirs(f"{ANCHORS}/{self.name}", exist_ok=True)
        command = [
            self.program,
            "serve",
            "--name",
            self.name,
            "--data-dir",
            f"{self.disk.place}/data",
            "--listen",
            self.addr,
            "--join",
            self.seeds,
            "--anchors",
            f"{ANCHORS}/{self.name}",
            *self.flags,
        ]
        with open(self.log, "a") as log:
            self.process = spawn(command, stdout=log, stderr=log)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        return self.process.wait(60)

    def is_ready(self, within=30):
        def asks():
            try:
                return bool(urllib.request.urlopen(f"http://127.0.0.1:{self.port + 2}/readyz", timeout=1))
            except OSError:
                return False

        return until(asks, within)


def power_cut(nodes, disks=()):
    """Afterwards the disks are mounted again, and the nodes are not yet started."""
    disks = [*disks, *(node.disk for node in nodes)]
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    for disk in disks:
        disk.cut()
    for node in nodes:
        node.stop()
        shutil.rmtree(f"{ANCHORS}/{node.name}", ignore_errors=True)
        with open(node.log, "a") as log:
            log.write("---- power cut\n")
    for disk in disks:
        disk.unmount(), disk.mount()


class Fleet(list):
    def __init__(self, count, prefix="n", port=7400, flags=("--small",), mib=2000, starts=True):
        ports = [port + 10 * n + 1 for n in range(count)]

        def seeds(own):
            return ",".join(f"127.0.0.1:{other + 1}" for other in ports if other != own)

        super().__init__(
            Node(f"{prefix}{n + 1}", port, seeds(port), flags, mib) for n, port in enumerate(ports)
        )
        self.addr = ",".join(node.addr for node in self)
        starts and self.start()

    def start(self):
        [node.start() for node in self]

    def run(self, *words, **options):
        return run(*words, "--addr", self.addr, **options)

    def destroy(self):
        for node in self:
            node.stop(), node.disk.destroy(), shutil.rmtree(f"{ANCHORS}/{node.name}", ignore_errors=True)
