# Replicas compare each attempt before they forget it

Status: current.

## The problem

One replica with a balance of 900 in place of 100, under valid checksums, got a payment of 500 committed with every node up, and nothing noticed.
Waiting for two equal parts keeps such a verdict inside its range. But the wrong row stays, goes on giving wrong answers, and becomes a majority as soon as a straggler replays its effects or a repair copies it.
Earlier notes argued that no rule can choose between two replicas. That holds only if they first compare after the third has died.

## What was built

[docs/protocol.md](../../docs/internals/verification.md#comparing-replicas) has the rules. They began as a prototype that only counted differences, and these are the places where it had to change.

| the prototype, or the first idea | what was wrong with it | now |
|---|---|---|
| A list has four bytes for each attempt, matched by position | A reader that had forgotten any of it could compare none of it. Lists of different lengths named no attempt | Each entry has its id, and takes 22 bytes |
| Each list is sent once | After a lost letter, the next report let the reader forget what it had never compared | Every report follows all that the pair has yet to compare. The later of the two compares, and sends an empty list, which halves the bytes |
| Only attempts under a floor are compared | A payment on which two replicas differ is just the one that its other range cannot finish. It stays an exception to the floors, and blocks of later attempts hand on its effect | Lists have the exceptions too |
| Two halves: ruling, exact rows and deltas; and sums | A restart erased both, and a difference did not say whether the effects differed | Three hashes. That of the effect is computed again from the journal |
| `foldhash` | Its values may change with its version or the processor, so an upgrade could halt every range | XXH3 and one multiplication, pinned by a test |
| Use the halt for old disks | A replica in that halt is silent, so the third one could never catch up and settle anything | A dispute stops forgetting and copies at once, and votes and reads after 2 s. Streams and execution go on |
| An outvoted replica gives up its rows | If a bug had all three outvote each other, the range would be gone | It keeps them until the copy is installed, and an operator can have them count again |

The 2 s are no part of the safety argument. With all replicas up, a dispute is open for about a millisecond, and refusing votes meanwhile would only add errors.

## What the seeds found

The scripts all passed before any seed planted a wrong row. The seeds then found three flaws, each of which now has a script.

1. **A move made a dispute last for ever.** It needed a quorum of both sets, and the newcomer had the attempt by its copy, so it had no check. Now only the old set counts, which also keeps a copy from seconding its source.
2. **A wrong effect escaped through a crash.** The wrong replica applied a payment and went down, and the others forgot it. On its return it replayed later writes over the wrong row, and kept the payee's wrong one.
   Now the others keep the first 2,048 checks that a straggler has missed.
3. **A sound replica repeated the wrong ruling.** It had asked its fellows about an attempt of one range, and took the first ruling that came, although its own evaluation said otherwise. One seed in 1,500 showed it. Now its own part decides.

## Cost

Cachegrind counted the protocol's benchmark, changed to 60 ranges and 15,000 transfers a second so that 60,000 transfers span many rounds of forgetting. The figures are for one transfer, on all six nodes.

| | instructions | bytes sent |
|---|--:|--:|
| no checks | 169,100 | 1,777 |
| hashing alone | 172,200 (+1.8%) | 1,777 |
| hashing, lists and comparing | 176,200 (+4.2%) | 1,933 (+8.8%) |
| the same, with one look-up of a floor for each list and no needless sort | 175,500 (+3.8%) | 1,933 |

Nothing more is journaled. The prototype cost 1.6% in the rig, which is another workload, so the two figures do not compare directly.
Lists cost the same for each attempt however many requests it carries, while hashing grows with the requests. No time was measured on a quiet machine.

## What is left

- A hash has 16 bits, so one use in 65,535 misses a wrong row. The next write to it gives another chance.
- If only the wrong replica has applied an attempt, since a tally was calm there alone, there is nothing to compare yet, and a straggler can replay that effect, [unless a sound replica has blocks for it](../bugs/straggler-replays-an-overdraft.md).
- A copy that was taken before the wrong row's first use has it too, and the two then outvote the sound replica. That is why an outvoted replica keeps its old rows.
- A third replica that replayed the attempt, or needs a copy, cannot settle it, so an operator must.
- Seeds plant one row, in a storm of their own in which only the wrong replica's machine fails.
