#!/usr/bin/env python3
"""The audit line of an admin's write must name all its keys (docs/security.md).

An admin books a correction over 40 accounts in one transaction.

With CONTROL=1 there are five accounts.
"""

import time
import uuid

from faulty_cluster import GuardedCluster
from small_cluster import CONTROL, play

KEYS = [f"acct/{uuid.uuid4()}" for _ in range(5 if CONTROL else 40)]


def story() -> tuple[bool, str]:
    cluster = GuardedCluster(3, "abc", ["--log-format", "json"]).init()
    cluster.must("txn", *(f"add {key} 1000" for key in KEYS))
    time.sleep(2)
    logged = str([line for line in cluster.audit() if "admin" in line["who"] and line["message"] == "write"])
    missing = [key for key in KEYS if key not in logged]
    return (
        not missing,
        f"the audit log lacks {len(missing)} of the {len(KEYS)} accounts that the admin has credited",
    )


play(story)
