# What a transfer costs apart from its attempt

Status: current.

## The problem

The target of `few-ranges` is 560,000 transfers a second on 32 cores, which allows 49 µs for each, the generator included. Six nodes gave 160,000 to 173,000, at 56 to 61 µs without it.
Their two ranges can keep only two coordinators' threads busy. Bundles are full there, so what remains is paid for each rider. A `long-run` had also written 7.6 kB for each transfer, against a target of 5.

## Where the time goes

Three nodes held one range of a million accounts, on five cores of a host with 80 to 110 runnable threads, for 2,048 clients.

| thread | µs a transfer | its largest items |
|---|--:|---|
| protocol, of which the coordinator's node has 15 | 33 | a quarter is the first touch of a slot in each pass over a bundle |
| the store's writer | 8 | appending to cold leaves, and sorting and copying full ones |
| drains | 7 | LZ4 a fifth, and then RocksDB's builder, the kernel and the reading back |
| the generator, with the Rust client | 7 | nothing over 8% |
| clients | 6 | the kernel a quarter, and SHA-256 8% |
| peers | 5 | the kernel three fifths |
| journal | 4 to 7 | the kernel four fifths |
| loads that search | 2 | |

**The store's thread that reaches 98% is no limit.** It is the drain, which works as fast as it can and then ends. At 2.4 µs on each replica it could take 400,000 transfers a second on one node, and the writer 350,000.

## What each change gains

**Warming a bundle's slots.** Only the first sixteen slots of a share were warmed. A full bundle has about 300, and met the others one miss after another, in each pass that reads another of a slot's five lines.
The first pass now warms sixteen ahead. The coordinator also hashes all of a request's keys before it looks any up. Two clusters ran at the same time on the same five cores, and the newer also had the store's changes below.

| µs a transfer, in every pair | before | after |
|---|---|---|
| one range: the protocol thread | 39.4, 50.8, 50.8 | 32.6, 42.5, 45.1 |
| the store's writer | 9.4, 13.4, 13.6 | 8.1, 10.5, 11.0 |
| the generator, as a yardstick | 7.9, 9.6, 10.1 | 7.3, 9.1, 9.2 |
| 300 ranges: the protocol thread | 101, 102 | 93, 99 |
| the generator | 14.3, 13.9 | 13.1, 13.6 |

Against the yardstick, that is 3 to 12% of the protocol thread where bundles are full, and nothing elsewhere. Moving a rider's rows to the next, where they were cloned, spares four atomic operations a transfer. It was not timed alone.

**The store.** Four builds of `--example transfers -- --seconds 16 --rate 30000 --accounts 2000000 --move-every 0` ran side by side. Each line adds to the one above.

| µs a transfer | writing | background |
|---|---|---|
| before | 11.9, 12.8, 13.5 | 12.4, 14.3, 13.1 |
| a leaf is sorted by eleven bytes of its keys at a time, as numbers | 11.8, 12.8, 12.9 | 12.5, 14.2, 12.3 |
| a leaf whose rows arrive at one end is cut a quarter from that end | 11.9, 11.8, 12.3 | 12.5, 13.6, 12.6 |
| a drain checks the copy of each leaf, and not the whole buffer beforehand | 11.3, 12.8, 12.6 | 12.3, 13.2, 12.8 |

**We had expected 2 µs, and got about one.** Comparing keys had been a sixth of the writer's samples, but much of that was waiting for the leaf's memory, which the next reader now does.

## Nodes and clients, on 32 quiet cores

These are plain builds, two million accounts and runs of 7 s, which see no compaction. The builds took turns, and differ only in the changes above. Every audit was clean, and nothing was given up.

| 18 nodes, 8,192 clients | before | after |
|---|---|---|
| thousands a second | 234, 266, 280 | 295, 280, 306 |
| µs, without the generator | 92, 81, 77 | 74, 76, 71 |
| p99, ms | 148, 101, 109 | 80, 87, 74 |

The other sizes each had one run of the newer build, with `perf` sampling for 1.5 s of it.

| nodes | clients | thousands a second | µs | p99, ms | refusals |
|--:|--:|--:|--:|--:|--:|
| 12 | 6,144 | 270 | 70 | 76 | 0 |
| 18 | 4,096 | 268 | 77 | 29 | 0 |
| 18 | 16,384 | 319 | 70 | 293 | 186,961 |
| 24 | 8,192 | 274 | 80 | 119 | 418 |
| 24 | 16,384 | 293 | 74 | 307 | 39,645 |
| 30 | 12,288 | 291 | 77 | 164 | 0 |

**The row now has 18 nodes there, and reaches a little over half of its target.** The protocol takes about 36 µs, drains 10 to 14, the generator 10, the writer 9, clients 7, peers 6 and the journal 4.
At that price all 32 cores would give about 380,000 a second. About six stayed idle at every size, while no thread was full, and we have not found out why.

**A wrong guess.** We expected the 56 to 61 µs of six nodes, and so 500,000 a second. Busy cores presumably share caches and memory, but this was also another machine and a later build, and six nodes were not run on it.

## The bytes

`long-run` now says what its bytes are for. **A short or crowded run overstates them**, in two ways:

| bytes a transfer | in all | journal | drains | compaction | spare segments |
|---|--:|--:|--:|--:|--:|
| six nodes on five cores, 7,400 a second for 60 s | 6,261 | 2,376 | 1,414 | 1,914 | 319 |
| three nodes on five cores, 7,000 a second for 50 s | 5,516 | 2,135 | 1,395 | 0 | 1,759 |

`tessera dev` starts nodes that share a core as small ones, with buffers of 2 MiB. And a new journal fills some 300 MB of segments with zeros, once.

For ten minutes at 150,000 a second there is only the store's example, scaled by 32 and without moves. Each line is one run.

| bytes a transfer, without the journal | at the end | once compaction is idle |
|---|--:|--:|
| **as it is** | 2,503 | 2,898 |
| level 0 of the outcomes takes 8 buffers, and not 3 | 2,387 | 3,002 |
| and that of long keys 24, and not 12 | 2,054 | 2,574 |
| outcomes 8, and each level four times the last | 2,265 | 3,341 |

With the journal that is 4.7 to 5.4 kB, so the target is about met or just missed. The third line would meet it, but doubles the young tables that a statement looks at, and sets 4 GB more aside on each disk. It was not taken.

## Not built

- **A new buffer that begins with the last one's leaves.** Splits are under 2 µs in all, and a node would need some 250 MB more.
- **A shorter journal.** A body has the home key of its id beside the same key as a cell, and an effect repeats the digest. Those are 78 of 610 bytes on each replica, and would take two new forms.
- **A cheaper client or server.** Their profiles are flat. No item is 1% of a transfer.
