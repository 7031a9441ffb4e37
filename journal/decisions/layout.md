# Crates, folders and words

Status: current.

**The problem.** A reader met one crate of 19,000 lines that held keys, the map, placement and the protocol. The client
depended on all of it in order to route a key. `crates/` mixed the product with what only tests it. And about twenty words
were our own where the field has one: a *steward* planned moves, a *petition* asked for them, a *door* admitted requests.

**What was done.** `model` has keys and transactions, and `map` has the map with its placement. The client depends on
those two and cannot name the protocol, which the compiler now enforces. Whatever only tests the product is in
`testing/`. The write-ahead log's crate is `wal`. The words that remain our own are in [the glossary](../../docs/glossary.md).

| was | is |
|---|---|
| steward | planner |
| petition | a request for changes |
| legacy, heir | prior marks, successor |
| door | ingress |
| relief | offload |
| glance | a cached load |
| leisure | the delay of a quiet range's fences |

Older notes in this folder keep the words of their day.

**What was not done.** *Journal* means both a node's log and this folder. Renaming the log throughout was considered and
dropped: the word is in the data folder's layout and in metric names, on which operators' scripts depend. Only the crate
changed its name.

**How we know that nothing changed.** `tessera-sim digest --seeds 0..1000` hashes every event of a thousand runs. It gave
`5ed57c96aa114ff6` before and after.
