#!/usr/bin/env python3
"""An admin's large writes must not make a node drop audit lines, whether their own, other admins' or those of denials.

One admin sends 200 transactions of 1,000 long keys, 16 at a time, far below the limit of 1,000 a minute. Meanwhile
another puts single keys, and a read-only certificate is denied up to 40 times. docs/security.md says that each is
logged.

With CONTROL=1 the large writes come from a certificate that is no admin's.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from faulty_cluster import GuardedCluster
from small_cluster import CONTROL, play
from tessera import Error, Transaction

KEY_BYTES, BULK = 400, 200


def large(number: int) -> Transaction:
    deletes = Transaction()
    for key in range(1000):
        tail = bytes(128 + (key + n) % 128 for n in range(KEY_BYTES - 13))
        deletes = deletes.delete(b"bulk/%02d/%04d/" % (number, key) + tail)
    return deletes


def story() -> tuple[bool, str]:
    cluster = GuardedCluster(3, "abc", ["--log-format", "json"], small=False).init("--ranges", 1)
    cluster.certify(*(["read-write", "loader", "--prefix", "bulk/"] if CONTROL else ["admin", "loader"]))
    cluster.certify("admin", "bob")
    cluster.certify("read-only", "reader", "--prefix", "none/")
    loader, bob, reader = map(cluster.client, ("loader", "bob", "reader"))
    bulk, puts, denials = [large(number) for number in range(16)], 0, 0
    with ThreadPoolExecutor(16) as pool:
        sent = [pool.submit(loader.transact, bulk[number % 16], timeout=60) for number in range(BULK)]
        while not sent[-1].done() and puts < 900:
            bob.put(f"bob/{puts}", "1")
            puts += 1
            if puts % 3 == 0 and denials < 40:
                denials += 1
                with contextlib.suppress(Error):
                    reader.get("secret")
    for it in sent:
        it.result()
    time.sleep(3)
    lines = cluster.audit()

    def logged(who: str, message: str, field: str) -> list[str]:
        return [it[field] for it in lines if it["who"].startswith(who) and it["message"] == message]

    lacking = {
        "loader": 0 if CONTROL else BULK - len(set(logged("loader", "write", "uuid"))),
        "bob": puts - len(set(logged("bob", "write", "action"))),
        "reader": max(0, denials - len(logged("reader", "denied", "who"))),
    }
    return not any(lacking.values()), f"so many calls have no line: {lacking}"


play(story)
