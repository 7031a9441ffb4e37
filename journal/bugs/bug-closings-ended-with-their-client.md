# A snapshot's closing ended with its client

Status: fixed in part.

**Found by** an independent, model-run test of [the fix for snapshots that stayed](bug-closed-snapshots-stay.md).

**How it showed.** An asyncio task had a client and a snapshot under `async with`, and was cancelled as it left the inner block, or as
the opening was answered. All 12 such snapshots stayed for their lifetime. So did 8 of 8 when `tessera scan --snapshot` got SIGTERM with
the answer to its opening unread. Go and Java left a given-up opening behind if the client was closed next.

**Cause.** Each handed the closing to the background, and nobody waited for it. A caller that is cancelled usually closes its client next,
which ends all calls. The tests missed this because their drivers never closed a client.

**Fix.** Closing a Python, Go or Java client waits for its snapshots' closings. After a signal, the command waits for the answer to its
opening, and closes that.

**What lost.** Closing before the failed opening returns is simpler, but would keep every caller beyond its own deadline.

**What it costs.** If no node answers, closing a client just after a failed opening takes up to 2 s, and under asyncio that blocks the
loop. Ctrl-C takes up to 2 s longer during an opening that hangs.

**What remains.** Rust's client has no call that closes it. A program that drops an opening or an open snapshot, and then ends its runtime,
leaves the snapshot as a killed program does. The command does too, if the answer is on its way just as those 2 s end.

**Tests.** In `conformance/test_closing_snapshots.py`, `test_an_opening_that_is_given_up_is_closed_before_its_client_is`,
`test_a_closing_outlasts_the_cancelling_of_its_caller_and_the_end_of_its_client` and
`test_the_command_closes_a_snapshot_whose_opening_it_was_waiting_for`. The older test of a cancelled task passed with the client of
0.10.0 too, since its one sending had left before the task was cancelled. The new one loses the first sendings, and fails with that client.
