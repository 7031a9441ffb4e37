# A thousand processes under `tessera dev`

Status: current.

**Problem.** `tessera dev --nodes 1000 --ranges 3000` must be ready within two minutes, and idle on 3 cores
and 20 GiB. All figures are single runs on a busy 32-core machine; memory is the summed PSS.

**Huge pages.** Before the protocol was written, 1,000 nodes that only held the map took 17.5 GiB. With
`MIMALLOC_ALLOW_THP=0` they took 5.9 GiB: mimalloc asks for 2 MiB pages for each thread's heap.

- *Wrong guess:* have `serve --small` turn huge pages off with `prctl` as it starts. That is too late, since
  the allocator has taken 6 MiB of them by then. A node of a 33-node cluster took 10.8 MiB that way, and
  5.8 MiB with the variable.
- *Not tried:* mimalloc's `no_thp` feature, which would take huge pages from busy nodes too.
- *Chosen:* `tessera dev` sets the variable for its nodes when they outnumber the cores.

| with the protocol | ready | idle cores | memory |
|---|--:|--:|--:|
| `prctl` in `serve` | 15.8 s | 0.96 | 18.3 GiB |
| the variable | 10.5 s | 1.04 | 15.9 GiB |

So a node takes about 16 MiB in the large cluster against 6 MiB in the small one. Where the difference
goes has not been profiled.

**Progress must not be a load.** `node drain` first asked every node for its report each second, to know
which targets were down. At 1,000 nodes some of those calls ran out of time, and it reported healthy nodes
as silent. Now it asks only the holders of the ranges concerned, and everyone only when no move is under way.
