#!/usr/bin/env python3
"""A first call of `read_then_write` under a saved id returns a transaction that only reads: if the account is open, get
its balance. Another process opens the account just then, and one answer is lost with its connection. The receipt is
COMMITTED, and has no results.

Promise 34: a read-only transaction always has its results.

Cause: `Tries._commit` (clients/python/src/tessera/_tries.py), and its like in the other three clients, runs the read
first without the id, and gives those results to a committed replay. It never looks at that read's verdict, and a read
whose guard has failed has none.

CONTROL=1 loses no answer.
"""

import time

import grpc

from scene import CONTROL, Cluster, Proxy, background, end
from tessera import Client, RequestId, Transaction
from tessera._wire import tessera_pb2

proxies = [Proxy(7700 + number, lambda number=number: 7401 + 10 * number) for number in (1, 2, 3)]
cluster = Cluster(advertise=lambda number: proxies[number - 1].address)
client = Client(proxies[0].address, slow=2)  # So that the delays below cause no resend.
client.put("acct/17", "500")


def hold(requests=False, answers=False):
    for proxy in proxies:
        proxy.holds_requests |= requests
        proxy.holds_answers, proxy.holds_requests = answers, requests


def meanwhile():
    time.sleep(0.3)
    # The read without the id has run. Its answer may pass, and the next request waits.
    hold(requests=True)
    opening = tessera_pb2.TransactRequest(
        id={"home_key": b"open/17", "uuid": RequestId.new("open/17").uuid.bytes},
        operations=[{"put": {"key": b"open/17", "value": b"yes"}}],
    )
    with grpc.insecure_channel(cluster.address(1), [("grpc.enable_http_proxy", 0)]) as direct:
        direct.unary_unary("/tessera.v1.Store/Transact")(opening.SerializeToString())
    time.sleep(0.2)
    hold(answers=not CONTROL)
    time.sleep(0.3)
    for proxy in [] if CONTROL else proxies:
        proxy.reset()
    hold()


def decide(reads):
    account = reads.get("customer/alice")
    hold(answers=True)
    background(meanwhile)
    return Transaction().if_exists("open/17").get(account)


client.put("customer/alice", "acct/17")
receipt = client.read_then_write(decide, id=RequestId.new("acct/17"))
end(
    int(receipt.committed and not receipt.results),
    f"{receipt.verdict.name}, with {len(receipt.results)} results",
)
