# One budget for a disk's background work

Status: current.

This replaces RocksDB's rate limiter ([background-writes.md](background-writes.md)), the pace of compaction
([compaction-pace.md](compaction-pace.md)), the thread that watched folders for deleted files ([freeing.md](freeing.md)), and the backlog's own write-back.

**Problem.** Each of those rules was measured on one fast disk, and each held one kind of work to a figure in bytes. On separate machines with
disks capped at 125 MiB/s and 3,000 IOPS, a drain among four nodes took the p99 from 10 ms to over 6 s, and compaction then held it near 1 s for 75 s.
Copies were not paced by the taker's disk at all, and one drain abandoned 150 of them in 150 s.

**Decision.** All such work shares one rate, which is found by touching the disk's limit now and then. `crates/budget` states the rules.

## What a prototype showed

Four servers with such disks held 10.5 GB, under 1,000 transfers and 100 cold statements a second. Each figure is one run, in ms.

| a drain to the other three nodes | p99 | longest wait | the drain took |
|---|--:|--:|--:|
| the old rules | 6,852 | 30 given up | 64 s |
| small pieces alone, each waited for | 123 | 224 | 46 s |
| and a rate that lets the disk be late 2% of the time | 41 | 100 | 49 s |
| **and one that lets it be late 0.25% of the time** | 13 | 86 | 77 s |

The p99 at rest was 9 to 17. Pieces alone fail because a cap is a bucket of tokens: all is fast until it is empty, and then everything waits.
The journal's latency alone was the wrong signal, since a lack of CPU drove the rate to its floor. And at 1,500 IOPS the journal's own syncs took every
request, which is why they are spaced. The prototype wrapped `write` in the linker. RocksDB now gets a `FileSystem` of ours, which also sees its reads and deletions.

## What we changed in building it

All these runs are single ones, on a machine of 32 cores whose load was between 35 and 150. They show causes, and not what a quiet machine would give.

**The rate starved on a noisy disk.** One node of four sat at the floor of 4 MiB/s for 80 s, while the others had 100 and more, and a drain took 39 s.
The others had learnt at rest which delays were usual. That node never rested, because at the floor its work never ended. Now a rate that has halved pauses for
a second and looks again, and the floor counts as rest. We thought of a floor at half of the best throughput ever seen, and dropped it untried: a volume that has used
up its burst credit would then be overrun. The drain took 6.2 s afterwards, but that run also had a higher priority for the CPU.

**Waiting for each piece made a fast disk slow.** A range moved at 111 MB/s, against 213 for the old build. Each wait cost 1 to 2 ms, whether the piece had 256 kB
or 1 MB. Now a thread sends one piece and waits for the one before it, and the range moved at 181 MB/s. The rate had reached 230 to 265 MiB/s by then.
Some of the rest is the first second, in which a new node's rate climbs from 64 MiB/s.

**A rise of 10% a second takes 15 s to get from 64 MiB/s to 256.** So the rise grows once the disk has been calm for 4 s, and a new budget starts with the steepest.

**Loads are a signal too**, because a disk may limit reads apart from writes, and the source of a copy only reads. Scans are not: statements that overload
a disk would then stop a repair. Neither choice was measured.

**Freeing** first went at the budget's rate. That came to 1 GB/s on a disk that [takes a millisecond to discard each megabyte](long-waits.md), so the old limit of 2 MiB
every 10 ms stays. It is lifted when the disk is short of room.

**A checkpoint's flush is urgent when the journal runs out of room.** In a fill that was beyond two nodes' disks, their rates lay at the floor while their journals
grew, and each new segment is first filled with zeros. Holding a flush back then costs more than it saves. This is reasoned, and the fill was not run again.

| `--copy-mb 1300`, on loop devices in memory | p99 at rest | p99 with the drain | longest wait | the drain took |
|---|--:|--:|--:|--:|
| `capped-drain`, the old rules | 11.6 | 19.7 | 42 | 5.6 s |
| `capped-drain` | 15.2 | 10.8 | 23 | 6.2 s |
| `capped-handover`, still waiting for each piece | 11.9 | 13.8 | 27 | 7.3 s for 0.7 GB, with the steps of its moves |

The old rules come off lightly here. There is little data, and version 1 of control groups does not limit what the kernel writes back by itself.
At 30,000 transfers a second both builds were overloaded on this machine, so the peak was not compared.

## Space

Nodes took 23 to 25 GB for 13 to 14 GB of rows after taking ranges. We found three causes, and do not know their shares.

- `tessera_data_bytes` counted a file once for each of its names, and an installed copy has two. That is probably how it once showed 55 GB on a disk of 26.
- An installed copy kept its own files until the next checkpoint, which on a quiet node is far off. Once it was compacted, it took its space twice.
  Its bytes now count towards a full buffer, so a large copy starts the drain that releases it.
- A copy seldom fits between the files of a lower level, so it lands in level 0, and one compaction rewrites all that has gathered there before it
  deletes anything. A node with 1.3 GB peaked at 1.6 to 1.9. Cutting tables at the ends of ranges spares that compaction, and [was built later](../measurements/moves-on-capped-disks.md).

## Reading a cluster back

One of the prototype's clusters could not be read back in 130 s. Two others took 54 and 63 s, and the old build 31. We read 1.3 GB back with the page cache kept empty:

| | seconds | MiB read by each node that held rows |
|---|--:|---|
| before a drain | 3.0 | 313 to 333, on four disks |
| straight after it, with 1.5 GB of debt on two nodes | 5.2 | 433, 721, 762 |
| once the debt was paid | 3.7 | 434 to 456, on three disks |

A read-back goes at the speed of the disks, and compaction then takes two fifths of their reads. It does not yield to scans, and under the budget it lasts
longer than it did. That explains 54 and 63 s. **It does not explain 130 s, which we did not reproduce.** Hours of compaction were not run either.
