#!/usr/bin/env python3
# An admin tries a restore from a URL that the new nodes do not accept, and is refused. Their audit logs have `asked`,
# without the URL, and no `failed`, so by the documents it "may have taken effect". `tessera check` and `tessera backup
# now`, which succeed, get no `done`.
#
# What must happen: a node logs "`asked` before it starts, and then `done`, `failed` or `unconfirmed`"
# (docs/security.md, The audit log).
#
# Cause: `Caller::note` (crates/server/src/caller.rs), which `load`, `compare`, `cut_now` and `write_base` use, never
# writes a second line. A fix: log how such a call failed or a load ended, and name the load's URL.
#
# The verdict rests on the restore alone. With CONTROL=1 the refused action is `backup start`.
import time

from tls_cluster import ARCHIVES, CONTROL, DIR, audit, authority, end, found, must, not_staged, serve, tessera

URL, OLD, NEW = f"{ARCHIVES}/a", (1, 2, 3), (4, 5, 6)
authority()
found()
must("put", "acct/1", 100)
must("backup", "start", "--to", URL)
must("check")
must("backup", "now")


def told(n, words):
    return [line["message"] for line in audit(f"n{n}") if words in line.get("action", "")]


print("backup now:", [told(n, "backup now") for n in OLD])
for n in NEW:
    serve(n, seeds=NEW)
words, via, action = (
    (("backup", "start", "--to", f"file://{DIR}/elsewhere"), OLD, "elsewhere")
    if CONTROL
    else (("init", "--restore", URL), NEW, "restore")
)
code, text = tessera(*words, via=via)
if code != 4:
    not_staged(f"it was not refused: {text}")
time.sleep(2)
lines = [told(n, action) for n in via]
print("the refused action:", lines)
if not any(lines) or any(one[-1:] == ["asked"] for one in lines):
    end(1, "BUG: an action that was refused has no `failed` in the audit log")
end(0, "the audit log says that the action failed")
