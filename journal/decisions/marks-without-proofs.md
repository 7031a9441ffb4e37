# Marks that need no proof: sums in the order of timestamps

Status: current. The rule is W11 in [the protocol](../../docs/internals/verification.md#seals), and the code is `verify/ordered_sums.rs`.

## The problem

A mark of the change log may pass a sum only once a fellow has compared it, or its stretch has added up. W1 has one hash for
all the sums of an attempt, and has none if any of them passed another tally. Under skew nearly every bundle has such a key. So
each tick left thousands of keys unchecked, their note was coarsened to the whole range, and every replica did one pass over the range after another.
[We had seen that](../measurements/seals-on-real-processes.md#a-large-range-under-skew) as a slow `backup now`. Wide ranges would have made each pass last minutes.

## The options

| option | why it lost or won |
|---|---|
| Prove only the keys that passed, and compare the others by W1. | Replicas differ in which tallies pass, so the list would have to travel both ways. And by arithmetic the middle of a Zipf distribution passes on thousands of keys a second, at 3 ms a stretch. |
| Let the coordinator name the hot cells, so that all replicas leave out the same. | The same arithmetic: most passes are on keys that are too cool to be named. |
| Have two replicas make each slice, and compare those. | It doubles the cost of shipping, and moves the gate out of the protocol, where the storms test it. |
| Put W1's own hash in order, by keeping each slot's passers until nothing is ahead of them. | It is the strongest, since it would also catch forged rows. But a mistake in it would open disputes between sound replicas, and it works on the hottest path. |
| **A second hash that only spares proofs.** | Chosen. A replica notes each tally's key, place, delta and sum. Ahead of each report of floors it puts them in the order of their places, and sends a hash for each attempt. A missing or unequal hash costs a proof, as before. |

None of the first four was built. The last needs no timer, journal entry or resend, because the hashes travel ahead of the very report that lets a
replica mark. Any way of normalizing the sums would do, so long as a wrong row stays wrong in it. That is why a stuck payment is not waited for:
only its own sums then differ.

## What it gains

Three nodes and the load shared eight cores, on a machine whose other cores and disk were busy. One range had three million accounts, and took 10,000
skewed transfers a second with an archive. All audits were clean, and the archives verified.

| | `backup now`, s | CPU for a transfer, µs | p99, ms |
|---|--:|--:|--:|
| no archive, one run | | 160 | 56 |
| with proofs, one run | 13.8, 3.8, 2.5 | 336 | 39 |
| with the hashes, first run | 1.0, 1.1, 0.9 | 163 | **4,260** |
| second run | 1.0, 1.0, 1.0 | 160 | 27 |

The first run with hashes had a stall of 1.2 s. Several builds were then writing gigabytes to the same disk, which is the likely cause, but it was not traced.

## What was wrong at first

- **Floors go by ids, and the hashes by timestamps.** An attempt on the slow path can be forgotten before it is hashed, and a few at each floor
  were enough for a pass. Their keys now wait in the gate until the fellows have told all up to their time.
- **A leaver and its heir sent nothing,** so that neither seconds the other. With the third replica down, the one that stayed then proved without a pause,
  for 12 s of CPU. Now they only send nothing to each other.
- **A split dropped the hashes,** and `backup now` then took 5.2 s once. The halves now inherit them.
- **The pass that is left read the ledger rows too.** A node that returns has no hashes of what it replays, so it still proves those keys. That took
  20 s of CPU after an absence of 5 s. A proof now names its longest key, and the store leaves out the family of long keys, which took it to about 3 s in one run each.
- A place was first the attempt and its timestamp. But a range that splits can hold two shares of one attempt, and one's hash would have stood for both.

## What is left

A node that returns, and the heir of a move, each make one pass over the range's short keys. Their fellows ship meanwhile, and `backup now` stayed under 2 s.
Accounts whose keys have over 40 bytes share a family with their ledger rows, so there that pass covers the whole range. A replica could skip it by
beginning a new stretch of its log wherever the archive already has those times. We left that out, since it could cause a gap and a pass cannot.

Two scripts changed. In `unchecked_sums_that_are_forgotten_…` the right replicas now seconded each other and shipped, so it drops the hashes to keep them waiting.
`wrong_sums_that_a_put_has_hidden_…` looked for gaps at the instant of the first shipment after an outage, which is a race of three replicas. It now waits for all three.
