"""The cores that each story has to itself. Most wait for timers, and use a fifth of one core."""

import re
from fnmatch import fnmatch
from pathlib import Path

# `tessera dev` slows the timers of nodes that outnumber their cores.
DEV_CORES = 6
STARTS_DEV = re.compile(r'"dev"|\bdev --|dev_cluster')

# The first pattern that fits a script counts.
CORES = {
    8: [
        "crashes/*",
        "exhaustion/*flood*",
        "exhaustion/*memory*",
        "exhaustion/*gigabytes*",
        "stalls/*burst*",
        "stalls/overload-*",
        "tests/*",
        "backups/*parked*",
        "backups/quiet-adds-in-doubt-*",
        "clients/a-function-that-fails-early-*",
        "clients/a-go-or-rust-function-*",
        "clients/revoking-an-old-name-*",
        "intruders/strangers-*",
        "no-room/catching-up-*",
    ],
    4: [
        "exhaustion/*",
        "moves/*",
        "no-room/*",
        "progress/*",
        "stalls/*",
        "backups/*many-ranges*",
        "backups/*short-outage*",
        "backups/an-import-from-a-cluster-*",
        "backups/backup-stop-throws-away-*",
        "backups/nearly-full-disks-*",
        "backups/removals-erase-*",
        "backups/verify-calls-*",
        "clients/*narrow-link*",
        "clients/more-clients-*",
        "clients/*rust*",
        "clients/read-then-write-runs-*",
        "commands/init-leaves-half-*",
        "commands/status-blames-the-copy-rate-*",
        "commands/status-says-that-a-sound-*",
        "guards/a-start-during-*",
        "lost-rows/a-moment-of-failed-reads-*",
    ],
    2: ["*"],
}


def starts_dev(script: str) -> bool:
    return bool(STARTS_DEV.search((Path(__file__).parent / script).read_text()))


def cores_of(script: str) -> int:
    listed = next(cores for cores, patterns in CORES.items() if any(fnmatch(script, it) for it in patterns))
    return max(listed, DEV_CORES) if starts_dev(script) else listed


def settings_of(script: str) -> dict[str, str]:
    """On so few cores a node would not divide its turns among threads, as it does on a server."""
    return {} if starts_dev(script) else {"TESSERA_LANES": "2"}
