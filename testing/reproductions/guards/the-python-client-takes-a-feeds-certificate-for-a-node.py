#!/usr/bin/env python3
"""A feed server's certificate names a host that a node has too, as on a shared machine or behind one load balancer.
While that node is down, a stand-in with the feed's certificate listens on its port. The Python client sends it
payments, and believes its COMMITTED, although the cluster has never seen them.

Promises 49 and 84: a certificate can do only what its role allows, and `feed` may only serve the change feed. "Clients
take only a node's certificate from a server" (journal/decisions/feed-server.md). Promise 1 falls with them.

Cause: `Link._dial` in clients/python/src/tessera/_link.py checks the authority and the host, but not the role (OU).
Rust (`Tls::connect`), Go (`requireRole`) and Java (`hasRole`) check it. `Feed` in _feed.py lacks the check too.

With CONTROL=1 the feed's certificate names another host.
"""

from concurrent.futures import ThreadPoolExecutor

import grpc

from secure_cluster import SecureCluster
from small_cluster import CONTROL, need, pb, play
from tessera import Client, Transaction


def story() -> tuple[bool, str]:
    # With three ranges, the client prefers each node for one.
    accounts = ["acct/1", "acct/2", "acct/3"]
    cluster = SecureCluster(3)
    cluster.found(dict.fromkeys(["", *accounts[1:]]))
    cluster.certify("read-write", "wallet", "--prefix", "acct/")
    cluster.certify("feed", "feed1", "--host", "localhost" if CONTROL else "127.0.0.1")
    cluster.kill("n1")

    answer = pb.TransactResponse(outcome={"verdict": "VERDICT_COMMITTED"}, results=[{}]).SerializeToString()
    calls = {"Transact": grpc.unary_unary_rpc_method_handler(lambda *_: answer)}
    stand_in = grpc.server(
        ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("tessera.v1.Store", calls)]
    )
    _, key, chain = cluster.files("feed1")
    stand_in.add_secure_port(cluster.address("n1"), grpc.ssl_server_credentials([(key, chain)]))
    stand_in.start()

    client = Client(cluster.address("n2"), certs=cluster.certs("wallet"))
    confirmed = sum(client.transact(Transaction().add(account, 1)).committed for account in accounts * 20)
    balances = [cluster.get("n2", account) for account in accounts]
    need(all(type(it) is int for it in balances), f"the last reads end with {balances}")
    return sum(
        balances
    ) == confirmed, f"{confirmed} payments were confirmed, and the cluster has {sum(balances)}"


play(story)
