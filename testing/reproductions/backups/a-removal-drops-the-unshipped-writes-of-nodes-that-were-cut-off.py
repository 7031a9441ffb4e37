#!/usr/bin/env python3
"""Under TLS the bucket is away. n1 to n3 have an unshipped payment, and each is down while it is drained onto n5 to n7.
They come back cut off from those, together with n4, which never had the payment. n4 dies and is removed. Nothing is forced.

What must happen: n4 could have forged their logs, so they set those aside in the archive. `tessera status` and the feed tell of
the gap, and `tessera backup doubted --accept` fills it.

What happened: they dropped their logs as they heard of the removal, and nothing told of the gap.

DISCARD=1 deletes the doubted writes instead. The alarm then ends, and the gap stays.
"""

import base64
import os
import subprocess
import time

os.environ["TLS"] = "1"
from bucket import Bucket
from fleet import DIR, NEW, Node, found, mend_network, must, nft, not_staged, say, status, until, verdict

URL, FLAGS = "s3://backups/ledger", ["--archives", "s3://backups"]


def archive(*words):
    done = subprocess.run([NEW, *words, "--from", URL], capture_output=True, text=True, timeout=120)
    say(*words, "->", done.returncode, (done.stdout + done.stderr).strip()[-700:])
    return done.returncode, done.stdout + done.stderr


def has_alarm():
    return (status("--probe", via=new) or {}).get("archive", {}).get("has_doubted_gap")


os.makedirs(f"{DIR}/s3/backups")
bucket = Bucket(f"{DIR}/s3", 1e9)
old = found("abc", "--ranges", 2, flags=FLAGS)
must("settings", "--autopilot", "paused")
must("backup", "start", "--to", URL, "--tick", "200ms")
bucket.is_away = True
time.sleep(2)
must("put", "acct/alice", 100)
time.sleep(2)
old_way = os.environ["AWS_ENDPOINT_URL"]
Bucket(f"{DIR}/s3", 1e9)
n4, *new = [Node(4 + n, zone, NEW, FLAGS) for n, zone in enumerate("aabc")]
if not all(node.start().await_ready() for node in [n4, *new[1:]]):
    not_staged("the new nodes are not ready")
for node in old:
    node.stop()
    must("node", "drain", node.name, seconds=120)
# n4 will tell the others of this restart, for which they then have only its word.
new[1].stop()
new[1].start().await_ready()
new[0].start().await_ready()
must("node", "drain", "n4", seconds=120)
time.sleep(3)
os.environ["AWS_ENDPOINT_URL"] = old_way

rules = ""
for ours, theirs in (([*old, n4], new), (new, [*old, n4]), (old, old)):
    groups = ", ".join(str(it.group) for it in ours)
    ports = ", ".join(str(11001 + 3 * it.slot) for it in theirs)
    rules += f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} drop; "
nft(f"table ip story {{ chain out {{ type filter hook output priority 0; {rules} }}; }}")
for node in old:
    node.start()
time.sleep(10)
n4.kill()
must("node", "remove", "n4", via=new)
mend_network()
if not all(node.await_ready() for node in old):
    not_staged("the old nodes do not come back")
time.sleep(3)
bucket.is_away = False

if not until(
    lambda: (
        has_alarm()
        or subprocess.run([NEW, "backup", "verify", "--from", URL], capture_output=True).returncode == 0
    ),
    30,
    1,
):
    verdict(True, f"no alarm tells of the gap: {archive('backup', 'verify')[1]}")
if not has_alarm():
    not_staged("some node has kept its log")
say(must("status", "--probe", via=new))
for words in ["feed"], ["backup", "verify"]:
    code, text = archive(*words)
    if code == 0 or "tessera backup doubted" not in text:
        verdict(True, f"{words} does not say what to do")
alice = base64.b64encode(b"acct/alice").decode()
if (
    alice not in archive("backup", "doubted", "--writes")[1]
    or "cover all" not in archive("backup", "doubted")[1]
):
    verdict(True, "the payment is not among the doubted writes")
discards = bool(os.environ.get("DISCARD"))
if archive("backup", "doubted", "--discard" if discards else "--accept")[0] or not until(
    lambda: has_alarm() is False, 30
):
    verdict(True, "the alarm does not end")
now = "".join(filter(str.isdigit, must("backup", "now", "--json", via=new).splitlines()[-1]))
code, text = archive("feed", "--until", now)
if discards:
    verdict(code != 4 or "--acknowledge" not in text, "the feed stops at the gap")
verdict(
    code != 0 or alice not in text or archive("backup", "verify")[0] != 0, "the accepted writes fill the gap"
)
