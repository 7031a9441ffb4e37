#!/usr/bin/env python3
"""Under TLS the bucket is away. n1 is down, with an unshipped payment, while n1 to n3 are drained onto n4 to n6.
n1 comes back, and reaches only n2 and n3. Those two die, and `node remove` lets both go, since n1 has every write.

What must happen: n1 ships the payment, or the removal is refused. Nothing is forced.

What happens: n1 voids its log as it hears of the removal, and the archive has a gap.

CONTROL=1 mends the links before the removals. PLAIN=1 has the same steps without TLS.
"""

import os
import subprocess
import time

if not os.environ.get("PLAIN"):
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
n1.stop()
for node in old:
    must("node", "drain", node.name, seconds=120)
new[0].stop()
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
time.sleep(8)
n2.kill()
n3.kill()
if CONTROL:
    mend_network()
    time.sleep(10)
say("node remove n2:", tessera("node", "remove", "n2", via=new))
code, text = tessera("node", "remove", "n3", via=new)
say("node remove n3:", code, text)
if code == 4:
    verdict(False, "the removal was refused")
if code != 0:
    not_staged(text)
mend_network()
if not n1.await_ready():
    not_staged("n1 does not come back")
time.sleep(5)
bucket.is_away = False
time.sleep(15)
done = subprocess.run([NEW, "backup", "verify", "--from", URL], capture_output=True, text=True)
if done.returncode != 0 and "lacks the writes" not in done.stderr:
    not_staged(done.stderr)
verdict(done.returncode != 0, done.stderr.strip() or done.stdout.strip())
