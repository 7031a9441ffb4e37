# Leaving an asyncio client stops the event loop

Status: fixed.

**Who found it.** An independent, model-run test of the fixes of snapshots.

**How it showed.** A snapshot's opening timed out while no node answered, and the task left `async with`. All other tasks then stood still for 2 s.

**Cause.** Closing a client had just been made to wait for its snapshots' closings, and `__aexit__` called that blocking method.

**Fix.** `__aexit__` first waits for them as a task. A plain `close()` still blocks for up to 2 s. It cost nothing.

**Test.** `test_the_event_loop_goes_on_while_its_client_waits_for_a_closing`, in the conformance suite.
