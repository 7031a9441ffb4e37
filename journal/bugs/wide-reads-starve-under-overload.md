# A read of all ranges starves on a cluster that is far short of CPU

Status: open.

This is open. It costs availability only.

**How it showed.** `testing/reproductions/tests/the-harness-fails-on-a-slow-machine.sh` gives the fault harness and its seven nodes half a core. It had [passed five times of five](../measurements/changed-tests.md#tests-that-failed-by-chance-on-a-busy-machine),
and then [failed five times of six](../measurements/promise-checks.md#the-reproductions) on `dc6d3aa`. Every range committed and took a payment, but no read of all ranges was answered in 90 s. Now and then the read got through, and the change of the map after it did not.

**It is no regression that these runs could show.** The build with which it had passed fails in the same way. The first two rows ran side by side. All ran while other work kept the machine's cores busy, and so made each slower.

| build | cores | failed | time that a trial took |
|---|---|--:|---|
| `7d48d60`, with which it had passed | half of one | 4 of 4 | |
| `82c2684` | half of one | 3 of 3 | |
| the same | one | 2 of 3 | 41 s |
| the same | two | 0 of 1 | at most 6 s in the last three |
| the same | four | 0 of 1 | at most 3 s in the last three |

**Cause, as far as it is known.** The harness offers 1,000 requests a second before resends, whatever the cluster carries. In the first minute of one run the nodes answered about 5,400 calls, after 2 s on average.
They refused 107,000 as overloaded, and 20,000 because a quorum seemed unreachable. They refused 140,000 votes, and began 82,000 recoveries.
A read of all ranges needs its coordinator's room and a quorum in every range in the same attempt, so its chance is far below the one in twenty-five that a call had on average.
The rest after wide attempts and the account for large requests are both younger than `7d48d60`, so neither is needed for it.

**What was tried.** [A smaller window](#a-smaller-window-was-built-and-did-not-cure-it) was built, and not kept. [Credit for stalled calls](wide-transactions.md) had raised the chance of a wide request before. A mend would have to keep room for one in every range that it reaches, or waste less work under
[overload](standing-queues.md). The harness was not loosened.

**Test.** The reproduction is expected to fail. It can pass where half a core is fast enough, so it is also played with `BUSY=6`, on a seventh of a core.
On `cd7b700` it failed with 3, 6 and 12 busy loops, in one run of each, on a busy machine.

## A smaller window was built, and did not cure it

The aim was that `lossy-majority` should pass eight runs of eight on one core. The nodes were made to print the fate of each read of all ranges, of each change of the map, and of a sample of other calls. That showed two causes.

1. **What is admitted takes too long.** A node's window falls below its usual size only while the node is busy, which it judges by the waits in its own inbox. On a shared core the nodes seldom thought so, presumably because packets wait in the kernel.
   Each kept about 160 calls under way, and a round took about 150 ms. Replicas refused more than half of those calls, and a refusal does not steer the window. Of six reads of all ranges that were admitted, three ran out of their 5 s.
2. **Admission is a lottery.** A standing line serves its newest request, so a caller that has been refused a hundred times has no better chance than a new one.

The attempt was aimed at the first. While replicas refused or withdrew over an eighth of a node's calls, every answer and refusal steered its window towards three rounds, and down to 16 calls.
Each of these rows is one run on one core, stopped after 60 to 70 s.

| variant | calls under way | seconds that each finished trial took |
|---|--:|---|
| unchanged | 160 | 9, 40 |
| replicas refuse narrow scans, and writers behind scans, sooner | 145 | 7, 26, 11 |
| a fixed limit of 32 calls, stalled ones included | 32 | 3, 5, 4, 2, 9, 6 |
| only answers that have not stalled steer, down to 16 | 50 | 8, 8, 8, 6, 4 |
| the same, down to 8 | 40 | 11, 7, 2, 9 |
| the same, towards 125 ms | 35 | 16, 15 |
| every answer and refusal steers, down to 4 | 25 | 3, 6, 8, 28 |

The fixed limit only tested the cause. One range in doubt would use it up, and stop the node's other requests.

These are the whole runs of the attempt, each on one core of a host whose load was 100 to 200. No unchanged build ran beside them.

| seconds that each trial took | end |
|---|---|
| 13, 7, 38, 75, 32, 19 | passed |
| 13, 17, 45, 44, 65, 69 | stopped during its last checks |
| 9, 7, 65 | failed: the probe of one range did not get through in 90 s |
| 42 | failed: no read of all ranges was answered in 90 s |

The series was given up there. An earlier run, which shared its core with a compiler, also failed at the probe of one range. In that run all five reads of all ranges that were admitted were answered, in 1.5 s on average,
but the other 73 tries never reached the protocol. So the attempt seems to mend the first cause, and the second is enough to fail the scenario.

With half a core, the reproduction's trial took 54 s in one variant, and had not ended after a minute in another. On a seventh of a core it failed, and did not end within 70 s even with windows of two calls.
The measured round there stayed near zero while calls took a second, probably because it grows only with samples and lapses after 2 s without one.

The attempt passed the simulator's scripts and the rig's tests of floods, hot keys, outages and slow networks. It was dropped because it changes every overloaded node, and no whole run showed that the scenario fails less often.
A next attempt should pair it with a line in which a caller's chance grows with its refusals.
