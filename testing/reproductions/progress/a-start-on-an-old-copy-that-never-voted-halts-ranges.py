#!/usr/bin/env python3
# While n2 is down, n1 crashes, and its folder is copied before it is restarted. Later the whole cluster is stopped. n2 starts
# first, and n1 is started on that old copy by mistake. It rightly votes in nothing. The operator starts it on its right folder,
# as docs/troubleshooting.md says, and starts n3. Now all three run on their latest disks, and nobody has trusted anything. But
# all ranges halt, with the untrue alarm "A node voted from an old disk", and serve nothing until an operator resumes them.
#
# Promises 10 and 12: a range commits while a majority works. Promise 47. By docs/troubleshooting.md a range halts only if an
# operator trusted an old disk, `strict-restarts` was off, or a machine was restored with its memory. The limit of promise 15
# allows n1 to set its sound disk aside, which would cost one refill and no outage.
#
# Cause: n2 has met the copy's start, which the right folder lacks. `is_exposed_by` (crates/protocol/src/member/trust/
# incarnations.rs) then halts each range in which the right folder has gone on without n2. It spares a start that lost a
# token, but not one that was barred because it was suspect.
#
# A fix: have a witness note whether the start that it met was barred from voting.
#
# CONTROL=1 leaves the start on the copy out.
import shutil
import time

from fleet import CONTROL, found, is_whole, must, not_staged, say, tessera, until, verdict

n1, n2, n3 = found("abc", "--ranges", 2)
must("put", "acct/1", 1)
n2.kill()
must("put", "acct/1", 2)
time.sleep(3)
n1.kill()
right = n1.folder
shutil.copytree(right, right + "-copy")
if not n1.start().await_ready():
    not_staged("n1 does not go on")
must("put", "acct/1", 3)
n1.stop()
n3.stop()

n2.start()
if not CONTROL:
    n1.folder = right + "-copy"
    n1.start()
    time.sleep(5)
    say("on the copy:", *(line for line in must("status").splitlines() if "ALARM" in line))
    if tessera("get", "acct/1", seconds=3)[0] == 0:
        verdict(True, "the old copy has voted")
    n1.stop()
    n1.folder = right
n1.start()
n3.start()
serves = until(lambda: tessera("get", "acct/1") == (0, "3") and is_whole(), 45)
print(must("status"))
verdict(
    not serves,
    f"all three nodes were started on their latest disks, and the cluster is {'' if serves else 'not '}whole. A read exits with {tessera('get', 'acct/1')[0]}",
)
