# One budget for a disk's background work

This replaces RocksDB's rate limiter ([background-writes.md](background-writes.md)), the pace of compaction
([compaction-pace.md](compaction-pace.md)), the thread that watched folders for deleted files ([freeing.md](freeing.md)), and the backlog's own write-back.

**Problem.** Each of those rules was measured on one fast disk, and each held one kind of work to a figure in bytes. On separate machines with
disks capped at 125 MiB/s and 3,000 IOPS, a drain among four nodes took the p99 from 10 ms to over 6 s, and compaction then held it near 1 s for 75 s.
Copies were not paced by the taker's disk at all, and one drain abandoned 150 of them in 150 s.

**Decision.** All such work shares one rate, which is found by touching the disk's limit now and then. `crates/budget` states the rules.
