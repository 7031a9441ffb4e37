#!/usr/bin/env python3
"""One range is on n1, n2 and n3, and another on n4, n5 and n6. No row is wrong. n2 is stopped for some seconds, and its range is
split meanwhile. n3 then loses its links to n1 and n2, and keeps all others. n2 starts again, and catches up by a copy.

What must happen: payments commit. n1 and n2 are a majority that works, and every node but n3 reaches both
(docs/promises.md, 7). Release 0.8.0 commits them.

What happens: for as long as the links are down, n4 to n6 get no read or write of that range answered. A payment to the other
range is never applied there, whoever coordinates it, so the payee's balance cannot be read either.

The cause: n2 is second-hand, and cannot be borne out without n3. `Agreement::is_everyone` (crates/protocol/src/agreement.rs)
believes n1 only if n3 abstains or is absent. But n3 answers the probes of n4 to n6, and `Replica::abstains`
(replica/steps/abstain.rs) does not hold for `Plight::Alone`.

CONTROL=1 leaves out the split, so n2 takes no copy.
"""

import json

from machines import CONTROL, Cluster, add, end, get, grpc, new_id, say, shell, signal, time

with Cluster("abcabc", ["--small"]) as cluster:
    n1, n2, n3, n4, n5, _ = cluster.nodes
    cluster.found("--ranges", 1, "--split-at", "x")
    cluster.command("settings", "--autopilot", "paused")
    ranges = json.loads(cluster.command("status", "--json"))["ranges"]
    for it, wanted in zip(ranges, ["n1 n2 n3", "n4 n5 n6"], strict=False):
        has, wanted = set(it["replicas"]), set(wanted.split())
        for old, new in zip(sorted(has - wanted), sorted(wanted - has), strict=True):
            cluster.command("range", "move", it["id"], "--from", old, "--to", new)
    n1.run(add(b"alice", 100), add(b"bob", 100), add(b"zoe", 100), id=new_id(b"alice"))
    time.sleep(2)
    n2.stop(signal.SIGTERM)
    if not CONTROL:
        cluster.command("range", "split", "m")
    fellows = f"{{ {n1.host}, {n2.host} }}"
    chains = " ".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; ip {side} {fellows} drop; }};"
        for hook, side in (("input", "saddr"), ("output", "daddr"))
    )
    shell(f"{n3.inside} nft 'table ip cut {{ {chains} }}'")
    n2.start()
    n2.run(add(b"carol", 1), id=new_id(b"carol"))
    time.sleep(10)
    say("n2 has installed", n2.count("copy_installed"), "copies")
    failed = []
    for name, node, operations, home in [
        ("a write", n1, [add(b"bob", 1)], b"bob"),
        ("a write", n4, [add(b"bob", 1)], b"bob"),
        ("a read", n4, [get(b"bob")], None),
        ("a payment", n1, [add(b"alice", -1, True), add(b"zoe", 1, True)], b"alice"),
        ("a read of the payee", n5, [get(b"zoe")], None),
        ("a payment back", n4, [add(b"alice", 1, True), add(b"zoe", -1, True)], b"zoe"),
    ]:
        answer = node.call(*operations, id=home and new_id(home), seconds=6)
        has_failed = isinstance(answer, grpc.RpcError)
        say(f"{name} through {node.name}:", answer.code().name if has_failed else "answered")
        failed += [f"{name} through {node.name}"] * has_failed
    end(1, f"no answer to {', '.join(failed)}") if failed else end(0, "all calls are answered")
