# Closing a snapshot under asyncio waited for the program's own threads

Status: fixed.

**Found by** an independent, model-run test of [the fix for snapshots that stayed](bug-closed-snapshots-stay.md), which had caused it. No release has it.

**How it showed.** While a program kept asyncio's default threads busy for 6 s, leaving `async with client.snapshot()` took 6 s. Had those
threads waited for the report, it would never have ended.

**Cause.** To outlast a cancelled task, the closing ran in the loop's default executor, which has few threads and a queue without a deadline.

**Fix.** It has a thread of its own, as the blocking client's calls from the main thread do.

**Test.** `test_a_closing_needs_none_of_the_event_loops_threads` in `conformance/test_closing_snapshots.py`.
