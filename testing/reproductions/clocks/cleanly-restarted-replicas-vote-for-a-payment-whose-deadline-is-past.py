#!/usr/bin/env python3
"""Three nodes run in three zones. One machine is paused for eight seconds with both its clocks, as a virtual machine is. The
clocks of the others are right. Captures are first sent to it six seconds after their deadline. It resumes, and is killed
before its links work again. The two others are restarted with SIGTERM, as `systemctl restart` does. No machine reboots, all
anchors are there, and no disk loses anything.

What must happen: the captures commit nothing. "A call that is sent over 0.1 s after its `before_unix_ms` commits nothing", as
long as every majority has a clock that is not slow. Only a replica with an unproven disk is excused (docs/promises.md, 10).

What happens: the captures commit, with timestamps from before the pause. A clean stop is worse than a kill.

The cause: `Recollection::has_lost_nothing` (replica/restart/recollection/adoption.rs) is false for a whole disk whose token
is not yet used up. But the recollection does not wait for the token once all voters have answered, and the token needs the
system range, which is recollecting too. So both replicas follow the slow clock's vote.

CONTROL=1 restarts the two with SIGKILL.
"""

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, put, say, signal, stamp_ms, time

with Cluster("abc", preload=True) as cluster:
    cluster.found()
    *sound, paused = cluster.nodes
    holds = [b"acct/%08d/hold" % (1 + 12_500_000 * number) for number in range(8)]
    for hold in holds:
        paused.run(put(hold, b"30"), id=new_id(hold))
    until = now_ms() + 4000
    time.sleep(2)
    paused.lose(100)
    paused.process.send_signal(signal.SIGSTOP)
    since = time.monotonic()
    time.sleep(8)
    for node in sound:
        node.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGTERM)
    for node in sound:
        node.process.wait(30)
        node.lose(100)
    sent = now_ms()
    requests = [
        pb.TransactRequest(
            id=new_id(hold), guards=[pb.Guard(before_unix_ms=until)], operations=[add(hold, -30)]
        )
        for hold in holds
    ]
    calls = [paused.transact.future(request, timeout=10) for request in requests]
    time.sleep(0.2)
    paused.set(wall=since - time.monotonic(), monotonic=since - time.monotonic())
    paused.process.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    paused.stop()
    paused.set()
    for node in cluster.nodes:
        node.lose(0)
    paused.start()
    time.sleep(1.5)
    for node in sound:
        node.start()
    time.sleep(4)
    outcomes = [sound[0].run(*it.operations, guards=it.guards, id=it.id).outcome for it in requests]
    paid = [outcome for outcome in outcomes if outcome.verdict == pb.VERDICT_COMMITTED]
    say(f"{len(paid)} of {len(outcomes)} captures committed")
    if paid:
        end(
            1,
            f"a capture that was first sent {sent - until} ms after its deadline committed, stamped {sent - stamp_ms(paid[0])} ms before it was sent",
        )
    end(0, "every late capture was declined")
