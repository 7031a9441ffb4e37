# Sparing the hottest account's replicas

Status: current.

**Problem.** [Six hundred real nodes](crowded-nodes.md) gave up 3% of the peak, and one payer at 36,000 a second gave some up on 30 and on 120 servers. We took it that the account's three replicas were simply full.
**They were full of work that the policy had made, and the refusals came from windows elsewhere.**

**Decision.** Five changes of policy, and no new message or timer:

1. The windows for a hot key and its range never shrink below 64, which is what a range's own replicas already had.
2. Packets to a hot key's replicas are not [paced](pacing-packets.md) as those of strangers are.
3. Such a replica compares its delay only with the key's other replicas, before it has itself [flagged](slow-nodes.md).
4. Keys get [gatherers](gatherers.md) from 24 nodes on, and not from 48.
5. A star's delegates have at least three times as long as its decision took.

## What the recordings of the last run showed

These are rates a second from the last third of the minute on 600 nodes.

| | the hot coordinator | the second replica | the four gatherers that refused most |
|---|--:|--:|--:|
| answers | 7,255 | 3,841 | 279 to 511 |
| attempts applied, and those that passed a tally | 1,069; 932 | 1,069; 930 | 627 to 820; 57 to 262 |
| forwarded | 2,824 | 2,215 | |
| calls that stalled | 1,656 | 828 | about 1 |
| refused | 3,930 | 1,510 | 816 to 1,338 |
| stars | | | 8 to 14 |
| delegations called off | 30 | 28 | under 1 |
| packets sent | 6,458 | 5,197 | 5,970 to 7,095 |

- **Other ranges were not the cause.** The autopilot had taken most away: their attempts fell from about 630 a second to 140.
- **The gatherers refused most of what they got.** An attempt at the hub took 240 ms. A gatherer allows 250, since its own rounds are short, and the hub's coordinator allows six of its long ones. So only the gatherers' windows
  closed, to about one star. That spared the hub little, since it pays for each star.
- **Each refused call came round again.** The replicas forwarded 5,700 a second, of the 1,500 that the payer makes across ranges. Calls that waited in a gatherer's line stalled at their origins, which probed the gatherer meanwhile.
- **The role had passed among the replicas,** as each was flagged in turn, and all three coordinated.

## The rig

It lacked three things to show this. `--resend` has clients send a failed call again, `--link` gives [links a capacity](full-networks.md), and `--census` lists what packets hold. With the [costs of tunnels](gatherers.md#what-it-gains):

    tessera-rig --nodes 600 --ranges 1800 --timeout 10000 --resend --link 0.06 --fault slow --victims 0 --slowdown 1 --strain 2.2 \
        --duration 5000 --warm-up 3000 --grace 1000 --timeline 1000 --census

The strain stands for the time in which the three wait for a core. [The patch](hot-replicas-switches.patch), which fits `d58a8de3`, has a switch for each change. Its `THIN=23` keeps only one in 23 of the transfers
that miss the hottest range, as if the autopilot had cleared its nodes. These single runs had that, and no audit. About 9,200 a second are offered, and a higher rate is a backlog being served.

| from 3 to 5 s | the hottest account, a second | its replicas' calls that failed or had no answer yet | their p99 in the fifth second, ms |
|---|--:|--:|--:|
| before | 2,106 | 84% | endless |
| only 1, the windows | 9,088 | 5.1% | 746 |
| only 2, no pacing | 7,265 | 8.9% | 1,331 |
| only 3, the comparison | 7,995 | 27% | endless |
| only 5, the patience | 2,106 | 84% | endless |
| only [the network's waits as lag](full-networks.md) | 7,494 | 5.2% | 1,311 |
| all but 3, with seeds 0, 1 and 2 | 11,162; 10,495; 12,932 | none; 1.5%; none | 464; 1,193; 807 |
| **all** | 11,420; 11,742; 16,107 | none; 21%; none | 104; endless; 226 |

So change 3 helped with two seeds, and with the third the backlog took longer to clear. **Change 5 shows nothing in the rig.** It is there for the real replicas' called-off delegations, which had no other likely cause. Each costs a hub
up to 36 packets for each spoke, in place of two. It was not tried alone on real machines.

Change 4 needs no thinning. On 30 nodes with 90 ranges, and with clean audits for the payer:

| | without gatherers | with them |
|---|--:|--:|
| one payer at 36,000 a second | 30,794; 6.7% failed | 35,824; none failed, p99 498 ms |
| one payee, with all the changes: p50 and p99 | 52; 120 | 37; 81 |
| 110,000 Zipf transfers a second, likewise | 36; 81 | 34; 87 |

We had thought that few nodes fill their stars by themselves. But a payer's coordinator also gets a vote and an early part from every spoke, in a packet for each turn of each of 29 peers.

## The question for separate machines

The rig once [preferred longer turns](crowded-nodes.md#one-payer) that real machines did not, and one machine has no tunnel that can fill. So, on 30 servers of four cores, with one build and a switch
for each change: do gatherers carry one payer at 36,000 a second, and does counting the network's queues as lag keep 240 nodes on those servers from collapsing?

That took 30 core-hours, with four generators. Each run had 8 s of warming up and 16 s of load, with a move a second and a clean audit. The pairs ran in turn.

| | before: the account's rate, p99 in ms, given up | with all the changes |
|---|--:|--:|
| 30 nodes, one payer at 36,000 | 29,088; endless; 97,642 | 36,116; 975; none |
| the same again\* | 32,335; endless; 88,544 | 36,171; 311; none |
| 90 nodes, one payer at 12,000, of which 30% cross ranges | 7,005; endless; 74,923 | 11,967; 328; none |
| 30 nodes, 150,000 Zipf\* | 11,384; 680; 6 | 10,469; 256; none |
| 180 nodes, 25,000 Zipf | 2,009; 299; 17 | 2,006; 322; none |

\* These also had the larger first number of gatherers that is described below. The account's share of a Zipf load differs with the ranges' bounds. **With the last build on other machines, [the payer still had transfers given up](../measurements/scale-of-version-10.md#the-payer),** and so had 600 nodes.

## What lost, or was not built

- **Ranking a hot key's replicas without their flags** gave fifth-second p99s of 386, 1,291 and 350 ms, and would leave the key on a slow machine. With no flags at all it was 87, for seed 0.
- **At least eight gatherers at first, if the replica is crowded.** The first count is a third of the demand, since only that gets through. It gave 99, 920 and 131 ms, but would also give eight to a key that needs one.
- **Stars up to 80 ms apart,** no pacing of a flagged hub at all, and keeping the decision out of the answer to a fetch of a body each changed under 3%. Such answers had called off the rig's delegations while gatherers were paced.
- **Pacing packets to flagged nodes in a cluster of 30** changed nothing, since the payer's coordinator had no lag of 10 ms.
- **The word that a quorum has applied could travel through the gatherer.** It is one packet each way for each spoke, and now the largest item, with 4,000 a second at the three replicas. Holding it longer merges nothing, since a replica
  has under three a second for each peer. It needs a new message that R12 would rest on.
- **A load that starts at its peak still waits for seconds,** until the key is listed and has enough gatherers.
