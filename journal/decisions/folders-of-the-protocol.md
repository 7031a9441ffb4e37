# The protocol's folders import one way

Status: current.

`protocol` had 99 files in one circle of imports, and 40 modules side by side. No part could be read or tested without the rest.

Nearly all edges that ran backwards were to plain data, such as a backup's marks, a share's results and an outcome's row, or to state that `Context` holds, such as its gauges. A script
moved those down, and gathered the loose files into `format`, `context`, `order` and `cluster`. The simulator's digest of 200 seeds was the same before and after. `scripts/layers.py` keeps the order.

| option | verdict |
|---|---|
| Also take `replica`'s parts out, into folders for ordering, executing and copying | Not mechanical. A record holds its execution, the acceptor drives the executor, and the executor feeds outgoing copies. So there is still a circle within `replica` |
| Keep the old paths alive by re-exports | A smaller change, but an import would no longer show its layer. Only the crate's public names are kept so |
| One crate for each folder, so that the compiler checks the order | `flow` and `order` add methods to types of `context` and `format`, and a transfer gains by inlining across all of them |

Mutants quote code and not paths, so all still fitted. But one no longer compiled, since an import that only it needed had gone. That is why CI now builds them.
