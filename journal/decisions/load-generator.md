# A cheaper load generator

Status: current.

**Problem.** `tessera bench` shares the benchmark's machine with the nodes, and took 18 µs of CPU a transfer beside their 115. Its largest function was the draw of accounts,
at 8% with its powers. The rest of its profile is flat, and much of it is paid for each message.

**The draw.** It searched the summed weights of the most popular sixty-fourth of the accounts. For 40 million accounts those are 5 MB, so a search missed the cache several times.
An alias table reads one entry. The other accounts are still drawn by rejection, and the distribution is the same. These are the medians of three runs on a busy host, for
a payer and a payee among 40 million accounts in 600 ranges:

| ns a transfer | binary search | alias table |
|---|---|---|
| nothing but draws | 1,392, 1,325, 2,224 | 568, 550, 676 |
| 2 MB of other memory touched after every 25 transfers | 3,172, 3,238, 4,320 | 1,284, 1,646, 1,452 |

The tables take 25 MB where the sums took 7.5. A million accounts on real clusters showed no difference beyond the noise.

**Fewer threads in a closed loop.** Each thread has its own stream to each node, so 4,096 clients on eight threads sent nearly empty batches. A thread now takes 1,024 clients, where it took 512.
Two clusters of three nodes ran at the same time on the same four busy cores, with 2,048 clients and 150 ranges each:

| µs a transfer, in three pairs | four threads | two threads |
|---|---|---|
| the generator | 28.5, 32.0, 27.0 | 18.5, 21.3, 21.7 |
| the nodes' threads for clients | 23.3, 25.1, 21.6 | 17.8, 18.7, 18.1 |

**This also makes the nodes look cheaper**, so give both builds the same `--threads` when you compare a closed loop with an older build's. Open loops are not changed.
At 8 µs a transfer, four threads end near 500,000 a second. Give more clients or threads to go beyond that.

**What lost: a beat for closed loops.** An open loop's thread rests between rounds. We let a closed loop's rest too, for a microsecond for each client. In three such pairs the generator took
30.2, 35.5 and 29.6 µs with it, and 29.8, 32.5 and 28.5 without. The nodes took 174, 187 and 160 against 208, 197 and 180, so it may help them. It also adds to every wait, and was not timed on idle cores.
[A patch](closed-loop-beat.patch) has it.
