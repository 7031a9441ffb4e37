# A node returns near the peak

Status: current.

## The problem

At `83d66be6` the return hurt more than [the absence](spilling-at-the-peak.md). On six nodes at 75,000 transfers a second, a killed node had not caught up ten seconds after its return, in any run, even with the first prototypes.

- It asks all ranges for summaries at once, and again while it waits. The survivors' turns took 50 to 80 ms.
- A scrape of its metrics described up to 100 stuck attempts for each range, which took about 50 ms of its protocol thread.
- Once current, it called hot keys jammed. In one run 14,023 of 14,040 such refusals were its own. A refusal needs no sync, so it overtakes the healthy votes.
- **It did everything twice.** A replica that was behind took each new attempt's body, pinned its cells, voted and synced. It kept the record until the others had forgotten it, dropped it, and then replayed the effect.
  Its profile was full of page faults and records, with little replay. New attempts thus cost it nearly as much as they cost a healthy node, and only the rest of the thread was left for catching up.
- **It asked for sixteen blocks at a time, whatever their size.** With 300 ranges a block has some fifty effects, and a round trip between busy nodes took 40 to 100 ms. That is 8,000 to 20,000 effects a second.

## What each change gains by itself

The counts are from the simulator, in one build that had a switch for each change. Each script in `schedules/outages.rs` fails with its change switched off.

| change | counted | without | with |
|---|---|---|---|
| only the oldest stuck attempts are described | descriptions for one scrape | 100 for each range | 100 |
| summaries are paced | the most records listed in a millisecond, of 2,978 | 2,982 | 1,153 |
| a replica with held-up streams calls no key jammed, and its node does not wait for its results | 200 writes to one key | the script fails | none refused, each under 10 ms |
| a replica that replays is passive | its votes, for 100 new attempts | 100 | 0 |
| up to 64 blocks are asked for while they are small | time to replay 32 s of 80 ranges, at a delay of 20 ms | 3,050 ms | 1,050 ms |

On three processes, with a node killed for 8 s, on a host with a load of 75 to 135:

| build | rate | the returned node's protocol thread, µs for each attempt applied | current after, s | p99, ms |
|---|---|---|---|---|
| before all this | 10,000 | 20.7 | 6.3 | 198 |
| scrapes, spills and summaries | 8,000 | 21.0 | 5.8 | 255 |
| also no jams, and passive | 8,000 | 14.1 | 4.3 | 324 |
| the same | 10,000 | 14.0 | 4.7 | 191 |
| also passing over parts, and lining notices up | 10,000 | 14.1 | 6.7 | 442 |

Every audit was clean. These are single runs in which the threads waited for a core about as long as they ran, so only the CPU time means much. **The last step shows no gain in it.**
In that run the returned node had time to spare and was waiting for blocks, which is what led to the wider window.
With the host busier still, and before that window, a freeze and a cut-off at 10,000 had a p99 of 3,686 and 5,243 ms, and the frozen node was not current after ten seconds.
Prototypes timed alone had p99s of 930 and 1,868 ms with the cheap scrape, and 160 and 186 with paced summaries, against 1,360 and 848.

## All of it together

Three nodes had one shared core each, 300 ranges and 200,000 accounts, and one was away for 8 s of 20. The host's load was 100 to 135. These are all the runs of that length, in order, and every audit was clean.
CPU is that of all servers, and shows how much the host's speed varied.

| fault | rate | p99, ms | stall, ms | given up | current after, s | CPU for a transfer, µs |
|---|---|---|---|---|---|---|
| kill | 8,000 | 38 | 98 | 0 | 3.1 | 211 |
| freeze | 8,000 | 38 | 111 | 0 | 2.1 | 241 |
| cut-off | 8,000 | 8,716 | 2,016 | 570 | 8.0 | 291 |
| a crash with no return | 8,000 | endless | 971 | 7,014 | | 276 |
| a crash with no return | 8,000 | endless | 1,296 | 8,236 | | 302 |
| cut-off | 8,000 | endless | 1,204 | 5,951 | 5.0 | 354 |
| stalled disk | 4,000 | 229 | 433 | 0 | 3.0 | 544 |
| cut-off | 4,000 | 1,376 | 978 | 0 | 4.6 | 495 |

The two crashes were meant to be stalled disks. The benchmark did not tell its shim where the anchors are, and the shim then read a null pointer at the first stalled write. That is mended.

In the bad runs whose timelines I read, the survivors' protocol threads were running or waiting for a core nearly all the time, so those were not at 70% of capacity. They still show what is left.
In the last one the return tipped two nearly full survivors over, with turns of up to 100 ms. They then refused votes for four seconds, and the clients' back-off made the long waits.
**No run has shown a cut-off or a stalled disk with a p99 under 50 ms.**

## Choices

- **Stuck attempts.** The prototype stopped at a range's first attempt that was too young. Attempts are in the order of their ids and not of their ages, so that could miss the oldest. A heap of ages is exact, and describes only what it hands out.
- **Jams.** The prototype kept a replica from refusing for two seconds after a block. Its queues are long because its streams wait for old bodies, and that can be seen directly, with no timer.
- **Ignoring new attempts had been tried, and had caused thousands of refusals.** Such a replica lacks the last second's bodies when it becomes current, which is just the case above. With that closed, the one kill in which I counted them had some twenty refused votes.
  It is silent and does not refuse, since a refusal would make the coordinator give up. It is passive only while its node replays many blocks at once, so a coordinator that reaches no other quorum does not wait for long.

## Still open

**A link that flaps.** With a peer port's packets dropped for 250 ms in every 700, calls to that node have a p99 of 640 ms. The cause is TCP's back-off: it resends after 200 ms, and next after 600. [It has since been mended](flapping-links.md).
With `net.ipv4.tcp_rto_min_us` at 40, 20 and 10 ms, the p99 was 388, 369 and 353 ms, and 376 at 40 ms with linear timeouts. None reached the 350 ms that was aimed for.
The socket option needs a very recent kernel, and needless resends under load were not measured, so Tessera does not set it.

**The hottest range moves.** In the worst move that was traced, the source spent 33 ms of a quarter second on sending the copy, the client shunned two healthy nodes, and the newcomer gave three quarters of the refused votes.
A client that was slower to shun gave a moving p99 of 181, 126 and 74 ms against 32, 53 and 147. Also keeping the newcomer from refusing gave 635, 174 and 219 against 240, 81 and 157. It has not been measured with the changes above.

**The peak itself.** Between `40a5ed0` and `83d66be6` a transfer came to take 9 to 13% more of the protocol thread, in many pieces of about 1%. Switching off rows' checksums, the journal's hash or the allocator's bound saved nothing measurable,
and nor did draining at a lower priority. The inbox's short patience turned a backlog into a storm of refusals: without it a surge had a p99 of 334 to 1,229 ms, against 473 to 3,457.
