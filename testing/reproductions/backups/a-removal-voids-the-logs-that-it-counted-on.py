#!/usr/bin/env python3
"""Under TLS, n1 to n3 cannot reach the bucket. They are drained onto n4 to n6, and keep their unshipped payments.
The old machines then lose their links to the new ones, and n1 and n2 are restarted. n3 dies. `node remove n3` succeeds, since
n1 and n2 have every write. Then the links and the bucket come back. No disk but n3's is touched, and nothing is forced.

What must happen: n1 and n2 ship the payments (docs/backup.md, When the archive is away; P13).

What happened: both voided their change logs as they heard of the removal. The archive had a gap.

The cause: n3 had told them of a restart while they were out of touch, so they doubted even what they had logged long before.

CONTROL=1 mends the links just before n3 is removed.
"""

import os
import subprocess
import time

os.environ["TLS"] = "1"
from bucket import Bucket
from fleet import CONTROL, DIR, NEW, Node, found, mend_network, must, nft, not_staged, say, tessera, verdict

URL, FLAGS = "s3://backups/ledger", ["--archives", "s3://backups"]
os.makedirs(f"{DIR}/s3/backups")
bucket = Bucket(f"{DIR}/s3", 1e9)
old = n1, n2, n3 = found("abc", "--ranges", 2, flags=FLAGS)
must("backup", "start", "--to", URL)
bucket.is_away = True
time.sleep(2)
must("put", "acct/alice", 100)
time.sleep(2)
old_way = os.environ["AWS_ENDPOINT_URL"]
Bucket(f"{DIR}/s3", 1e9)
new = [Node(4 + n, zone, NEW, FLAGS).start() for n, zone in enumerate("abc")]
if not all(node.await_ready() for node in new):
    not_staged("the new nodes are not ready")
for node in old:
    must("node", "drain", node.name)

n1.stop(), n2.stop(), new[0].stop()
new[0].start().await_ready()
os.environ["AWS_ENDPOINT_URL"] = old_way
time.sleep(3)
rules = ""
for ours, theirs in ((old, new), (new, old)):
    groups, ports = (
        ", ".join(str(it.group) for it in ours),
        ", ".join(str(11001 + 3 * it.slot) for it in theirs),
    )
    rules += f"meta skgid {{ {groups} }} tcp dport {{ {ports} }} drop; "
nft(f"table ip story {{ chain out {{ type filter hook output priority 0; {rules} }}; }}")
n1.start()
time.sleep(4)
n1.stop(), n2.start()
time.sleep(4)
n1.start()
time.sleep(4)
n3.kill()
if CONTROL:
    mend_network()
    time.sleep(10)
code, text = tessera("node", "remove", "n3", via=new)
say("node remove n3:", code, text)
if code == 4:
    verdict(False, "the removal was refused")
if code != 0:
    not_staged(text)
mend_network()
if not all(node.await_ready() for node in (n1, n2)):
    not_staged("n1 and n2 do not come back")
time.sleep(5)
bucket.is_away = False
time.sleep(15)
done = subprocess.run([NEW, "backup", "verify", "--from", URL], capture_output=True, text=True)
if done.returncode != 0 and "lacks the writes" not in done.stderr:
    not_staged(done.stderr)
verdict(done.returncode != 0, done.stderr.strip() or done.stdout.strip())
