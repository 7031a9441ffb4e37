# Turns: how far apart, how large, and whose input first

Status: replaced in part by [One thread for a node's letters and turns, and a second when it is needed](one-thread.md).

*The pause and the thread for peers have [since changed](one-thread.md).*

One thread runs the state machine, a turn at a time, and other threads do all that blocks or encodes.
All figures are from six nodes and 60 ranges on one 32-core machine that other work kept partly busy,
so only the large differences mean anything. They can be repeated with

    tessera dev --nodes 6 --ranges 60 -- --gather 1ms
    tessera bench transfer --accounts 100000 --skew uniform --rate 30000 --seconds 5 --warmup 1

## Spacing
**Problem.** A turn wakes four or five threads and then every peer, whether it holds one transfer or
a hundred. At 10,000 transfers/s with next to no spacing, a node's threads were scheduled about 17,000 times a
second and a transfer cost over 500 µs of CPU. A fixed pause would be paid by a lone client on every hop.

**Choice.** The pause grows with the journal entries, loads and replies of the last 20 ms: none below
10,000 a second, `--gather` from 40,000. Bytes were rejected as the measure, since a copy would slow
a quiet node's transactions. At 30,000 transfers/s:

| `--gather` | CPU a transfer | p50 | p50 of one client, alone |
|---|--:|--:|--:|
| 0 | fell behind, twice | over 500 ms | 1.3 ms |
| 0.5 ms | 294 µs | 9.3 ms | 1.3 ms |
| 1 ms | 275 µs | 8.3 ms | 1.3 ms |
| 2 ms | 232 µs | 10.7 ms | 1.1 ms |

The machine was busier in the runs with 0 than in the others. In a pass with no idle core, 0.5 ms and 1 ms
fell behind too, and the table predates the order of input below. The default is 1 ms, because a
transfer takes several turns in a row and has 25 ms; 2 ms deserves a trial on a quiet machine.

## Size and order
**Wrong guess.** At first each kind of input had a fair share of every turn: 1 MiB of envelopes and 512
requests. Under overload votes then came late, the fast path's share fell under 5%, each transfer cost
twice as much, and the cluster stayed there. Offered 100,000/s, two runs each:

| envelopes a turn | requests a turn | requests while envelopes wait | committed a second |
|---|--:|--:|--:|
| 1 MiB | 512 | 512 | 24,000 and 17,000 |
| 128 KiB | 128 | 128 | 4,000 and 6,000 |
| 128 KiB | 64 | 16 | 52,000 and 34,000 |
| 1 MiB | 32 | none | 53,000 and 53,000 |
| 128 KiB | 64 | none | 56,000 and 70,000 |
| 1 MiB, with `--requests-max 512` | 512 | 512 | 59,000 and 51,000 |

Smaller turns alone made it worse, since they tilted the shares towards new requests. What helps is
to finish begun work first. **Chosen:** the fifth row, but with two requests a turn trickling in, so that
a node that is a hot replica still answers its own clients. A lower cap on requests helps as much, but
the right cap depends on the round trip, and this rule needs no tuning.
