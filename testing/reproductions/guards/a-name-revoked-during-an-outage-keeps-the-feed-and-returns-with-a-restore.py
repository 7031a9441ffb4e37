#!/usr/bin/env python3
"""A name that is revoked while some range has no majority must be refused by feed servers, and by a restored cluster.

Six nodes take payments, with a backup and a feed server. Two nodes die, so that no slices are shipped. An admin then
revokes a service's name. The list of revoked names must reach the archive all the same.

With CONTROL=1 only one node dies.
"""

import contextlib
import random
import threading
import time

from faulty_cluster import GuardedCluster
from small_cluster import CONTROL, need, play, until
from tessera import Client, Error, Feed, Rejected, Transaction

FEED, PATIENCE = "127.0.0.1:10999", 45


def keep_paying(wallet: Client) -> None:
    while True:
        payer, payee = (f"acct/{random.randrange(10**8):08}" for _ in range(2))
        try:
            wallet.transact(Transaction().add(payer, -1, quiet=True).add(payee, 1, quiet=True), timeout=2)
        except Error:
            time.sleep(0.1)


def story() -> tuple[bool, str]:
    cluster = GuardedCluster(6, "abc")

    def feed_refuses() -> bool:
        with contextlib.suppress(Rejected):
            return not next(iter(Feed(FEED, certs=cluster.certs("leaked"), prefixes=["acct/"])))
        return True

    cluster.found({"": "n1 n2 n3", "acct/5": "n4 n5 n6"})
    cluster.must("backup", "start", "--to", cluster.archive)
    for name in "wallet", "leaked":
        cluster.certify("read-write", name, "--prefix", "acct/")
    cluster.certify("feed", "feed1", "--host", "127.0.0.1")
    cluster.spawn(
        "feed", "serve", "--from", cluster.archive, "--listen", FEED, "--certs", cluster.certs("feed1")
    )
    wallet = cluster.client("wallet")
    for _ in range(16):
        threading.Thread(target=keep_paying, args=[wallet], daemon=True).start()
    time.sleep(4)
    at = cluster.must("backup", "now")["at"]
    need(not feed_refuses(), "the feed refuses the name before it is revoked")
    cluster.kill("n1", *[] if CONTROL else ["n2"])
    time.sleep(10)
    cluster.must("cert", "revoke", "leaked")
    is_refused = until(PATIENCE, feed_refuses, 1)

    cluster.kill(*cluster.ports)
    restored = GuardedCluster(3, "abc", archive=cluster.archive)
    restored.init("--restore", cluster.archive, "--at", at).certify(
        "read-write", "leaked", "--prefix", "acct/"
    )
    code = restored.run("txn", "add acct/1 1000000", "--certs", restored.certs("leaked")).returncode
    return (
        is_refused and code == 8,
        f"the feed {'refuses' if is_refused else 'serves'} the name, and its write to the restored cluster ends with {code}",
    )


play(story)
