# What a read of one key costs, against release 0.9.0

Status: open.

At full size, `reads` had cost the nodes 26 µs where release 0.9.0 took 23. **We could not reproduce that on a small cluster, and changed nothing.**

Three nodes and their load shared four cores of a busy machine, at 60,000 reads a second of 300,000 accounts. Both builds had the shipping profile, and ran in turn for 3 s each.

| µs of the nodes' CPU for a read | 0.9.0 | `ec2cf762` |
|---|---|---|
| 3 ranges | 37.5, 30.4, 35.8 | 38.9, 35.2, 35.2 |
| 96 ranges | 38.1, 37.9, 40.7 | 37.0, 35.8, 41.6 |

With a million accounts the order was the other way round: 37 and 38 for 0.9.0, and 32 and 30 for the new build. Most of that was the kernel's, since 0.9.0 had its `peers` thread busy.

One pair of profiles, of about 240,000 reads each, shows three places where the new build spends more. Together they are under 1 µs, and inlining differs between the builds.

| | µs more for a read |
|---|--:|
| the sketches of `tessera top`, whose sample thins as the rate grows | 0.3 |
| `serve_reads`, which passes over all of a replica's waiting reads in each turn | 0.3 |
| pinning, loading and releasing the slot | 0.3 |

The kernel takes a third or more, in waking threads and sending packets, so the cost goes mainly by how many reads share a turn. The next step is a profile by thread of both builds at full size, on the same ranges.
