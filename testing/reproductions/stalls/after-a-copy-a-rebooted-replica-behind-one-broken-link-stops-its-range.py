#!/usr/bin/env python3
"""Three nodes run, and no row is wrong. n2 is stopped for some seconds, and the range is split meanwhile. n3's machine then
reboots without a clean stop, and comes back without its link to n2. n2 starts again, and catches up by a copy.

What must happen: calls are answered. n1 and n2 are a majority that works and reaches each other, and neither has rebooted
(docs/promises.md, 7). Release 0.8.0 answers them.

What happens: n1, which reaches everyone, answers no read or write while the link is down. Killing n3 ends that.

The cause: n2 is second-hand, so `Agreement::is_everyone` (crates/protocol/src/agreement.rs) believes n1 only if n3 abstains or
is absent. n3 waits for n2 before it is vouched for, and answers n1's probes meanwhile. But `Replica::abstains`
(replica/steps/abstain.rs) holds only for a replica that is vouched for.

CONTROL=1 leaves out the split, so n2 takes no copy.
"""

from machines import CONTROL, Cluster, add, end, get, grpc, new_id, say, shell, signal, time

with Cluster("abc", ["--small"]) as cluster:
    n1, n2, n3 = cluster.nodes
    anchors = f"{cluster.folder}/anchors"
    shell(f"mkdir {anchors}")
    n3.flags += ["--anchors", anchors]
    cluster.found("--ranges", 1)
    cluster.command("settings", "--autopilot", "paused")
    n1.run(add(b"bob", 100), id=new_id(b"bob"))
    time.sleep(2)
    n2.stop(signal.SIGTERM)
    if not CONTROL:
        cluster.command("range", "split", "m")
    n3.stop()
    shell(f"rm -r {anchors}/*")
    chain = f"chain in {{ type filter hook input priority 0; ip saddr {n2.host} drop; }};"
    shell(f"{n3.inside} nft 'table ip cut {{ {chain} }}'")
    n3.start()
    n2.start()
    time.sleep(15)
    say("n2 has installed", n2.count("copy_installed"), "copies")

    def failures():
        for node in n1, n2:
            answers = {"write": node.call(add(b"bob", 1), id=new_id(b"bob")), "read": node.call(get(b"bob"))}
            for kind, answer in answers.items():
                if isinstance(answer, grpc.RpcError):
                    yield f"a {kind} through {node.name} gets {answer.code().name}"

    failed = list(failures())
    n3.stop()
    time.sleep(2)
    say("failures once n3 is killed:", list(failures()))
    end(1, ", ".join(failed)) if failed else end(0, "all calls are answered")
