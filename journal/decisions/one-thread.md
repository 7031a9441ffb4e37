# One thread for a node's letters and turns, and a second when it is needed

Status: current.

**Problem.** A transfer took 1 ms on an idle cluster and 6 ms at 20,000 a second, with two thirds of the machine idle. It is about six
hops from thread to thread, and each waited out a [pause between turns](turns.md). The pause was there because every turn woke four
threads, and here a wake-up costs the waker 15 µs and the woken more.

We had tried no pause, and the node fell behind. We had tried no thread for peers, and it lowered the capacity. We had not tried both.
Six nodes on 16 cores of a shared machine, data on tmpfs, 600 ranges, a move a second, single runs of 3 s: p50, p99, and µs of CPU each.

| peers' thread | `--gather` | 10,000/s | 20,000/s | 40,000/s |
|---|--:|---|---|---|
| always | 1 ms | 4.2, 7.7, 572 | 5.6, 12.1, 305 | 7.2, 15.8, 225 |
| never | 1 ms | 4.2, 10.9, 396 | 5.8, 10.8, 251 | 7.3, 15.1, 203 |
| never | 0.5 ms | 2.9, 4.7, 490 | 3.7, 6.6, 299 | 5.9, 18.4, 219 |
| never | 0 | 1.6, 3.2, 629 | 1.9, 5.1, 440 | 3.7, 8.5, 237 |

One thread paces itself: what comes in during a turn is the next turn, so turns grow with the load and need no rule. And at these rates
the peers' thread took next to nothing off the core thread, which spent on waking it what it saved.

But it does at the limit. Closed loop, while compilers ran beside it: 53,700/s without the thread and 59,800 with; earlier, 57,000 and 72,000.

**Options.**

- *A flag*, as before. An operator would have to know the load in advance, and a hot range moves.
- *Two runtimes, with connections handed between them.* A TLS stream cannot be taken off its reactor. Not built.
- **One runtime, which changes hands.** Tokio's single-threaded runtime is run by whichever thread entered it first. When turns average
  0.6 ms the core thread steps out, lets a second thread in, and comes back as a guest. A second of short turns sends that thread away.
  No connection notices. It is 60 lines.

**The pause.** Three runs of 8 s each, in turn, on a machine of its own with a real disk; six nodes, 4 million accounts. Each cell has the three p99s, and the median CPU.

| | 10,000/s | 25,000/s | 45,000/s |
|---|---|---|---|
| before (`66f6859`) | 8.8, 8.3, 7.7; 627 µs | 14.0, 14.0, 12.5; 308 µs | 85, 336, 18; 243 µs |
| `--gather 0` | 6.6, 5.0, 5.2; 664 µs | 7.3, 7.1, 6.4; 361 µs | 163, 69, 34; 285 µs |
| **200 µs** | 4.7, 6.0, 5.8; 681 µs | 9.7, 8.9, 8.8; 335 µs | 156, 43, 23; 280 µs |
| 500 µs | 6.9, 6.3, 6.0; 568 µs | 11.4, 9.7, 10.0; 262 µs | 60, 24, 34; 288 µs |

So it is a trade: a third off the p99 for a tenth more CPU, and nothing shown near the limit. The wait is what matters most, and `--gather` buys the
CPU back. The 200 µs runs at 25,000/s each had one stall of 58 to 127 ms that the others lacked, and that we could not reproduce.

**Space the syncs instead.** Short turns let a journal sync as often as it can. On a real disk that made nine nodes at 45,000/s worse than
before, with a p99 of 104 and 194 ms against 13 on tmpfs. They share one disk, whose interrupts all go to one core. A busy journal now starts its syncs up to 1 ms apart,
which a transfer pays for once and not at every hop. Six nodes at 25,000/s, 8 s each, in turn:

| | p50 | p99 | stall | CPU |
|---|---|---|---|---|
| back to back | 4.4, 4.5 | 14.0, 22.8 | 69, 87 | 324, 306 µs |
| 1 ms apart | 4.5, 4.4 | 11.8, 11.3 | 26, 41 | 280, 298 µs |

It did not cure the nine nodes (126 and 88 ms), and in that hour the old pause of 1 ms did not either (26 to 63 ms).

**Wrong guesses.** A strained core thread at first left all loads to the loading threads. But those had lost their cache to
[the glance](loads-at-a-glance.md), and took 20 to 38 µs a transfer instead of 5. And one bad run made us raise the threshold to 0.8 ms, at which a node sat at 100% without
relief and the fast path fell to 40%. Between 0.45 and 0.8 ms, twelve runs on tmpfs showed no difference.
