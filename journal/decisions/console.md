# Watching a cluster without loading it

Status: current.

**Problem.** Any node must be able to show the whole cluster, at 1,000 nodes too. Yet an idle cluster must stay
idle, and a transfer must not pay for being measured.

**Who gathers.**

- *Not tried:* nodes gossip their figures. Every cluster would pay all day for a page that is seldom open.
- *Not tried:* the browser asks each node. It would need a route to every machine, and a thousand connections.
- *Not tried:* a tree of nodes that sum each other's figures. It spreads the work, but a frozen inner node hides
  healthy ones, which is just when the console is wanted.
- *Chosen:* the node that serves the page asks every node, 64 at once and at most 250 a second, on a thread that
  exists only while pictures are asked for. All viewers share one encoded picture.

One run of 1,000 idle processes with 3,000 ranges, without TLS, on a machine that was busy with other work:

| | the serving node | its open files | its memory | the other 999 |
|---|--:|--:|--:|--:|
| nobody watching | 0.002 cores | 63 | 38 MiB | 0.92 cores |
| one browser | 0.039 cores | 1,073 | 95 MiB | 0.86 cores |
| 22 s after it closed | 0.000 cores | 63 | 96 MiB | 0.98 cores |

The cost to the others is lost in the noise. A picture had 376 kB, and headless Chromium drew it in 38 ms. The
allocator had not given the memory back by the last row.

**What that run showed.** Where the hard limit on open files is low, opening a page could have kept a node
from opening its own store's files. Now the console keeps connections for at most a quarter of the
limit, and dials the rest anew in each round.

**Latency** is counted in the runtime, in fixed buckets. The clock is read once for a batch of requests and once
for a turn's replies; a request adds three relaxed atomic additions, whose cost has not been measured alone.
The console adds the nodes' buckets up, since percentiles cannot be averaged. Refusals are left out, or an
overloaded node would look fast.

**A wrong guess.** Throughput first counted every answer that was no failure. With 3,000 transfers a second offered
to a starved cluster it showed 3,000 to 3,400, since a hedged request is answered twice. Replays are now left out.

**Metrics** are written straight in Prometheus's text format, and `promtool` checks them in the tests. A library's
registry would be a second copy of counters that the protocol keeps anyway. No label names a range: a node of
the large cluster had 108 series.
