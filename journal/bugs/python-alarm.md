# An alarm made the Python client call a paid payment not applied

Status: fixed.

**How it showed.** An application bounded its work with a SIGALRM handler that raises `TimeoutError`. If the alarm fell just after a request was handed to gRPC, or just after
its answer came, the client raised `NotApplied` for a payment that committed. `testing/reproductions/answers/an-alarm-makes-the-python-client-call-a-paid-payment-not-applied.py` shows it.

**The cause.** The client took every `OSError` for one that was raised before anything was sent, and `TimeoutError` is an `OSError`. More generally, a handler's exception can come between
any two lines of the main thread, and neither the client nor gRPC's Python code is written for that.

**The fix** has two parts, both in `clients/python/src/tessera/_call.py`.

- A sending is in doubt from before it is made until its own failure has shown that it is harmless.
- Handlers run only on the main thread. So that thread hands each call to another, and waits on a queue that has no lock in Python code. The handler's exception reaches the application
  as it is, and the call is not sent again. The thread that refreshes the map now takes its own lock, for the same reason.

**A fix that was not enough.** The first part alone made the answer true. But the client still swallowed the application's exception, and an alarm could leave a lock taken for good,
one of gRPC's or its own. Later calls then hung, or the map was never refreshed again.

**What the handover broke, or missed.** Someone else tried it with thousands of real alarms of several kinds, and found three flaws. None gave a wrong answer.

- The work ran on a bare thread, which gRPC made `threading` list for good as one that cannot be joined. An application that joins all threads as it ends then crashed.
  The bare thread now only starts a proper one (`_threads.py`).
- A handler's `RuntimeError` just after the start of a thread was taken for a lack of threads, and became `Unknown` or vanished. It is now told apart by its traceback.
- A handler's `ValueError` while the verdict was read became a lasting `Unknown`, with the advice to upgrade the client. The verdict is now looked up without catching anything.

As in any Python program, an exception that a handler raises within a finalizer is printed and dropped.

**The tests** are `test_an_alarm_at_any_line_reaches_the_caller_and_leaves_the_client_working`, `test_an_interrupted_call_is_not_sent_again`,
`test_a_handlers_runtime_error_is_not_taken_for_a_lack_of_threads` and `test_an_application_can_join_all_threads` in `testing/acceptance/test_resends.py`.

**The cost.** A call from the main thread starts two more threads. Against three local nodes, the median of 3,000 reads rose from 1.26 ms to 1.40 ms with the first, and by another 0.1 to 0.3 ms with the second. Calls from other threads cost what they did.
