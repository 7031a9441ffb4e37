# Not making overload worse

Status: current.

**Problem.** The first version collapsed. Offered 50,000 Zipf transfers a second on a crowded machine it committed 11,700,
and 4,096 closed-loop clients on a quiet one got 10,700 with a p99 of 2.3 s and no thread saturated. Under the fault
harness, a fixed delay on a few links wedged the whole cluster, system range included. Every cause was a feedback:

| what was slow | what it set off | now |
|---|---|---|
| An echo took over 20 ms | The peer counted as dead, and all its attempts were recovered | A peer is allowed twice what its last echo took |
| An attempt took over 80 ms | Its messages were sent again, and every replica asked about it | Links lose nothing unnoticed, so this starts only after a gap or a death, or much later |
| A chain of conflicts drained one hop at a time | New attempts lined up behind it, to be executed long after their clients had gone | A queue takes about as many as it has lately served; the coordinator then refuses that key at the door |
| A floor was late | Thousands of exceptions, compared again and again | Only stuck attempts are exceptions |
| Records lingered | Each checkpoint wrote them again, which brought on the next | Checkpoints are spaced by the records' size |
| Up to 4,096 requests were let in however few came out | Longer waits, more reordering, more slow paths | The door admits about an eighth of a second of recent answers |

Timers that assume a fast network were the wrong guess behind most of this. The simulator did not show it, because its
nodes have all the CPU they want.

**A second collapse**, with each node on a tenth of a core: some 3,000 attempts a range were each asked about once a second,
which kept round trips at 2 to 4 s, which kept them from finishing. Asking is now limited for each peer and round trip, so a
slow peer is asked less; and a range with many exceptions has fewer rounds.

**A standing queue**, 15 to 30 s deep, failed the hour of the harness: one replica was gone, and the links of another kept breaking.
We guessed that queues should refuse by the age of their head. They did already. There were two other causes.

- *Chains that no queue shows.* The harness takes fresh keys every second and scans across them, so every queue was short and
  young while the chain through them all was long. A writer that would stand behind a scan, or on a little-used key behind
  anything, that is 160 ms old is now a *latecomer*, and a range takes eight of those beyond what it has lately served.
- *A reset lost all the letters in flight.* Every step of every attempt then had to be asked for again, on the same links and
  with a growing pause. A new connection now [repeats the last moment of the old one](peer-links.md).

| `tessera-harness scenario lossy-majority`, on a busy machine | a trial took |
|---|---|
| before | 3.6 to 34 s |
| latecomers limited | 1.3 s to over 90 s |
| and letters repeated | 1.3 to 9.0 s |

At twenty times the load, a burst made such a chain before any of it was old: 470 writers and 960 scans in one range, which took over
a minute to drain. So once a range has 64 scans waiting, every writer behind a scan is a latecomer, and a new scan is refused
behind a writer that has outlasted a call. Repeating letters was never measured without the limit on latecomers.
