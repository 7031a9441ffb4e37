# The steps of a restore lost a cleanly stopped cluster's last payments

Status: fixed.

An independent, model-run test of the manual, and of other stores' incidents found it, with
`the-restore-steps-lose-the-last-payments-of-a-cleanly-stopped-cluster.py`. A healthy cluster that was moved by the
manual lacked its last second of payments, and every command exited with 0.

**Cause.** A node that stops ships nothing more, and the steps did not name a command that waits for the last writes.

**Fix.** The first step is now `backup stop`, and a restore says which time it took and whether the archive was closed.
Under cluster version 9, `backup stop` leaves a note in `notes/closed` for that.

**Not taken.** Shipping at SIGTERM. A time is resolved only by a majority, which is gone when the last nodes stop.

**Cost.** A new kind of note, which earlier releases never list.

**Test.** `restoring::newest::the_steps_in_the_manual_keep_the_last_transfer` runs the commands of that step.
