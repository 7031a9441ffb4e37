# A read of all ranges starves on a cluster that is far short of CPU

This is open. It costs availability only.

**How it showed.** `testing/reproductions/tests/the-harness-fails-on-a-slow-machine.sh` gives the fault harness and its seven nodes half a core. It had [passed five times of five](changed-tests.md#tests-that-failed-by-chance-on-a-busy-machine),
and then [failed five times of six](promise-checks.md#the-reproductions) on `dc6d3aa`. Every range committed and took a payment, but no read of all ranges was answered in 90 s. Now and then the read got through, and the change of the map after it did not.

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
A read of all ranges needs its coordinator's room and a quorum in every range in the same attempt, so its chance is far below the one in twenty-five that a call had on average. Which rule refused it most often was not measured.
The rest after wide attempts and the account for large requests are both younger than `7d48d60`, so neither is needed for it.

**What was tried.** Nothing was changed. [Credit for stalled calls](bug-wide-transactions.md) had raised the chance of a wide request before. A mend would have to keep room for one in every range that it reaches, or waste less work under
[overload](bug-standing-queues.md). The harness was not loosened.

**Test.** The reproduction is expected to fail. It can pass where half a core is fast enough, so it is also played with `BUSY=6`, on a seventh of a core.
On `cd7b700` it failed with 3, 6 and 12 busy loops, in one run of each, on a busy machine.
