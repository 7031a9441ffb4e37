# What gRPC and the load cost: messages, not requests

Status: current.

**Problem.** At the peak, the servers' gRPC threads took 34 µs of CPU a transfer, and the load generator 47, on
the same cores. We expected to find allocations and copies.

**The profile** (`perf record -p`) said otherwise. At 20,000 transfers a second on six nodes, 40% of the samples of
either side were in the kernel, and most of those in going to sleep and in waking the other side. Decoding, validation and
replies came to about 6 µs a transfer, in many small pieces. The rest is paid for each message, whatever it holds. And messages were
nearly empty: each of the generator's eight threads has its own stream to each of nine nodes.

All figures are from 16 cores that other work kept overloaded, with data in memory, in runs of 4 s. They are
µs of CPU a transfer, by thread name. The protocol's thread is there to show the noise.

**Chosen: fewer senders.** `tessera bench transfer --clients 512 --threads N` on three nodes, alternately:

| Threads | Protocol | gRPC | Generator |
|--:|--:|--:|--:|
| 8 | 84, 72, 83 | 17, 18, 18 | 21, 26, 23 |
| 1 | 58, 76, 84 | 9, 10, 10 | 9, 10, 10 |

One thread carried 40,000 a second on 46% of a core, though on 69% at 35,000 in another run. The generator now starts one for each 25,000 transfers a second
or 512 clients. The same holds for any application: share one client until its thread is busy.

**Built and dropped: resting between rounds.** Before it waited for input, each thread slept out what was left of
a millisecond, so that messages gathered and nobody had to wake it. The server did so only while its node spaced
its turns. With four sending threads, alternately:

| | | Protocol | gRPC | Generator |
|---|---|--:|--:|--:|
| 24,000/s, six nodes | no rest | 131, 124, 93 | 38, 31, 31 | 54, 45, 33 |
| | both rest | 124, 102, 104 | 26, 21, 20 | 33, 28, 25 |
| 512 clients, three nodes | no rest | 82, 91, 93 | 17, 18, 19 | 24, 23, 26 |
| | both rest | 88, 87, 82 | 16, 15, 14 | 25, 23, 20 |

Most runs of the first pair fell behind their rate. A transfer can meet three such rests, and the p99 comes before
CPU. Fewer senders save as much, and add no wait. At six times the rate, [a shorter rest came back](client-beat.md).

**No gain.**

- *Rejecting Zipf draws without computing a power.* The draw stood out in the profile, but in a loop of its own both parties
  take 0.66 µs, and 0.65 with the shortcut.
- *Thin link-time optimization, in one codegen unit.* In ten pairs of runs the servers' CPU had a median of 151 µs without it
  (120 to 202) and 141 with it (128 to 164). That is within the noise, and every test would pay for the linking.

**Unary calls** cost the gRPC thread about 90 µs each at 2,000 a second a node. The kernel has 37% of that, `h2` 15% and
Tessera's own code 6%. Nothing of ours is left to cut there; [the stream](streaming-call.md) is the remedy.

**Not built.** Serving clients on the core thread, as peers are, would spare each request two wake-ups. But a flood of requests, or
one large scan, would then hold up votes, which [overload](overload.md) must never do.
