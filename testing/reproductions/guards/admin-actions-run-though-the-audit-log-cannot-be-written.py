#!/usr/bin/env python3
# The program that collects the nodes' logs has ended, so no node can write a line. `tessera range split` is rightly
# refused. But `tessera backup now --base` has the nodes write all their rows to the archive, `tessera check` runs, and
# `tessera init --restore` has empty nodes load all of an archive's rows onto their disks (only its last step, the
# founding, is refused). No log will ever tell of any of it.
#
# What must happen: "Every admin action is logged before it starts" (docs/promises.md), and "a node that cannot write the
# first line within two seconds refuses the action" (docs/security.md, The audit log).
#
# Cause: `compare`, `cut_now`, `write_base` and `load` (crates/server/src/admin.rs) use `Caller::note`, which is meant for
# calls that change nothing, and does not wait for its line. A fix: `note` waits as `administer` does, and refuses.
#
# The verdict rests only on the two actions that write rows. With CONTROL=1 the logs stay open, and must have the lines.
import glob
import os
import subprocess as sp
import time

from tls_cluster import ARCHIVES, CONTROL, audit, authority, end, must, not_staged, serve, spawned, tessera


def serve_with_collector(n, seeds):
    collector = sp.Popen(["cat"], stdin=sp.PIPE, stdout=open(f"n{n}.log", "a"))
    spawned.append(collector)
    collectors.append(collector)
    serve(n, "--archives", ARCHIVES, seeds=seeds, stderr=collector.stdin)


OLD, NEW, collectors, SECRET = (1, 2, 3), (4, 5, 6), [], os.urandom(24).hex()
authority()
for members in OLD, NEW:
    for n in members:
        serve_with_collector(n, members)
must("init", "--ranges", 1)
must("put", "salaries/1", SECRET)
must("backup", "start", "--to", f"{ARCHIVES}/a")
time.sleep(3)


def bases():
    return set(glob.glob("archives/a/bases/*"))


def lines(members):
    return [line for n in members for line in audit(f"n{n}")]


earlier_bases, earlier_lines = bases(), len(lines(OLD))
if not CONTROL:
    for collector in collectors:
        collector.kill()
        collector.wait()
    code, text = tessera("range", "split", "m", timeout=40)
    print("range split:", code, text[-160:])
    if code == 0:
        end(1, "BUG: a range was split with no line in any audit log")

for words, via in (
    (("backup", "now", "--base"), OLD),
    (("check",), OLD),
    (("init", "--restore", f"{ARCHIVES}/a"), NEW),
):
    code, text = tessera(*words, via=via, timeout=40)
    print(" ".join(words[:3]), "->", code, text.splitlines()[-1][-200:] if text else "")
time.sleep(1)
loaded = [n for n in NEW if sp.run(["grep", "-rqaF", SECRET, f"n{n}"]).returncode == 0]
unlogged = []
if bases() - earlier_bases and len(lines(OLD)) == earlier_lines:
    unlogged.append(f"{len(bases() - earlier_bases)} parts of a new base were written")
if any(not audit(f"n{n}") for n in loaded):
    unlogged.append(f"{len(loaded)} empty nodes loaded the archive's rows")
if unlogged:
    end(1, f"BUG: with no line in any audit log, {' and '.join(unlogged)}")
if CONTROL and not loaded:
    not_staged("the restore left no rows to find")
end(0, "nothing was done that the audit log lacks")
