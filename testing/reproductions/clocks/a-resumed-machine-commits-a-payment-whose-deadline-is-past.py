#!/usr/bin/env python3
"""Three nodes run in three zones. Holds are placed as in docs/guide.md, each with a deadline. One machine is suspended for
eight seconds and resumed, with nothing restored. Its monotonic clock leaves the suspension out, as Linux's does, and its
wall clock is right at once. The captures are first sent to it six seconds after their deadline, just before it resumes.

What must happen: every capture is declined. "A capture has the hold's deadline as a guard, so it fails from then on"
(docs/guide.md), and pauses and wrong clocks cause no wrong answer (docs/promises.md, the fault model and 10).

What happens: captures commit, with timestamps from before the suspension, although every wall clock is right.

The cause: `Clock` (crates/protocol/src/clock.rs) keeps its peers' clocks as offsets from its own monotonic clock, and "a
sample stays good however old it is". After the suspension both samples are eight seconds slow, and outvote the node's own
wall clock in `Clock::believed`. Requests that come before the next packet are stamped with that time, and no replica
compares a timestamp with its own clock. So the timestamp need only be above the range's last.

A fix: when the node's wall clock leaves the median, take no request with a deadline until fresh samples have come. Or have a
replica vote no lower than the time that it believes, less the tolerance.

CONTROL=1 pauses the node for as long, but lets its monotonic clock run on.
"""

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, put, say, signal, stamp_ms, time

with Cluster("abc", preload=True) as cluster:
    cluster.found()
    other, _, suspended = cluster.nodes
    left_out = declined = 0
    for round in range(4):
        holds, until = (
            [b"acct/%08d/hold/%d" % (1 + 12_500_000 * number, round) for number in range(8)],
            now_ms() + 7000,
        )
        for hold in holds:
            suspended.run(put(hold, b"30"), id=new_id(hold))
        time.sleep(5)
        # A machine that is suspended takes no packets.
        suspended.lose(100)
        suspended.process.send_signal(signal.SIGSTOP)
        time.sleep(8)
        left_out += 0 if CONTROL else 8
        suspended.set(monotonic=-left_out)
        sent = now_ms()
        requests = [
            pb.TransactRequest(
                id=new_id(hold), guards=[pb.Guard(before_unix_ms=until)], operations=[add(hold, -30)]
            )
            for hold in holds
        ]
        calls = [suspended.transact.future(request, timeout=10) for request in requests]
        time.sleep(0.05)
        suspended.lose(0)
        suspended.process.send_signal(signal.SIGCONT)
        outcomes = [
            (other.transact(request, timeout=10) if call.exception() else call.result()).outcome
            for call, request in zip(calls, requests, strict=False)
        ]
        paid = [outcome for outcome in outcomes if outcome.verdict == pb.VERDICT_COMMITTED]
        declined += len(outcomes) - len(paid)
        say(f"{len(paid)} of {len(outcomes)} captures committed")
        if paid:
            end(
                1,
                f"a capture that was first sent {sent - until} ms after its deadline committed, stamped {sent - stamp_ms(paid[0])} ms before it was sent",
            )
    end(0, f"all {declined} late captures were declined")
