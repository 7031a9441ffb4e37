# One age for each timestamp

Status: current.

[Lifetimes](lifetimes.md) judged a row by the lesser of an attempt's timestamp and a limit from its coordinator's map.
That is a function of the order only while the limit does not bind. After an outage it binds for eight times as long as
the cluster was off, and then 9 to 13 of 50 vouchers were spent after their refund. Exports, restores and recoveries
each had a time of their own besides. This note replaces that one's rule L3.

## Options

Only the chosen ones were built. The others fell to the arguments here.

| Option | Verdict |
|---|---|
| The timestamp alone | No cluster can tell an outage from a jump of all clocks, and one jump would lose every row that has a lifetime. |
| The timestamp alone, and a refusal for rows between the limit and it | After an outage those rows, and all scans over them, would be away for eight times as long as the cluster was. |
| Timestamps that stay below the limit | Versions and deadlines would lag by hours. |
| A limit that holds only until a timestamp, as a lease | It is exact. But without the system range no range could vote once the lease had run out, even in a cluster with no lifetimes. |
| A delete by the first reader that finds a row too old | Reads become writes, and an export cannot know of rows that nobody read. |
| Refusing an Accept whose limit is out of date | A value that one acceptor has taken can still be chosen by a recovery. |
| Voting a higher limit above the reach of all lower ones, with no wait | Each step would push timestamps 2 s ahead, and with a short retention steps come twice a second. |
| Waiting for lower limits only on shared keys | Without a bound on votes, a transaction in doubt stops quiet adds for good. With one, the wait is short enough for the whole range. |
| **Voters keep ages in order (L3)** | Chosen. It needs no new form, so it works at version 10 once every node runs it. |
| **Steps with notice, and a calendar in the map and the archive (L2, L6)** | Chosen for version 11. Snapshots and exports have no voters, so they need a function of the timestamp. |
| **Whoever finds a row gone waits for its earlier readers (L7)** | Chosen. |

L3 alone carries strict serializability, whatever any node has missed. The calendar makes all readers compute the same age, and
lets L3's refusals and waits meet only the attempts that straddle a step.

L7 closes a hole that needs no lag. A coordinator whose clock is 1.5 s ahead finds a row gone. A write is sent after that answer, through a
slower clock. A third transaction, which began before both, finds the row and the write. No serial order that respects real time
explains that. It was found by asking where the row's going stands in R6's order, and then scripted.

## What it costs

- While the horizon lags, at each step, a range's votes wait until the attempts from before it are decided. That is a round trip, or 2 s beside an attempt in doubt. By default it happens every 5.6 minutes.
- While it lags, an attempt whose vote would lie over 2 s above its id is refused, and tried again. Rows go 3 s later still.
- A scan waits for an earlier one over the same keys if a tick lies between them. So does a read of a row that has gone, or is not loaded yet.
- The map's header holds up to 256 earlier limits, or 4.6 kB, until a retention after the lag. Each node that ships slices stores one small object for each step.
- A transfer pays a few comparisons. That was not measured, since the machine was shared.

## What is left

- A snapshot or an export can differ from a transaction on the rows that go at one step, if the opener or all voters of that transaction had not heard of the step 3 s after it was proposed. Only the lease above would close that.
- An archive of version 10 has no calendar, and may not get one. Its exports go by the timestamp, and by their machine's clock.
- If the archive is away for more than 256 steps of a lag, which is a day by default, an export of that time lacks some expired rows that reads still found. A recovery that comes so late overlooks them too.
- A vote that is cast again after a disk has lost it keeps to the 2 s, but does not wait for lower limits.

## Wrong guesses

- The simulator's reference gave each transaction the age in its own share, and so could never have found this. It now fails a run in which a row is found after it has gone, by versions or by the order of execution.
- No seed had a lagging horizon for long. Three quarters of those with lifetimes are now founded with one. Without L3's wait, 1 of 400 such seeds fails at version 10, and none of 250 at version 11, so the scripts carry most of the proof.
- Comparing a stalled share's age with the voter's, after rounding, lets two limits within one tick pass each other. The limits themselves are compared.
- The founders of a restore first read the calendar themselves. An independent, model-run test showed that their keys may not list objects, so the command now tells them the age.
- The map first kept 16 limits. The same kind of test showed that an export and a recovery outlive those.
- The calendar was first stored as JSON, from which a timestamp cannot be read back. The first export showed that.
