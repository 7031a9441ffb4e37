# Waking a thousand processes

Status: current.

**Problem.** 1,000 processes on 32 cores could not commit 2,000 transfers/s with five moves a second: the machine was full.
The runs below are single, on virtual machines of 8 cores with data on disk. Their speeds differ by a quarter between machines
and minutes, so counts are worth more than times. 250 processes at 500 transfers/s are as dense as the aim.

    tessera dev --nodes 250 --ranges 750 &
    tessera bench transfer --accounts 25000 --skew uniform --seconds 20 --rate 500 --moves-per-second 5

**Wrong guess: that epochs were most of it.** With no move at all, the transfers took five to six of the eight cores: 10 ms each,
in 50 envelopes, 17 syncs and 95 turns. No function of ours had 1% of the profile. The cost is in waking processes whose caches
are cold, so the cures all make wake-ups fewer.

## Epochs

Each node pushed every epoch to five neighbours, and so was woken for it five times. Then it woke its journal's thread to sync it.

- **A tree.** The members that are up, in the order of their ids, form a tree with eight branches, and each is told once.
  It is built again only when members change. The old graph stays for gossip.
- **No sync for a delta alone.** It joins the next sync, or waits five seconds. It keeps its place in the journal, and an edit or
  a held message behind it ends the wait, so R3 and R15 see no difference.
- **Less work for a bystander.** Indexes that a step leaves as they were are not rewritten, and replicas are not visited.

| 1,000 processes on 8 cores, five moves a second and next to no transfers | epochs a second | cores | envelopes, syncs a second on a node | moves failed |
|---|--:|--:|--:|--:|
| before | 3.8 | 6.4 | 28, 5.3 | 12 of 60 |
| the tree, and no sync (three runs) | 9.5 to 10.3 | 4.6 to 5.0 | 16 to 18, 0.9 to 1.4 | none |
| and less work (two runs) | 9.7 | 3.9 and 4.2 | 16, 0.9 | none |

The cores include about one of idling. The later rows also have the beat and the stretched times that follow.

*The price.* A dead node cuts off its branch until the map says that it is quiet. With a third of 1,000 nodes killed and the autopilot
off, gossip took 1.9 to 3.3 s to bring an epoch to 100 random nodes. Holders of a changed range are told directly, so moves do not wait for it.

*What failed.* At first the replicas of the system range were ordinary members of the tree. The script for H7 then stuck: its
operator's node, one of them, did not yet know that the first move had ended. They now tell each other at once.

*Not tried:* pushing several deltas at a bounded pace. Nodes would differ by several epochs for most of the time, and a letter that
finds its reader further behind than it thought waits a round trip.

## Transfers

- **A beat for connections.** Each had timers of its own for receipts and patience. They now fall on a common half second. On three
  machines the CPU for a transfer went from 12.0, 9.7 and 10.8 ms to 11.4, 9.8 and 9.8, which is within the noise.
- **Stretched times.** On a crowded machine `tessera dev` already multiplied `--quiet` by the nodes to a core, up to twelve.
  It now does the same to four more. Each line adds to those above it, though the loads differed.

| | before | after |
|---|--:|--:|
| `--fence 8s` (3 s was chosen): envelopes a second on a node | 108 | 53 |
| `--lazy-sync 25ms`, and a later write to the store: syncs a second on a node | 25 to 28 | 22 to 23 |
| `--last-vote 12ms`: share on the fast path | 90 to 95% | 94 to 99% |

Later, ranges with few attempts came to fence more rarely by themselves. Stretching `--fence` still saves an eighth of the envelopes.

**No gain that showed:** rounding all of a node's timers to 25 ms; `SCHED_BATCH`; running the nodes at `nice 10`, which made the
generator more punctual and left its waits as they were. `--lazy-sync 125ms` saved another quarter of the syncs, and made moves half as slow again.

| 250 processes, three machines | p50, ms | p99, ms | moves of 100: completed, failed | epochs a second | envelopes, syncs a second on a node |
|---|--:|--:|--:|--:|--:|
| before | 101 to 131 | 287 to 510 | 69 to 89, 2 to 4 | 7 to 9 | 160, 34 |
| after, without the bystander's savings | 15 to 66 | 203 to 358 | 93 to 95, none | 11 to 17 | 107, 22 |

## The client made it worse

A client probes a node that has owed it an answer for 10 ms, and goes to another after 30. Where each node has two requests a second,
one that waits for a core looks like one that is frozen, and a probe is a real read. So a late moment brought more work, which made it later.
`tessera bench --slow` now sets that time. Its default stays, since a node that has cores of its own is not late by chance.

| 250 processes, 500 transfers/s, ten epochs a second; two runs of 14 s on each of three machines | p99, ms | resends | envelopes a second on a node |
|---|--:|--:|--:|
| `--slow 0.03`, the default | 48, 57, 403, 565, 573, 983 | 137 to 1,854 | 70 to 89 |
| `--slow 0.36` | 26, 43, 49, 50, 183, 191 | none | 69 to 71 |

The host took more from the machines during the four worst runs (0.7 to 2 cores, against 0.7 at most), so the gain may be less than it looks.

**What is left.** A transfer still costs 7 to 10 ms here. In a large cluster nearly every one across ranges joins nodes that have never met,
and each such pair opens two connections and syncs the other's boot. And on a machine that is full, a node that proposes an operator's
change can lose the race for the next epoch again and again, which is how moves fail there.
