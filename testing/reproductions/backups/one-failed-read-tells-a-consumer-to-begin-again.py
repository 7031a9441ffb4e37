#!/usr/bin/env python3
"""A consumer calls the feed's server with a good cursor. While the server looks at the bases, a gateway before the bucket
answers one GET with a plain 404, which is not S3's NoSuchKey. The server refuses the call with OUT_OF_RANGE and the mark
of a refusal. By the guide, the consumer must now throw its copy away and begin again from an export. So it never
sees the transactions in between, although the same cursor works a moment later.

What must happen: the feed works "from any cursor and server" (promise 13). A read that failed ends the call with
UNAVAILABLE, and the client calls again.

The cause: `Bucket::failed` takes any 404 for `Missing`, `Archive::each_head` passes over that as pruned, and
`Archive::follow` then finds no base. It checks only that the label is there. In a folder, one failed `stat` hides a
base in the same way.

It needs `moto_server`. With CONTROL=1, that GET is answered with 503.
"""

from dev_cluster import (
    CONTROL,
    PORT,
    Gateway,
    listens,
    play,
    start,
    start_bucket,
    start_cluster,
    tessera,
    wait_for,
)
from tessera import Feed, Rejected

faults = []


class Flaky(Gateway):
    def interfere(self):
        if self.command == "GET" and "/bases/" in self.path and faults:
            self.answer(faults.pop(), {"content-type": "text/plain"}, b"no route to this service\n")
            return True


def story():
    archive, server = "s3://backups/ledger", f"127.0.0.1:{PORT + 80}"
    start_bucket(Flaky)
    cluster = start_cluster()
    tessera("backup", "start", "--to", archive)
    start("tessera", "feed", "serve", "--from", archive, "--listen", server)
    wait_for(lambda: listens(PORT + 80), "the feed's server")
    cursor = next(batch.cursor for batch in Feed(server) if batch.cursor)
    tessera("txn", "add alice 1")
    tessera("backup", "now")
    cluster.terminate()
    cluster.wait()

    def next_writes():
        return next(
            batch.transactions[0].writes
            for batch in Feed(server, after=cursor, prefixes="alice")
            if batch.transactions
        )

    faults.append(503 if CONTROL else 404)
    try:
        print("the consumer got", next_writes())
    except Rejected as refusal:
        print(f"the consumer was refused: {refusal}\nthe same cursor then gave {next_writes()}")
        return 1
    return 2 if faults else 0


play(story)
