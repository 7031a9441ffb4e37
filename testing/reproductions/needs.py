"""The cores that each story has to itself. Most wait for timers, and use a fifth of one core."""

from fnmatch import fnmatch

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
        "clients/*rust*",
        "clients/read-then-write-runs-*",
        "guards/a-start-during-*",
        "lost-rows/a-moment-of-failed-reads-*",
    ],
    2: ["*"],
}


def cores_of(script: str) -> int:
    return next(cores for cores, patterns in CORES.items() if any(fnmatch(script, it) for it in patterns))
