"""What keeps stages apart: a network and a file system for each, or else a disk with room for all."""

import shutil
import subprocess
import tempfile
from pathlib import Path

GIB = 1 << 30
DISK_BYTES = 64 * GIB
# What the stages that run at once may write, and take for their processes.
DATA_BYTES, PROCESS_BYTES = 20 * GIB, 40 * GIB
# A node whose disk has less than this share free takes no range.
FREE_SHARE_MIN = 0.15

# The image is hidden by its own mount, and both go when the stage's last process ends. Deleted files give their memory back.
OWN_DISK = f"""
mount -t tmpfs -o size={DISK_BYTES} none "$TMPDIR"
truncate --size {DISK_BYTES} "$TMPDIR/image"
mkfs.ext4 -q -m 0 -N 500000 -J size=64 -E lazy_itable_init,lazy_journal_init "$TMPDIR/image"
mount -o loop,discard,noinit_itable "$TMPDIR/image" "$TMPDIR"
chmod 1777 "$TMPDIR"
"""


class NoRoom(Exception):
    pass


def namespaces(set_up: str) -> list[str]:
    script = f'ip link set lo up\n{set_up}\nexec "$@"'
    return ["unshare", "--net", "--mount", "sh", "-ec", script, "stage"]


def works(prefix: list[str]) -> bool:
    return subprocess.run([*prefix, "true"], capture_output=True).returncode == 0


def available_memory() -> int:
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    return int(fields["MemAvailable"].split()[0]) * 1024


def check_room(folder: str) -> None:
    usage = shutil.disk_usage(folder)
    needed = int(usage.total * FREE_SHARE_MIN) + DATA_BYTES
    if usage.free < needed:
        raise NoRoom(
            f"The tests need {needed // GIB} GiB free in {folder}, which has {usage.free // GIB}, since nodes"
            " take no ranges onto a disk that is nearly full. Free some, or set TMPDIR."
        )


def prefix(mount_point: str) -> list[str]:
    """The start of a command that isolates it as far as this machine allows. It is empty without the privilege.

    A file system in memory cannot be filled by a build, and its syncs wait for no other stage's writes.
    """
    own_disk = ["env", f"TMPDIR={mount_point}", *namespaces(OWN_DISK)]
    if available_memory() >= DATA_BYTES + PROCESS_BYTES and works(own_disk):
        return own_disk
    check_room(tempfile.gettempdir())
    return namespaces("") if works(namespaces("")) else []


def state_of_the_machine() -> str:
    """For the output of a stage that has failed."""
    free = shutil.disk_usage(".").free
    waits = [f"{it.name}: {it.read_text().splitlines()[0]}" for it in Path("/proc/pressure").glob("*")]
    return "\n".join(
        [f"{free // GIB} GiB of disk and {available_memory() // GIB} of memory are free", *waits]
    )
