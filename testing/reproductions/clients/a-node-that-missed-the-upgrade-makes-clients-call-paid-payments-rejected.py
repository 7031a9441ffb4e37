#!/usr/bin/env python3
# A cluster is upgraded while one node is down, and finalized with `--without`, as docs/operations.md (Finalize) says. The
# application begins to use `if_before`, as the guide's payments do. The absent machine comes back with the release that it
# had. Its peers shut it out, but it is still in the map, and still answers clients.
#
# It does not know the guard, and so refuses each such payment with a marked INVALID_ARGUMENT. That code speaks for all
# calls with the same request, so the client raises `Rejected` at once, even if it has already sent the payment to a sound
# node which is merely slow (here another node stalls for 300 ms now and then). That call then commits.
#
# Promise 33: `Rejected` means that the transaction was not applied, and a client never calls a paid payment unpaid.
# Promise 21: after INVALID_ARGUMENT no other call with the same request can run. Promise 120: the older release is cut off.
#
# Cause: `before_unix_ms` is a new member of `Guard.test`, so to the decoder of 0.1.0 the guard has no test, which is
# malformed. That node refuses before it looks at whether it serves. The clients take INVALID_ARGUMENT as final whatever is
# in flight (`_call.py` in Python), and `finalize` shuts the old release out of the port for peers only.
#
# A fix has to be in the clients, since the old node cannot be changed: for a request with `before_unix_ms`, take
# INVALID_ARGUMENT as speaking for that call alone, or at least never call it `Rejected` while another call is unanswered.
#
# CONTROL=1 brings the node back with the new release.
import contextlib
import signal
import threading
import time

import tessera as kv
from fleet import CONTROL, NEW, OLD, found, must, not_staged, say, until, verdict

if not OLD:
    not_staged("TESSERA_OLD is not set")
n1, n2, n3 = found("abc", "--ranges", 4, program=OLD)
n3.stop()
n3.start().await_ready()
for node in (n1, n2):
    node.stop()
    node.program = NEW
    if not node.start().await_ready():
        not_staged(f"{node.name} is not ready")
n3.kill()
must("upgrade", "finalize", "--without", "n3")
n3.program = NEW if CONTROL else OLD
n3.start()
if not until(lambda: n3.page("/livez")[0] == 200 or not n3.runs, 30):
    not_staged("n3 does not start")
say(must("upgrade", "status"))

is_on = True


def stall():
    while is_on:
        time.sleep(0.5)
        n2.process.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        n2.process.send_signal(signal.SIGCONT)


client, rejected, confirmed = kv.Client([n1.addr, n2.addr, n3.addr]), {}, 0
client.put("acct/1/balance", "1000000")
staller = threading.Thread(target=stall)
staller.start()
end = time.time() + 20
for number in range(5000):
    if time.time() > end:
        break
    row = f"acct/1/ledger/{number}"
    payment = (
        kv.Transaction()
        .if_before(int(time.time() * 1000) + 60_000)
        .add("acct/1/balance", -1)
        .add("acct/9/balance", 1)
        .put(row, "paid")
    )
    try:
        confirmed += client.transact(payment).committed
    except (kv.Rejected, kv.NotApplied) as error:
        rejected[row] = error
    except kv.Unknown:
        pass
    with contextlib.suppress(kv.Error):
        client.get("acct/1/balance")
    time.sleep(0.01)
is_on = False
staller.join()
time.sleep(2)
paid = [row for row in rejected if client.get(row)]
if rejected:
    say("the client said:", repr(next(iter(rejected.values()))))
if not confirmed and not rejected:
    not_staged("no payment got an answer")
verdict(
    bool(paid),
    f"{confirmed} payments were confirmed, and {len(rejected)} were called not applied, of which {len(paid)} were paid",
)
