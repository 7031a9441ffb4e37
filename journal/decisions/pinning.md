# A core for the protocol thread

Status: current.

**Problem.** The protocol takes 20 µs a transfer when its inputs are replayed alone, and 45 to 61 in a running node. We put the rest down to cache misses. Its thread sleeps between turns, and
other threads then use its core, or it wakes on another. On eight busy cores, pinning had raised a prototype's rate by 17%.

**What was tried.** A script set the threads' cores from outside, on `8a234b3a`. Six nodes with four million accounts in 600 ranges had 32 cores that ran nothing else. Each of three clusters
took the four variants in a random order, for four seconds each. Every audit was clean.

| | closed loop, 1,000 commits/s | its CPU, µs | p99 at 70,000/s, ms | its CPU, µs |
|---|---|---|---|---|
| nothing pinned | 73.9, 78.6, 69.9 | 162, 144, 151 | 16.8, 14.5, 14.7 | 151, 147, 151 |
| each protocol thread pinned | 71.6, 97.6, 78.5 | 152, 124, 146 | 18.8, 15.4, 50.7 | 170, 162, 155 |
| **and the nodes' other threads kept off those cores** | 77.4, 82.4, 86.0 | 145, 137, 134 | 220, 14.5, 14.0 | 156, 149, 148 |
| and the generator too | 74.9, 72.4, 85.0 | 155, 156, 134 | 30.1, 14.8, 16.3 | 156, 150, 158 |

The 220 ms were of the first load after the accounts were opened. The third variant beat the first in each cluster's closed loop, by 5, 5 and 23%. **No variant helped the open loop**, and pinning alone hurt it,
probably because a pinned thread that wakes must wait for whatever has its core. We had expected keeping the generator off to be best, and it was not. The runs are short, and the differences are near the noise.

**What we built** is the third variant: `serve --protocol-cores` and `--avoid-cores`, and `dev --pin`, which chooses both for each node. Both take lists, for a node with several protocol threads.

**It is off by default, in `dev` too.** The open loop is what counts, and it gained nothing. And a wrong choice costs far more than a right one gains: two threads on one core each run at half speed.
Containers with a quota of CPU time all see the same cores, and would all choose the same one. Locks in `/dev/shm` would keep two dev clusters apart, but not two containers, so we built none.
A node whose core is not among those it may use warns and runs unpinned. A changed cgroup must not keep it from starting.

**New threads inherit the core.** The protocol thread starts the journal's and the store's threads when they are needed. It is pinned only while it takes turns, so RocksDB's pools and the replay come before that.
At first we wrapped the four places that started threads later. Ten minutes afterwards a merge brought a fifth, for shipping to an archive. So `node/src/threads.rs` now starts all the crate's threads, each of which first
takes back the process's cores, and Clippy refuses any other way. The brief threads that look up a peer's name are started by `access`, and still inherit the core. They spend their time asleep.

Pinning was later [timed alone on 32 cores](../measurements/timing-each-change.md).
