# A coordinator deals with each range through a delegate

Status: current.

## The problem

On 600 nodes hardly any letter is shared. In the rig a transfer took 17.4, and 22.2 once all writes were verified. One within a range took 6.2, so one across two took about 62.
Of those, 36 went from each replica of one range to each of the other: its part, and then that it had applied.

[The protocol](../../docs/internals/optimisations.md#delegates) has the design as built.

## What had to be decided

| question | an earlier prototype | chosen, and why |
|---|---|---|
| When is a delegate chosen? | in the share | At the decision, among those that have just voted. A dead or slow replica is then never chosen, nobody keeps a list of bad ones, and no stored form changes. |
| How is the second part had? | it had none. The plan was that the delegate asks a fellow | The coordinator asks both. That takes two letters more and one hop less, and W2 stays in one place, `agreement.rs`. The other way was only counted. |
| How do replicas go back to the direct exchange? | a message of its own | A plain decision means the direct exchange. Recoveries, chases and restarts then go back with no further code. |
| What of a chain of writes to one key? | a shortcut for parts | Voters decline, so the chain is not delegated. It costs as many letters as before, and the first of a chain a few hops more. |
| Who counts those that have applied? | the coordinator | The delegates, in their records. The coordinator keeps nothing after its answer, and a voter's restart reaches the count. |
| What of the third replica's results? | kept, in case it is asked | It does not evaluate until it has the ruling, so nothing is kept. |
| How long is a message held back? | 25 and 200 ms | 15 and 60 ms. The first stays under the 20 ms after which an attempt is looked at, and the longest chain under the 250 ms after which it is chased. |

## What each change gains

Single runs in virtual time, with 600 nodes, 150,000 Zipf transfers a second and a fifth across ranges. All rows come from one build, which had a temporary switch for each change. Every audit was clean.

    tessera-rig --duration 500 --warm-up 300

| for each transfer | letters | between sets | messages | turns | syncs | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| none of the changes | 22.2 | 8.6 | 28.4 | 37.3 | 5.1 | 3.63 |
| only fewer probes | 21.7 | 8.5 | 27.7 | 36.7 | 5.1 | 3.63 |
| only longer holds | 22.1 | 8.6 | 28.3 | 37.1 | 5.1 | 3.63 |
| only delegates, with holds of 2 ms | 12.3 | 2.9 | 22.0 | 28.3 | 4.2 | 3.65 |
| **all three** | **9.5** | 2.8 | 21.6 | 23.4 | 4.1 | 3.65 |
| `--no-verify-all-writes`: none | 17.4 | 8.6 | 26.5 | 33.5 | 5.1 | 3.58 |
| all three | **8.0** | 2.8 | 20.0 | 21.0 | 4.1 | 3.60 |
| `--legs 20 --cross 1 --rate 1000`: none | 977 | 828 | 1,090 | 1,376 | 118 | 3.69 |
| all three | 461 | 365 | 693 | 933 | 121 | 3.74 |
| `--nodes 6 --cross 1 --rate 5000`: none | 27.7 | 6.6 | 60.5 | 41.2 | 3.8 | 3.54 |
| all three | 12.7 | 3.0 | 39.9 | 28.1 | 3.8 | 3.54 |

**Longer holds gain nothing by themselves,** since without delegates every replica of a verified write is waited for. Together with fewer probes they take 2.8 letters off what delegates leave.
"Fewer probes" is three changes. A stranger's first letter is no gap, the timer for the last vote ends at the decision, and a round of floors probes a fellow that keeps writing only once a second.

Without verifying, the first working build took 8.6 letters, with one hold of 16 ms. The second, longer hold made that 8.4, and the rarer probes in rounds most of the rest.
I had expected 0.5 from the longer hold. I had counted letters by their last message, and took votes that ended in "applied" for letters of their own.

The aim was 8. With all writes verified, a write within one range takes at least six letters and one across two 21, so this design cannot go below 9.0.

## On real processes

Four cores of a host whose load was about 70, with 60,000 accounts in `/dev/shm` and runs of 5 s. The same binary took turns with all changes off and on. Every run is here, and every audit was clean.
**Only the segments and the single client say much.** The other rows swing with the host, in both columns.

| | | off | on |
|---|---|---|---|
| 24 nodes, uniform, 50/s each | TCP segments a transfer | 36 | 20 |
| | CPU, µs | 2,552 | 2,222 |
| | p50 and p99, ms | 25, 72 | 5.2, 31 |
| six nodes, one client | commits/s | 471; 414 | 585; 500 |
| | p50, ms | 1.77; 2.01 | 1.52; 1.69 |
| | CPU, µs | 2,851; 3,140 | 2,428; 2,575 |
| 5,000/s, two moves a second | p99, ms | 38; 281 | 285; 32 |
| | the median move, ms | 324; 358 | 1,057; 334 |
| | CPU, µs | 644; 519 | 471; 658 |
| 3,000/s, all across | p99, ms | 33; 239 | 565; 25 |
| | CPU, µs | 1,090; 837 | 862; 1,067 |
| 20,000/s offered, two moves a second | commits/s | 13,802; 12,566 | 13,848; 12,842 |
| | CPU, µs | 249; 268 | 247; 266 |

Six busy nodes send a third fewer messages for a transfer across ranges, and these runs show no CPU saved by that. A kill at the peak was not timed.

The trials of the harness's `lossy-majority` took 3 to 6 s on the build from before these changes, and beside it 4 to 17 s. An earlier run beside a campaign took 22 to 57 s.
Three runs side by side then took 71 s with the changes off, 5 to 13 s with them on, and 9 to 32 s if nothing was delegated for a second after a lost letter. So that last rule was dropped, and whether lossy links cost more is not known.

## What failed

- **Replicas first ended a delegation after 35 ms.** They no longer hear from the other range, and so not of its lag. They would have sent a lagging range three times the letters.
  They now go by what ends any wait: a quiet coordinator or delegate, a lost letter, or half a second.
- **A spare part waited 15 ms for a notice.** The other two had finished the attempt, and so did not flush when the plain decision came.
- **A held decision hid a stuck tally.** Two replicas voted for an overdraft behind it, since they had not seen a later add pass. Such a decision now leaves at once.
- **A record grew by 16 bytes,** and a script with 1 MiB for records was refused. Three other fields gave them back.
- **Later floors made the summaries for a returning node larger** than a script allows. Their burst fell from 1,024 records to 896.
- **A repair never ended** once the timing had shifted. That was [a known fault](two-parts.md): the newcomer turned to the other source after an outrun copy. It now returns to the first.

## Reads behind a frozen delegate

At first a read of one cell ended no delegation. Behind a delegate that had just frozen, it waited until that was found quiet, for up to 90 ms.
The third replica could not end one even for a writer, since it lacks the decision. It relied on the seconder, which sees no queue once it has applied the attempt.
Without the change, the scripts show a read waiting 39 ms and a writer 58. Both now wait under 8.

| option | verdict |
|---|---|
| A shorter patience, after which the read goes by consensus | Not built. It is one more timer, and does nothing for the third replica's writers. |
| Tell the third replica at once | Not built. Every transfer would pay letters for the few that are read. |
| The third replica sends the usual `Ask` | Not built. Chases send it too, and it leaves no trace if it comes before the decision. |
| **Whatever waits ends the delegation, or says `Awaited` to the fellows, which can** | Chosen. It is the writers' rule, and costs nothing while nobody waits. The rig still takes 9.5 letters, with a p99 of 3.65 ms. |

A read does so only once a quorum has echoed, since a live delegate's echo brings the ruling. If the other fellow's echo is the first, a healthy delegation is ended for nothing.

With all nodes healthy, a read of a key that has just been written takes this long in the simulator. Each figure is the median of 21, in ms, at the delegate, the seconder and the third replica.

| the write | the read follows its answer by | `8a234b3a` | now |
|---|--:|---|---|
| exact, across ranges | 0 | 0.33, 0.34, 0.36 | 0.39, 0.56, 0.65 |
| | 5 ms | 0.36, 0.34, 0.35 | 0.34, 0.42, 0.39 |
| exact, in one range | 0 | 0.35, 0.38, 0.37 | 0.37, 0.36, 0.40 |
| quiet adds, across ranges | 0 | 0.38, 0.39, 0.38 | **1.01, 1.07, 1.00** |
| | 5 ms | 0.36, 0.34, 0.35 | 0.34, **1.06, 1.01** |
| | 20 ms | 0.40, 0.36, 0.40 | 0.36, 0.35, 0.35 |
| quiet adds, in one range | 0 | 0.35, 0.98, 0.96 | 0.37, 0.36, 1.02 |
| | 5 ms | 0.36, 0.33, 0.37 | 0.32, 0.35, **1.01** |

None took over 1.3 ms. Those of 1 ms go by consensus, since Q5 turns a read down while an add is unapplied. That now lasts for up to 15 ms at a replica that is told late.

## The other range's lag

Replicas no longer hear from an attempt's other range. So they recovered the attempt of a silent coordinator after 45 ms, where that range's lag would have excused it.

| option | verdict |
|---|---|
| Probe the other range before recovering | Not built. It sends letters to those who lag, and needs a timer to tell a late echo from none. |
| The coordinator passes on each node's lag, to be kept with the link | Not built. Such word would go round in circles, and outlast the lag for other attempts. |
| **The coordinator sends the slowest quorum's lag with the share** | Chosen. It takes no letter, nothing at all while nobody lags, and ends with the attempt. |

I took the old script of this excuse, run with delegates, for the proof. But it passed with the report withheld too, so a new one has only the coordinator hear of the lag.

A coordinator that has not heard from a range in two seconds knows of no lag there. That a single node of the other range is crowded is not passed on either, but that never excused a silent coordinator.

## What it costs

- Until it is answered, a delegated attempt depends on its coordinator, and for 15 ms more on its delegates. A writer or a read that meets it frees it within a few round trips.
  A writer at the third replica names only the first attempt in its way. If the seconder has applied several that the frozen delegate never passed on to the third, the rest wait until it is found quiet.
- A transfer across ranges may take 230 ms to be finished, and floors come some 50 ms later.
- Scripts that single out parts and words of the direct exchange run without delegates, since that exchange still serves every attempt that queues.

Delegates were later [timed alone on 32 cores](../measurements/timing-each-change.md).
