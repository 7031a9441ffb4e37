# Splits and balancing that suit a ledger

Status: current.

**The problem.** A ledger only grows, and the autopilot had been tried on data that stood still. Four things went wrong. The
hottest accounts were cut from their newest rows. A busy payer's outcomes made a range that could not be split. Keys that only
grow were split every 8 to 15 seconds, which spread nothing. And moves went back and forth.

## The layout

No boundary can keep a balance with its newest rows if all the old rows lie between them. So rows are named by the complement of
the UUID, and a ledger sheds its old end. Each id is at home on the payer's new row, which spreads the outcomes along the ledger
with no change to the server. With `--range-size 1MiB` and one account paying half of 3,000 transfers a second, the largest range had
0.99, 0.99 and 1.02 MB after three rounds of 30 s. The price is a home key of 46 bytes in place of 13; its cost in time was not measured.

## Where to cut

The server could have been told a separator, or a prefix length. It is not, because the transactions already say which keys go together.

- **For size**, the store offers the keys that it meets on its way to the middle, and the one with the least *ratio cut* in a sample of
  transactions wins. Counting only the transactions that cross would favour slivers, since unrelated accounts cross an even cut most often.
- **For load**, a cut must divide two samples that were taken some seconds apart. Keys that only grow fail that by themselves, in either
  direction and under any number of prefixes, so there is no rule that recognises them. Four writers of such keys caused no split in 60 s.

A range that has no such cut is named in its gauge, so `status` shows it from the map alone.

## Why moves went back

`python3 scripts/scale fivefold` sends 500 transfers a second for 125 s, until the replicas hold 420 MB. Balancing bytes alone was never the trouble.
Moves went back when load was balanced too, and a list of the moves showed three causes:

1. Each half of a split was given half of its parent's load, which then decayed slowly, and not at all while the range moved. So
   old rows were moved for a load that they did not have.
2. The cost of a copy did not count. A range of 8 MB was moved for 2 transactions a second, and then moved back for its bytes.
3. Gauges are written at different times, and only after a change of a quarter. While figures change, they show imbalances that are not there.

Now a guess is marked, is replaced by the first measurement, and moves nothing. A range moves only for the measure in which it
weighs most. Only too much load is a strain, and too little is not. And a strain must last for 32 gossip periods, unless the node is empty or has twice its share.

The table has the megabytes that were copied from the first fifth of the data to the end, and in brackets the moves that took keys to a node which they had left.
Each figure is one run, on a shared machine with load averages of 40 to 140. The old build is `59b58d1`, with its own benchmark.

| | flags | old | new |
|---|---|---|---|
| Zipf, 12 nodes, 12 ranges | none | 202 (10), 165 (4) | 31 (0), 50 (0) |
| a merchant, 9 nodes, 1 range | `--nodes 9 --ranges 1 --skew merchant --range-load 200` | 300 (48), 203 (26) | 39 (0), 77 (1) |
| Zipf, 12 nodes, 1 range | `--ranges 1` | 117 (17), 4 (1) | 50 (1) |
| too little load to balance | `--range-size 2MiB --range-load 10000` | 8 (0) | 15 (0), one step before the last |

In the first two rows that is 22% and 23% of the old build's copying, by the means. Where the old build did not go back and forth, the new one is no
better. A cluster that begins with one range must copy most of its first data in any case, and the new build does some of that later.

## What failed

- *The first two remedies alone.* The merchant's row, at twice the size, fell only from 384 MB to 173. The third cause was the largest.
- *A band of bytes as wide as half a range, or a whole one.* The merchant's row still took 193 and 155 MB. Once strains had to last, the
  three widths took 106, 110 and 105, and the widest left nodes 17% off their shares. It was dropped.
- *Waiting for every strain.* That ended the moves back, but nine empty nodes waited too while the data grew, so spreading it took 116 MB.
- *Not waiting for a gross strain in bytes only.* When a node's few ranges all weighed more in load, none could move, and one run took 110 MB.
- *Measuring a new range's load over one second.* Ranges showed more load than the whole cluster was sent. It now takes a whole survey.
