# A replica that returned replayed the same blocks for ever

Status: fixed.

**How it showed.** After [the cheap return](../decisions/a-cheap-return.md), 2 of 1,500 new storms got stuck, where about 1 in 8,000 had. On `e6954fe3`:

| seed | symptom |
|---|---|
| 76000316, `--opted-out --without late-fences` | A replica stays second-hand. |
| 76001006, `--without late-fences` | Records are not forgotten. |
| 180, 2217, and 217 with suspensions and jumps of clock sources, `--without late-fences` | A request never ends. |

I traced the first two. The others fail without the fix and pass with it. No answer was wrong.

**Cause.** A replica came back and lacked many bodies, while one fellow was second-hand. The range could forget nothing until the first had evaluated those attempts, since they had only one witness (W1).
Both fellows offered it a run of blocks. It replayed the first ones, which it already had, and refused the one without a second witness. It then turned to the other fellow, whose run began anew, some 1,500 requests a second.

That circle is older, and did no lasting harm, because the replica fetched the bodies meanwhile. A replica that is *rejoining* fetches none. `1e8e6cfb` ended rejoining a second after the last block, but each of these blocks counted.

**Fix.** Only a block that applies an effect or raises the floors begins that second anew (`replica/steps/learn.rs`).

**Not chosen.** Remembering each source's place in its run would end the circle itself. But it changes how every replay chooses its source, and the replica would wait out the same second.
So the needless requests go on until the bodies have come, one at a time.

**Test.** `blocks_that_bring_nothing_keep_no_replica_from_fetching_bodies` in `failovers.rs`, with the mutant `rejoining-renewed-by-old-blocks`. Without the fix the replica has replayed 8,356 blocks after 4 s and still lacks writes. With it, 952 and none.
Three earlier scripts passed without the fix. The circle needs two sources that are both ahead, streams that stay whole, and a replica that is never down, for then the others forget without it.

**Not traced.** On a build that never landed, seed 149 with `--opted-out` left attempts waiting for the parts of a range with a second-hand replica. It may be the same fault.
