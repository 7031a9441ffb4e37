# One coordinator for a pair of ranges

Status: current.

**A busy client now sends the transfers between two ranges to one node, whichever way they go.** Where all transfers cross ranges, that saves a quarter of the attempts and about a sixth of the p50.
Where a fifth do, it gains nothing that shows. A hot payer costs about a tenth more CPU.

## The problem

With 16 ranges and a fifth of the transfers across them, a transfer took 0.25 attempts, and by count about three quarters of those were across ranges. A bundle needs one pair of ranges, one coordinator and one turn.
There are 120 pairs, and each had two coordinators, since a transfer went to [its payer's](preferred-coordinators.md). A wallet whose users pay anyone has 15 transfers in 16 across ranges, so the benchmarks' mix flatters us.

By count, a node that takes 52 requests in a turn needs these attempts for those across ranges, if all pairs are equally busy:

| ranges | a fifth across: by the payer | by the pair | all across: by the payer | by the pair |
|--:|--:|--:|--:|--:|
| 16 | 9.2 | 8.1 | 29 | 19 |
| 12 | 8.3 | 6.7 | 20 | 11 |

## The rule

The client takes the ranges of the least and the greatest key that a transaction writes. If the sum of their places in the map is even, it asks the lower one's preferred coordinator, and otherwise the higher one's.
So each range coordinates half of its pairs, and the nodes' loads stay as they were. Nodes and the contract are unchanged, and older clients only fill fewer bundles. There are three bounds:

- **Only the first sending goes there, and only to a trusted node.** Hedges, retries and questions about outcomes go to the home's replicas as before.
- **The map has at most 32 ranges.** With many, pairs seldom meet, and a hot payer needs its [stars](stars.md) at one coordinator. We did not look for the best number.
- **The client has at least eight calls open.** A lone call then needs no second connection, and fails as it always did. The price is that a thousand clients with one call each gain nothing.
  The Python client seldom has that many, and keeps no count, so it was left as it is.

| option | verdict |
|---|---|
| Always the lower range | The first range would coordinate all its pairs, and the last none. |
| The busier range | A hot account would keep one coordinator. But under Zipf all ranges are about as busy, and the order would skew the nodes as above. Clients know no loads. |
| The node forwards to the pair's coordinator | It needs no client, but costs a hop and two turns. Not tried. |
| Wait for company | [Tried before](passes-over-a-bundle.md#what-lost-or-was-left). It lengthens the very waits that make the p99. |

## Figures

These are of a trial in the Rust client, which took the last key written and had neither of the last two bounds. Six nodes with 16 ranges and 4 million accounts ran on 32 quiet cores, for 4 s a row and in turns.
The machine became about a tenth faster over the three rounds. The third column also has [a change of the allocator](../measurements/cpu-by-cause.md) that was not kept.

| | by the payer | by the pair | and the allocator |
|---|---|---|---|
| `across`, 100,000/s: p50, ms | 21, 17, 13.9 | 14.8, 15.7, 12.4 | 15.9, 12.6, 11.5 |
| p99 | 54, 37, 30 | 31, 36, 26 | 33, 27, 25 |
| `closed-loop`, thousands a second | 173, 188, 192 | 170, 156, 195 | 180, 189, 195 |
| `peak`: p50 | 17, 13.6, 13.4 | 15.5, 19.8, 13.2 | 16.9, 12.5, 13.1 |
| p99 | 64, 28, 26 | 35, 43, 33 | 37, 26, 35 |
| `payer`: p99 | 13.5, 13.0 | 13.4, 14.5 | |
| µs; fast path, % | 228, 229; 98, 98 | 244, 261; 96, 94 | |
| `merchant`: p99 | 14.4, 14.0 | 14.0, 16.3 | |
| µs; fast path, % | 307, 285; 77, 81 | 275, 294; 91, 83 | |

`across` took 204 to 209 µs in all of them. At a fixed rate the saving goes into shorter turns, and not into idle cores.

Closed loops with all transfers across ranges ran only on five crowded cores, as two clusters of five nodes and 14 ranges side by side. **Trust the counts there, and not the times.**

| two rounds of 3,000 clients | by the payer | by the pair |
|---|---|---|
| Zipf: attempts for a transfer | 0.40, 0.39 | 0.33, 0.26 |
| µs | 195, 174 | 189, 148 |
| one payer makes half: attempts | 0.32, 0.31 | 0.25, 0.27 |
| fast path, % | 86, 92 | 63, 70 |
| one merchant takes half: attempts | 0.34, 0.36 | 0.31, 0.32 |
| fast path, % | 73, 76 | 43, 70 |

The Go client as it is shipped took 0.47 and 0.44 attempts for a transfer of its own load program, from 0.56 and 0.58. The Java client took 0.43 in one run, and was not run before the change.

## Wrong guesses

We expected 4% in the closed loop with the usual mix. Attempts fell from 0.245 to 0.232 there, which no rate can show.
And we had not foreseen the hot payer. Its debits now get their timestamps from several coordinators, so more of them take the slow path.
