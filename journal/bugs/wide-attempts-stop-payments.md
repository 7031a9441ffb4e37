# Scans that were within the limits stopped payments

Status: fixed in part.

This is fixed for nodes that have their CPU, and open for nodes that are short of it.

**How it showed.** A caller kept sending each of three nodes a put beside a scan of 2,000 empty ranges. No payment in another range went through for 14 to 30 s, and a node took 1.4 GiB
(`testing/reproductions/crashes/wide-scans-that-are-within-the-limits-stop-payments.py`).

**Cause.** Such an attempt could take over a second, so its replicas began to recover it. Each of a node's 2,000 replicas asked for that, and each time the node repeated its request to all 6,000 holders:
twelve million messages, which made the next attempt slower still. The death of a wide attempt's coordinator could set off the same. The hub also looked through all the ranges whenever one said that it had applied.
And a coordinator began the next wide attempt as soon as the last had left, even if that had only run out of time.

**Fix.**

- A round of messages to many ranges is given 40 ms for each 32 of them, up to a second, before a coordinator or a recoverer repeats it. The hub's replicas get as long a head start in recovering.
- The hub looks for a range that has yet to apply from the far end, where it nearly always finds one at once.
- A wide attempt keeps its part of the [room](wide-scans.md) after it has left, for twice as long as it took, between 250 ms and 5 s. So the slower the nodes are, the fewer begin.

**Tests.** `recovering_a_wide_attempt…` and `a_wide_attempt_keeps_its_room…` in `schedules/wide.rs`, with the mutants `wide-recovery` and `wide-rest`. The head start and the hub's search have no test but the reproduction.

**A fix that failed.** The first alone left a pause of 4.8 s, where 5 s are allowed. With all three it was 0.9 to 2.4 s.

**Cost.** Callers that fill the room get about a third as many wide attempts through, and the rest are refused as overload. An attempt over 800 ranges or more makes up for a lost letter a second later,
and is recovered a second later if its hub cannot do that. One over fewer than 32 ranges is treated as before.

**What is left.** The widest attempts still take some hundred milliseconds of a node that holds all their ranges, and payments there wait for that.

**Second reading.** Someone who did not write this found no way for a recovery to stall. A request that is not repeated still keeps the recovery alive, the replicas ask again within a second, and a recovery
that was outbid begins afresh without the wait. The head start is at most a second, and does not grow with the rounds. That was found by reading, and both mutants are caught.

**Still open when the CPU is short.** Beside busy loops that left the nodes about half their speed, the pause was 8 to 10 s. At a third it was 26 to 31 s, of the 30 that are watched. No answer was wrong, and nothing was lost.
The reproduction stages that with `SLOWDOWN=10`, which stops the nodes for nine tenths of the time, and is expected to fail. On three shared cores it showed:

| settings beside `SLOWDOWN=10` | longest time without a payment |
|---|---|
| none | 31 s, which is all that is watched |
| `ONCE=1 COUNT=1`, so a single transaction for each node | 21 s, and 13 s with `SLOWDOWN=4` |
| `RANGES=20` | 1.3 s |
| `COUNT=0`, so 2,000 ranges and no scans | 0.2 s |

There are two causes. The shares of a wide attempt take their turn with all other work on the protocol's one thread, so payments wait for them. And the rest is at most 5 s, and is counted from when the call runs out of time,
although the replicas are still working on its attempt. So callers that keep sending can make the pause last.

**A fix that would not do.** A longer rest, or one without that cap, leaves the second row as it is: each node lets its first wide attempt in before it can know that it is slow. It would also refuse wide attempts for long after
any other fault that made some run out of time. A profile showed no single costly step. A mend would have to give narrow attempts their turn between the shares of a wide one, in every queue, or lower the contract's limit on ranges. Neither was built.
