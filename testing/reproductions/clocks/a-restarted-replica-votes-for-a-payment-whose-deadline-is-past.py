#!/usr/bin/env python3
"""Three nodes run in three zones. One machine is paused for eight seconds with both its clocks, as a virtual machine is. The
clocks of the others are right. Captures are first sent to it six seconds after their deadline. It resumes, and is killed
before its links work again. Then it starts again while a sound node is restarted too, and the third is away for a moment.
No disk loses anything.

What must happen: the captures commit nothing. "A call that is sent over 0.1 s after its `before_unix_ms` commits nothing, even
if its node was restarted or suspended, or has a slow clock", as long as every majority has a clock that is not slow
(docs/promises.md, 10).

What happens: the captures commit, with timestamps from before the pause.

The cause: `Recollection::adopt_votes` (replica/restart/recollection.rs) has every restarted replica cast the votes that its peers
have cast, by `cast_belated`, which asks no `deadline::objection`. So the one vote of the slow machine becomes a quorum.
`owes_vote` holds for a whole disk too, after any restart.

CONTROL=1 does not restart the sound node.
"""

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, put, say, signal, stamp_ms, time

with Cluster("abc", preload=True) as cluster:
    cluster.found()
    third, sound, paused = cluster.nodes
    holds, until = [b"acct/%08d/hold" % (1 + 12_500_000 * number) for number in range(8)], now_ms() + 4000
    for hold in holds:
        paused.run(put(hold, b"30"), id=new_id(hold))
    time.sleep(2)
    paused.lose(100)
    paused.process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    paused.set(wall=-8, monotonic=-8)
    for node in sound, third:
        node.lose(100)
    sent = now_ms()
    requests = [
        pb.TransactRequest(
            id=new_id(hold), guards=[pb.Guard(before_unix_ms=until)], operations=[add(hold, -30)]
        )
        for hold in holds
    ]
    calls = [paused.transact.future(request, timeout=10) for request in requests]
    time.sleep(0.05)
    paused.process.send_signal(signal.SIGCONT)
    time.sleep(0.06)
    paused.stop()
    paused.set()
    if not CONTROL:
        sound.stop()
        sound.start()
    paused.start()
    for node in sound, paused:
        node.lose(0)
    time.sleep(6)
    third.lose(0)
    outcomes = [sound.run(*it.operations, guards=it.guards, id=it.id).outcome for it in requests]
    paid = [outcome for outcome in outcomes if outcome.verdict == pb.VERDICT_COMMITTED]
    say(f"{len(paid)} of {len(outcomes)} captures committed")
    if paid:
        end(
            1,
            f"a capture that was first sent {sent - until} ms after its deadline committed, stamped {sent - stamp_ms(paid[0])} ms before it was sent",
        )
    end(0, "every late capture was declined")
