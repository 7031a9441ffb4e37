# Short turns, fewer letters, and who serves the sockets

Status: replaced in part by [One thread for a node's letters and turns, and a second when it is needed](one-thread.md).

*The pause and the thread for peers have [since changed](one-thread.md).*

**Problem.** The p99 was three times the median at moderate load, and had never been profiled. We counted the core thread's time by the
length of its turns, and each thread's wake-ups and waits for a core (`/proc/PID/task/*/schedstat`). Unless noted, these are single
runs of six nodes on 16 cores of a shared machine, with data on tmpfs and `--gather 500us`. By a mistake in the split keys, nearly all accounts were in one range in the
runs marked *. That made the first cause below easier to see, and the capacities too high.

## Forgetting in one go
At 50,000/s a tenth of the time went to turns of 2 to 16 ms: a busy range freed thousands of records at once, and ranges that had become busy
together had their rounds together. Now records are freed over many turns, and rounds are jittered. No turn took over 2 ms afterwards.
With the next two changes the p99 fell from 19 to 13 ms*, and the fast path rose from 90 to 95%.

## Letters that can wait
When the coordinator's own replica gives the answer, nobody waits for the other replicas' notices to each other, nor for the decision to
reach them. Those ride on the next letter, within 2 ms. Edits go to the store every 10 ms unless something waits for them, which took the
store's writer from 25 to 16 µs a transfer*.

## Racing the two paths
A coordinator that has begun the slow path for the attempt's own id still takes a last vote as the fast path. Both decide the same.

## The sockets on the core thread
Both were built, and both are kept, because they win in different places.

| | a thread for peers | none (`--network-threads 0`) |
|---|--:|--:|
| CPU a transfer at 25,000/s* | 286 µs | 246 µs |
| p99 there | 12.7 ms | 10.7 ms |
| most transfers a second* | 72,000 | 57,000 |
| p50 of one client, on disk | 1.42 ms | 1.10 ms |

The core thread is a node's first limit, so a node with more than two cores gets the thread, and a small one does not.

## Waiting instead of refusing
After a stall of 150 ms the door refused what had gathered, and clients backed off and came again out of order. Requests now wait up to
250 ms for room. Hedges had shared the budget for retries, so nearly all of it went to sending a hot account's transfers twice. They now have a
small budget of their own, which grows only while hedges win. Neither change was measured alone.

## Wrong guess: turns twice as often
On tmpfs, `--gather 500us` took 2 to 4 ms off the median, and we made it the default. On a machine of its own with a real disk it was no
better, and dearer. `scripts/benchmark --accounts 4000000 --threads 4 --seconds 12 peak@40000`, three times each in turn, while the host
took varying amounts of CPU away:

| | p50 | p99 | CPU, µs |
|---|---|---|---|
| before this note's changes (`64f097a`, 1 ms) | 27, 18, 13 | 606, 114, 154 | 279, 275, 286 |
| 0.5 ms (`79dae66`) | 87, 7.0, 9.7 | 827, 30, 95 | 273, 300, 306 |
| 1 ms (kept) | 22, 9.7, 10.6 | 60, 30, 49 | 281, 270, 272 |

## What we left
- **The protocol's own cost**, 60 to 100 µs a transfer on all nodes together. Its profile is flat and nearly all cache misses: no function has over 7%.
  With 600 ranges it is a third dearer than with one, since each replica's tables are cold whenever a message comes.
- **Chains among hot accounts.** A transfer between two busy accounts waits a hop for each earlier one. Sending parts early, on the ground
  that a guard holds whatever comes before it, breaks R6: all that precedes an attempt *on other ranges* must be certified too.
- **A fast path on two votes of three.** Recovery could not tell whether it was taken unless the coordinator synced once more, which costs more than it saves.
