#!/usr/bin/env python3
# A firewall cuts one node off from its peers. The operator still reaches it. The autopilot replaces its replicas (here after
# 5 s, by default after 5 minutes). A customer's row is then deleted, and `tessera purge` exits with 0: "the deleted values
# have left the files of all 4 nodes". But the cut-off node has just rewritten the value into a new table.
#
# Promise 88 (docs/operations.md, Erase deleted rows): a purge succeeds once the old values have left every node's files,
# and names what it has left with exit code 10.
#
# Cause: `run` in crates/tessera/src/purge.rs proves that the deletions have arrived only for the present replicas. A former
# holder is taken to have dropped its rows, which it does only when it hears of the map that retires it. Neither `ask_all`
# nor `Purge::rewrite` (crates/node/src/purge.rs) looks at the epoch of the node's map, so to that node the row is still
# alive, and its compaction keeps it.
#
# A fix: put the command's epoch into PurgeRequest, and have a node wait for that map, or fail, before it rewrites.
#
# CONTROL=1 opens the firewall before the purge.
import secrets
import time

from fleet import (
    CONTROL,
    cut_off,
    files_with,
    found,
    is_whole,
    mend_network,
    must,
    not_staged,
    say,
    status,
    tessera,
    until,
    verdict,
)

*others, lonely = found("abca", "--ranges", 4)
must("settings", "--repair-after", "5s")
held = next(it for it in status()["ranges"] if lonely.name in it["replicas"] and not it.get("system"))
prefix, secret = (held["start"] or "acct/0") + "7/", secrets.token_hex(24)
must("put", prefix + "profile", secret)
for it in status()["ranges"][:-1]:
    must("put", (it["start"] or "acct/0") + "8/profile", "another customer")
# A node that still remembers an attempt is named for that reason, so this needs a quiet moment.
time.sleep(1)
if not until(lambda: "\ntessera_records 0\n" in lonely.page("/metrics")[1], 30):
    not_staged("the node does not come to rest")


def held_by_lonely(via):
    return next(it["ranges"] for it in status(via=via)["nodes"] if it["name"] == lonely.name)


cut_off(lonely)
if not until(lambda: held_by_lonely(others) == 0, 60):
    not_staged("the replicas were not replaced")
if CONTROL:
    mend_network()
    if not until(lambda: status(via=[lonely])["epoch"] == status(via=others)["epoch"] and is_whole(), 60):
        not_staged("not whole")
must("delete", prefix + "profile", via=others)
code, text = tessera("purge", "--prefix", prefix, "--timeout", "20s", via=others, seconds=200)
left = files_with(secret)
say(f"the purge exited with {code}:\n{text}")
if code not in (0, 10):
    not_staged("the purge failed")
if code == 0 and left:
    mend_network()
    until(lambda: status(via=[lonely])["epoch"] == status(via=others)["epoch"] and is_whole(), 30)
    time.sleep(10)
    say("10 s after the node is back in the cluster, the value is in", files_with(secret))
verdict(
    code == 0 and bool(left),
    f"the purge exited with {code}, and the deleted value was then in {left or 'no file'}",
)
