# One thread for a node's letters and turns, and a second when it is needed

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
  0.8 ms the core thread steps out, lets a second thread in, and comes back as a guest. A second of short turns sends that thread away.
  No connection notices. It is 60 lines.

Loads follow the same rule. Those that memory can answer are done on the core thread, unless it is strained.

**Wrong guess.** The first threshold was 0.6 ms. It called the thread at 40,000/s, where that cost 255 µs and a p99 of 16 ms.
