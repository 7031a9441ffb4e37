# Checking release 0.11.0

Status: a record.

Each test here was run by a model that had written none of the code that it tried, on real processes and for 20 to 45 minutes. The machine was crowded throughout, so no timing is exact.

## Before the fixes

| part | what was tried | found |
|---|---|---|
| the core | Eight runs of the promise check, with 1.44 million calls and 379 faults, three of them from release 0.10.0. Nine runs of a new checker of scans. | No loss or wrong answer. A split loses the results of a write that scans megabytes. A stall of two disks has patient writers refused. |
| clients and limits | 6,000 large scans against 180,000 recorded writes, 233,000 Java transfers under faults, the feed and the mirror, and 27 nodes. | No loss or wrong answer. Large pages over a narrow link stop payments. A busy client left its region. A trace names a narrowed span. |
| the operator's tools | 22 storms with a backup, 18 of them up, back and up again from 0.10.0. Restores across both releases, and 19 purges. | A prune keeps an erased value. The archive gets a gap when two disks are replaced while it is away, as it does in 0.10.0. |

Promises 10, 14 and 77 had each broken once on starved cores, and did not in three aimed runs. Promise 65 broke again, and now has a script. Promises 35 and 88 broke once each, probably by starvation and by
the check's own snapshots; neither was traced. Of five faults that were added to the check for known bugs, only one caught its bug.

## After each fix

Every group of fixes had new bugs, and most of those were of the same kind as the old.

| fixes | new bugs | of those |
|---|--:|---|
| security, zones and restores | 4 | All are fixed. Three were caused by the fixes. |
| lifetimes | 5 | All five scripts pass. Two cases remain in a long lag of the horizon. |
| snapshots | 5 | All are fixed. Three were caused by the fixes. |
| one wrong replica | 2 | One made money, and is fixed from version 11 on. |
| `range recover` | 3 | In one, given-up nodes renewed each other's leases and paid twice; that is fixed. One is fixed in part. |
| the archive | 1 | [It is open](../bugs/bug-a-survivor-never-ships-its-backlog.md), and caused by the fix. |

The simulator and the mutants then showed five more, and the tests of the commands [one](../bugs/bug-verify-takes-a-late-slice-for-a-gap.md). All six are fixed.
A last test, of those second fixes, found two more: the audit log still lost lines, and an asyncio client stopped its event loop. Both are fixed, and no further test has tried those two changes.

After the change of lifetimes, the promise check calls promises 143, 145 and 147 broken. Its model knows neither the notice of a step nor a lagging export, which is the likely reason. It was not mended and run again.

## Changed tests

A model that had not written them read the changes to existing tests. It found these weaker, and they were put right: the schedules had left version 10, no storm finalized from version 9, the rolling upgrade had left
release 0.9.0, the simulator's books excused too much after a recovery, and one story of a torn payment had been deleted.

These stay weaker than they were:

- A refusal that changed the map in the very epoch in which a node flags itself as slow would pass `Dev::refuses`.
- `W12-believed-alone`, `W9-missed-dispute`, `R14-marks-accept` and `D3-left-out-for-ever` need a second edit, which takes out a newer rule that hides them. So they no longer show that the loss of their own rule alone is caught.
- The restore drill leaves out the rows that expire while it runs.
- Only a quarter of the seeds with tallies and lifetimes begin with a horizon that is on time.

The simulator's excuse for a lone witness is wider than promise 12 now is. Four stories of wrong replicas no longer stage their faults, and so give no verdict.

## The finders' scripts, on the last build

| group | right | others |
|---|--:|---|
| lost payments and wrong answers | 18 of 18 | |
| security | 5 of 6 | The watcher's account did not get hot enough. That script had passed on an earlier build with its fix. |
| snapshots and commands | 17 of 17 | |
| one wrong replica | 6 of 11 | Two still make or lose money by a row that was sealed wrong. The other three are below. |

- The stranded replica's script reports a bug in four runs of four, although the overdraft is declined and no money is made. It takes for granted that its small payment commits, which now ends as unknown and is
  not applied. The story in `testing/reproductions` sends that payment again under its id, also checks the payee, and passes. Another model found it as strict.
- The script of the replica that has failed a proof did not stage in four runs, since that replica was not seen to be convicted. It had passed before the last changes to proofs. The reason was not traced.
- The script of the recovery by one wrong replica no longer stages, since the wrong row is found before the recovery. It had passed on an earlier build with its fix.

`make reproductions` and the rest of `make upgrade` were not run.

## The upgrade

`scripts/upgrade/roll.py` took five nodes from release 0.10.0 up, back, up again and to version 11, under 2,000 transfers and one move a second, with a backup. It had no error, a clean audit, and a longest stall of 37 ms.

## Not measured

What these fixes cost at the peak was not measured. The candidates are the second cut of each slice, the proofs beside a dead node, and the check of the lease.
