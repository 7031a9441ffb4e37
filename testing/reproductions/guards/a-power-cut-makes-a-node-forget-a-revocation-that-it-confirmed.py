#!/usr/bin/env python3
"""An admin's certificate is revoked, and every node confirms that. Then the power fails. One node is back before the others.

What must happen: a certificate can do "nothing once it is expired or revoked" (docs/promises.md, 14). Only a node that has not
heard is excused, and `tessera cert revoke` names those. It has named none.

What happens: until it hears from a peer, the node serves the revoked admin again. Such a node is just the one on which
`Overrule` (`tessera node trust`) needs no other node.

The cause: `unconfirmed` (crates/tessera/src/cert/revoke.rs) asks with `Status`, which answers from memory, and not with
`Confirm`. And `Member::enter` (crates/protocol/src/member/epochs.rs) syncs a map at once only if it shuts a node out.
On an idle node any other waits for up to 5 s.

A fix: call `sync_map` when the revoked names change, and have the command use `Confirm`. CONTROL=1 waits 8 s before the cut.
"""

import json
import os
import time

import grpc

from power_cuts import CONTROL, FOLDER, Fleet, end, must, power_cut, run, until
from tessera._wire import admin_pb2 as A

os.chdir(FOLDER)
fleet = Fleet(7, starts=False)
must(run("cert", "ca")), must(run("cert", "admin", "alice")), must(run("cert", "admin", "bob"))
for node in fleet:
    must(run("cert", "node", node.name, "--host", "127.0.0.1"))
    node.flags += ["--certs", f"certs/{node.name}"]
fleet.start()
must(fleet.run("init", "--ranges", 1, "--certs", "certs/alice")), time.sleep(5)
if json.loads(must(fleet.run("cert", "revoke", "bob", "--json", "--certs", "certs/alice")))["unconfirmed"]:
    end(2, "a node did not confirm the revocation")
time.sleep(8 * CONTROL), power_cut(fleet)


def serves(node, who):
    files = [open(f"certs/{who}/{name}", "rb").read() for name in ("ca.crt", "tls.key", "tls.crt")]
    with grpc.secure_channel(
        node.addr, grpc.ssl_channel_credentials(*files), [("grpc.enable_http_proxy", 0)]
    ) as channel:
        return (
            not channel.unary_unary("/tessera.v1.Admin/Status", A.StatusRequest.SerializeToString)
            .future(A.StatusRequest(), 5)
            .exception()
        )


forgetful = []
for node in fleet:
    node.start()
    until(lambda node=node: serves(node, "alice"), 30) or end(2, f"{node.name} does not start")
    time.sleep(1)
    forgetful += [node.name] * serves(node, "bob")
    node.stop()
end(
    *(
        (1, f"{forgetful} serve the revoked admin")
        if forgetful
        else (0, "every node refuses the revoked admin")
    )
)
