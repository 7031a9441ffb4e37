#!/usr/bin/env python3
"""A node starts, as its own user, while its certificate is renewed with `give_certs` of docs/operations.md: `tar -x && chown -R`.

What must happen: it serves, or exits with a code after which the unit starts it again (CHANGELOG.md on code 72; promise 12).

What happened: it exits with 78, and systemd leaves it down. `tar` unlinks each file before it writes it, and the key is not the
node's until `chown` has run. Only a key that does not fit gives 72, which is the smallest part of that time.

Cause: `Files::read` in crates/access/src/credentials.rs makes every failure `Error::Unusable`, as `Credentials::new` does an empty file.

CONTROL=1 starts the node only when the renewal has ended.
"""

import collections
import os
import random
import subprocess
import time

from fleet import CONTROL, DIR, NEW, certify, not_staged, say, verdict

os.chmod(DIR, 0o755)
os.makedirs(f"{DIR}/etc")
os.makedirs(f"{DIR}/data")
os.chown(f"{DIR}/data", 65534, 65534)
GIVE = f"tar -C {DIR}/certs/n1 -c ca.crt tls.crt tls.key | sh -c 'tar -C {DIR}/etc -x && chown -R 65534:65534 {DIR}/etc'"
SERVE = [
    "setpriv",
    "--reuid=65534",
    "--regid=65534",
    "--clear-groups",
    NEW,
    "serve",
    "--name",
    "n1",
    "--small",
]
SERVE += [
    "--data-dir",
    f"{DIR}/data",
    "--anchors",
    f"{DIR}/data",
    "--certs",
    f"{DIR}/etc",
    "--listen",
    "127.0.0.1:11003",
]
certify("ca")
certify("node", "n1", "--host", "127.0.0.1")
subprocess.run(GIVE, shell=True, check=True)
ends = collections.Counter()
for _ in range(300):
    certify("node", "n1", "--host", "127.0.0.1")
    if CONTROL:
        subprocess.run(GIVE, shell=True, check=True)
    node = subprocess.Popen(SERVE, stderr=subprocess.PIPE, text=True)
    if not CONTROL:
        time.sleep(random.random() * 0.05)
        subprocess.run(GIVE, shell=True, check=True)
    line = node.stderr.readline()
    if "cannot use" in line:
        ends[node.wait(), line.replace(DIR, "").split(";")[0]] += 1
    else:
        ends[0, "it starts"] += 1
    node.kill(), node.wait(), node.stderr.close()
for (code, words), count in ends.most_common():
    say(count, "times:", code, words)
if not ends[0, "it starts"]:
    not_staged("the node never starts")
final = sum(count for (code, _), count in ends.items() if code == 78)
verdict(final > 0, f"{final} of 300 starts ended with 78, after which systemd leaves the node down")
