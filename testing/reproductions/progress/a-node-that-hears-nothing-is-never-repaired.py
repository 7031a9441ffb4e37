#!/usr/bin/env python3
# A firewall shuts one node's port for peers, while its own connections outwards still work. It answers nobody, votes in
# nothing and misses every write. But the autopilot never replaces its replicas, although its zone has another node, so its
# ranges live on two replicas for as long as this lasts. `tessera status` shows it as active and serving, with no flag.
#
# Promise 42 (docs/operations.md, The autopilot): `repair` replaces the replicas of a node that stays silent. Promise 47.
#
# Cause: its peers find it down and report it (`Member::watch`). But `judge_suspects` in
# crates/protocol/src/member/autopilot.rs clears a suspect as soon as any packet comes from it (`heard_at`), and a deaf node
# sends a probe four times a second.
#
# A fix: clear a suspect only on an echo. The node's own `Health::Up` comes from its old map, and must not undo the verdict.
#
# CONTROL=1 shuts the node off in both directions.
import time

from fleet import BEGAN, CONTROL, cut_off, found, must, not_staged, status, tessera, until, verdict

*others, deaf = found("abca", "--ranges", 4)
must("settings", "--repair-after", "5s")
cut_off(deaf, both_ways=CONTROL)


def held():
    for key in ("acct/1", "acct/3", "acct/6", "acct/9"):
        tessera("put", key, time.time(), via=others)
    return next(it["ranges"] for it in status(via=others)["nodes"] if it["name"] == deaf.name)


if not held():
    not_staged("the node holds nothing")
is_repaired = until(lambda: held() == 0, 100, 1)
print(must("status", via=others))
verdict(
    not is_repaired, f"with repair-after 5s, the node holds {held()} ranges after {time.time() - BEGAN:.0f} s"
)
