#!/usr/bin/env python3
# One replica, W, has a wrong balance with valid checksums. All nodes are up throughout, and nothing else fails. An operator
# orders two moves of the range: from W to L, and from B to W. The second is refused while the first runs ("already
# changing; wait for that to end"), so the operator's script repeats it until it is taken. Then Alice overdraws her account.
#
# What must happen: the overdraft is declined. One wrong replica makes no money, and while all replicas are up a move gives a
# wrong row no second vote (docs/promises.md, 12; docs/internals, W3).
#
# Cause: `Amender::draft` may put `Change::Settled`, which ends the first move, and the second `Change::Move` into one epoch,
# and `Draft::begin_move` (map/src/change/ranges.rs) allows that. W is then a holder in both epochs, so `Replicas::follow_map`
# keeps its replica, and does not clear its rows. It is a learner that is already filled, and takes no copy. Its `Vetting`
# dates from its start or its last copy, so after 30 s `Vetting::next` (replica/catch_up/vetting.rs) has lost patience before it
# begins. L has copied W uncompared, since W was its leaver. So W and L are a majority with one history.
#
# Fix: refuse a move to a node that was a holder in the last published epoch, as `settled` does with `published`, and begin a
# new `Vetting` in `Replica::follow` whenever the node is the learner of another move than before.
#
# The pair of moves is repeated until both changes fall into one epoch. CONTROL=1 orders the second move only when the first
# has ended. It needs Python's xxhash.
import os
import threading
import time

from planted_cluster import CONTROL, damaged, end, log, must, plant, serve, status, tessera, until

CALLERS, BALANCE, WRONG, AMOUNT = int(os.environ.get("CALLERS", 6)), 1000123, 9000123, 5000000
for n in (1, 2, 3, 4):
    serve(n)
RANGES = 12
must("init", "--ranges", RANGES)
must("settings", "--autopilot", "paused")
began = time.time()


def replicas(range_id):
    return {
        int(name[1:])
        for one in status("--all")["ranges"]
        if one["id"] == range_id
        for name in one["replicas"]
    }


def alice(range_id):
    return f"acct/{(range_id - 1) * 10**8 // RANGES + 1000:08}"


def move(range_id, leaver, learner):
    return tessera("range", "move", range_id, "--from", f"n{leaver}", "--to", f"n{learner}", via=[1])[0]


def insist(range_id, leaver, learner, done):
    limit = time.time() + 30
    while not done.is_set() and time.time() < limit:
        if move(range_id, leaver, learner) == 0:
            done.set()


# Each range is one try, with one wrong replica of its own, on n2.
W, ranges = 2, [range_id for range_id in range(1, RANGES + 1) if 2 in replicas(range_id)]
for range_id in ranges:
    must("put", alice(range_id), BALANCE + range_id)
time.sleep(2)
for range_id in ranges:
    plant(W, alice(range_id).encode(), b"%d" % (BALANCE + range_id), b"%d" % (WRONG + range_id))
wrong = dict.fromkeys(ranges, W)
tries, spread = 0, None
while not spread and time.time() - began < 100:
    time.sleep(31)  # Any replica that is not brand new will do.
    for range_id, w in wrong.items():
        if damaged(range_id) != [w]:
            continue
        holders, done = replicas(range_id), threading.Event()
        (outsider,), b = {1, 2, 3, 4} - holders, min(holders - {w})
        callers = [threading.Thread(target=insist, args=(range_id, b, w, done)) for _ in range(CALLERS)]
        epoch = status()["epoch"]
        if CONTROL and move(range_id, w, outsider) != 0:
            end(2, "the first move failed")
        for caller in callers:
            caller.start()
        if not CONTROL:
            move(range_id, w, outsider)
        for caller in callers:
            caller.join()
        if not done.is_set() or not until(lambda: not status()["moves"], 30):
            end(2, "the moves did not end")
        tries, wrong[range_id], named = tries + 1, outsider, damaged(range_id)
        print(
            f"range {range_id}: n{w} was wrong; moved n{w} to n{outsider}, then n{b} to n{w}, in {status()['epoch'] - epoch} epochs; the check now blames {named}"
        )
        if set(named) - {outsider, w}:
            spread = range_id
            break
if not tries:
    end(2, "no range had its wrong row")

range_id = spread or ranges[0]
code, text = tessera(
    "txn", f"if {alice(range_id)} >= {AMOUNT}", f"add {alice(range_id)} -{AMOUNT}", f"add bob {AMOUNT}"
)
print(f"Alice has {BALANCE + range_id}, and pays {AMOUNT}: {text.strip()}")
time.sleep(15)
print(tessera("check", "--range", range_id)[1].strip())
for line in [line for line in log(1).splitlines() + log(3).splitlines() if "has a wrong row" in line][:1]:
    print(line)
left, paid = must("get", alice(range_id)).strip(), tessera("get", "bob")
if code == 0 or paid[0] == 0 or left != str(BALANCE + range_id):
    end(
        1,
        f"BUG after {tries} pairs of moves: the overdraft was committed; Alice has {left} and Bob {paid[1].strip()}",
    )
if code != 6:
    end(2, "the payment got no verdict")
end(0, f"right: after {tries} pairs of moves the overdraft is declined, and Alice has {left}")
