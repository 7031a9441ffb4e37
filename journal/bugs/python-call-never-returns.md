# A call of the Python client could block for ever

Status: fixed.

**How it showed.** During an outage, threads that were backing off from a refusal never returned, past their timeout and after the cluster was back. It took one call in some 200,000
on a busy machine. `testing/reproductions/stalls/a-python-call-that-backs-off-never-returns.py` shows it at once, by holding threads up as a scheduler might.

**The cause.** The call waited in `queue.SimpleQueue.get(timeout=…)`. CPython 3.11 first takes a free lock there, and then works out the time that is left. If the timeout has passed in between,
the result is negative, which means no timeout at all. A call that backs off has no sending open, so nothing ever woke it.

**The fix.** The call waits on a `queue.Queue`, which tests the time that is left before each wait. That was the client's only wait with a timeout on such a queue.
`Queue` has a lock in Python code, which an alarm could leave taken, so [the main thread never touches it](python-alarm.md).

**The test** is `test_a_call_ends_however_little_time_is_left_as_it_begins_to_wait` in `testing/acceptance/test_resends.py`. It can fail only on an interpreter with that flaw.

**Another way to block for ever** was a call from a `__del__` that runs as the interpreter ends. A thread that is started then never runs, and both gRPC and the client waited for one. Such a call now fails at once,
with `NotApplied` unless its id may have been sent before. The test is `test_a_call_ends_though_the_interpreter_is_ending`. On Python 3.11, a call from an `atexit` function works as any other.

**The cost** is a few microseconds for each answer.
