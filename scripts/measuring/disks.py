"""A disk for each node, limited like a cloud volume: a loop device under a control group. It needs root."""

import os
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

from . import Failure

BYTES_PER_SECOND, REQUESTS_PER_SECOND = 125 << 20, 3000
GROUPS = Path("/sys/fs/cgroup")


def run(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


@contextmanager
def capped_disk(folder, image, size_bytes):
    """Mounts a new disk at `folder`. Yields a function that puts a process under its limits."""
    if os.getuid():
        raise Failure("loop devices and control groups need root")
    with ExitStack() as undo:
        with image.open("wb") as file:
            file.truncate(size_bytes)
        device = run("losetup", "--find", "--show", image)
        undo.callback(run, "losetup", "--detach", device)
        # A file system that cannot do this adds its page cache to the disk, which only makes it faster.
        subprocess.run(["losetup", "--direct-io=on", device], capture_output=True)
        run("mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=0,lazy_journal_init=0", device)
        folder.mkdir(parents=True)
        run("mount", "-o", "discard", device, folder)
        undo.callback(run, "umount", folder)
        group = limited_group(device)
        undo.callback(group.rmdir)
        yield lambda pid: (group / "cgroup.procs").write_text(str(pid))


def limited_group(device):
    number = os.stat(device).st_rdev
    disk, name = f"{os.major(number)}:{os.minor(number)}", f"tessera-benchmark-{Path(device).name}"
    if (GROUPS / "blkio").is_dir():
        group = GROUPS / "blkio" / name
        group.mkdir(exist_ok=True)
        for way in ("read", "write"):
            (group / f"blkio.throttle.{way}_bps_device").write_text(f"{disk} {BYTES_PER_SECOND}")
            (group / f"blkio.throttle.{way}_iops_device").write_text(f"{disk} {REQUESTS_PER_SECOND}")
    else:
        (GROUPS / "cgroup.subtree_control").write_text("+io")
        group = GROUPS / name
        group.mkdir(exist_ok=True)
        limits = (f"{way}bps={BYTES_PER_SECOND} {way}iops={REQUESTS_PER_SECOND}" for way in "rw")
        (group / "io.max").write_text(f"{disk} {' '.join(limits)}")
    return group


def forget_cached(folder):
    """Drops a node's tables from the page cache, as if they were far larger than memory."""
    for table in folder.rglob("*.sst"):
        try:
            with table.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            pass
