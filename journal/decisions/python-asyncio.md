# Python's asyncio client

Status: replaced in part by [A lasting stream for Python's tasks](python-streams.md).

**Problem.** Under `asyncio` the guide said to use `to_thread`. Each open call then holds a thread of a small pool, so one unavailable range stops all of an application's payments.
A second client must not repeat the rules on doubt, resends and `read_then_write`. Nothing here was chosen by measurement.

- *Not tried:* `grpc.aio`. Its channels and errors are other types, so links, probes and certificates would be written twice.
- *Not tried:* an asyncio core, with the blocking client handing each call to a loop on another thread. Every blocking call would change threads twice, and take locks that [an alarm](../bugs/python-alarm.md) can leave taken.
- *Not tried:* generators that yield what to wait for. One that an alarm abandons is finalized on the main thread, where the next alarm would be lost.
- *Chosen:* the logic is coroutines, and only the waiting differs. In the blocking client each wait blocks, so a coroutine ends at its first `send`, and an exception passes through it as through functions.
  The asyncio client keeps gRPC's futures, whose callbacks wake its loop. Both follow the map on a thread.

**What shows through.** Python turns a `StopIteration` from the caller's function into a `RuntimeError`, so the blocking client turns it back.
An alarm that comes between the making of a coroutine and its start leaves a harmless warning that it was never awaited. The test that rings at every line finds that one place.

**New with tasks.** Two tasks of one try can read the same key at once, and get different versions. The first answer is kept and both are told that, since the premise can name only one.
