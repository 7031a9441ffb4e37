# Saying where the time went

Status: current.

**The problem.** On thirty servers the median transfer took 28 ms where a bare round trip took 5, and three stalls of 200 to 500 ms under faults were never
explained. A node exported one histogram of latency and some totals. `tessera explain` shows only what is stuck at the moment of asking.

## What was built

The protocol leaves *notes* in a turn's output: an attempt began, a replica answered, a phase was reached. They carry no time and no state. The node stamps them with the start
of the turn, and keeps a timeline for each request under way. At the answer it keeps the timeline if the request was among the 64 slowest of its second, and counts one in 17 in the
histograms. Apart from that, each node keeps its own long waits, and its replicas' waits between a commit and an evaluation. The command joins them.

These lost, all on paper:

- *Timings in votes and parts.* That is exact and needs no clocks, but every message grows, version 7 cannot have it, and the replica that matters most is the one that never answered.
- *Sampled spans, as in OpenTelemetry.* A request is not known to be slow until it ends, and a sample misses the one that a customer asks about.
- *One ring of all events, with links back.* It needs no hashing, but 2 MB hold half a second at the peak, so the slowest requests would lose their beginnings.
- *A timeline in each call.* It saves two hash tables, but riders share attempts, and the coordinator would have had to copy at each of four places where one ends.
- *The kernel's timestamps on packets.* They need `recvmsg` beneath TLS. `socket` instead probes the thread's cycle at even intervals, which gives the wait of a random arrival, and
  `hop` takes the wall clock that every letter already has, less the peer's quickest. What no packet escapes is therefore not in `hop`.

## What it costs

`perf` on three nodes with 60 ranges, on two cores of a busy machine, one run of 6 s each. These are the tracing's own functions, as a share of the protocol thread:

| load | share | the largest piece |
|---|--:|---|
| 3,000 a second | 1.2% | looking an answer's attempt up, 0.26% |
| 256 clients | 1.2% | the same, 0.42% |

That is 0.7% of the node. It leaves out the inlined pushes of notes, and one allocation for each attempt. All readings of the clock, of which about half are new, were another 1.4% in the first
row and did not show in the second. About a fifth of the cost was for slow requests, which were common in these runs.

## The hops and waits of a transfer

The kernel here has no `netem`, so these are counted in the rig, by changing one cost at a time: `--nodes 30 --rate 500 --duration 2000 --skew uniform --far 2.5 --near 2.5 --jitter 0`.
They are medians in ms, of `52815b39`.

| | within a range | across two |
|---|--:|--:|
| `--sync 0.001` | 10.00 | 10.00 |
| `--sync 1` | 11.00 | 11.00 |
| `--sync 0.001 --turn 0.1` | 10.60 | 10.70 |
| `--sync 1 --beat 0.5` | 12.27 | 12.34 |
| `--sync 0.001 --jitter 1` | 10.67 | 12.04 |
| `--sync 1 --no-verify-all-writes` | 6.00 | 11.00 |

So a transfer is four hops, one sync, and six or seven turns, and gathering costs two and a half beats. Each round waits for its slowest peer, so it pays more than the median hop.
Within a range, the second round trip is only the price of two parts.

Six real nodes on two busy cores, at 3,000 a second, took 37.6 ms on average: 2.6 in the inbox, 15.2 to a quorum, 4.8 to the last vote, 2.4 in second rounds, 10.6 for parts and 1.0 to answer.
A hop over loopback took 5.0 ms, of which turns and sockets explain 2.2; the rest we take to be waiting for a core. A sync took 4.9 ms, of which the disk had 1.2.
Two hops and a sync make 14.8 and two hops 10.0, so the two histograms agree. The 28 ms of the thirty servers were not measured again here.

## What went wrong

- *A stopwatch of 16 bytes in each replica's record.* Records are charged by their size, and a script that fills a node's memory to the brim was refused. The wait is now counted from the
  time of the decision, which the record has anyway, and its cause takes two bytes of padding.
- *Showing every replica's hold-ups.* The first real trace blamed 89 ms on a replica that nobody had waited for. Only those whose parts came are shown.
- *A default name for answers.* When forecasts came, traces called them `other`, and so lacked a part. The match is now exhaustive.
