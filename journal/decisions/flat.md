# The data path, flat

Status: current.

**Problem.** One machine committed 60,000 to 70,000 transfers a second at over 200 µs each, half of that on the protocol's thread, with a profile in
which no function had 6%. A transfer made some 160 allocations and 300 hashings. A throw-away model with the same messages on flat data
was more than ten times cheaper, so the cost was in how the data is held, and not in the rules.

**How it was measured.** `cargo bench -p tessera-protocol --bench transfers` runs six nodes on one thread, and now times the encoding and the dropping too.
Its instructions are counted by `valgrind --tool=callgrind`. Its time varied by a factor of two within minutes, because the machine and its host were shared, so
each figure below is a range, and steps smaller than that are judged by profiles alone. The live figures are the CPU time of the threads.

The one fact that explains most of this note: on this host, a read that misses the 1 MB of a core's own cache takes **160 to 400 ns**. A chase of pointers
through 16 MB was as slow as one through 256, so the shared cache is of next to no use. One miss costs as much as a thousand instructions or more.

## The steps

| step | µs a transfer in the benchmark | instructions | bytes of journal |
|---|--:|--:|--:|
| before | 86 to 113 | about 200,000 | 2,635 |
| bodies, effects, batches and the store's writes as bytes; short effects; finished records in the ring | 60 to 73 | | 1,615 |
| one table of slots for the node; a short way for steady replicas; electorates as bits; timers without a heap | 22 to 35, and once 65 | 119,000 | |
| messages written straight into the outbox; one look-up for a replica; the crate in one unit of code | 25 to 39, and once 56 | 108,000 | |
| bodies read in their letter; an index of our own; letters read in warm runs | 19 to 38 | | |
| the throw-away model, which has no slow path, recovery, scans or admission | 2.5 to 10 | 32,000 | 1,530 |

The aim was 60,000 instructions, and it is **missed**. The rest is spread evenly: evaluation, slots and messages each have a fifth to a quarter.

**Bytes alone gained little, as had been foretold.** After the first step a live cluster still took 135 µs on the protocol's and the links' threads, against 148 before. The misses
had only moved: each of a node's 300 replicas had its own small tables, in some 35 lines of cache behind a dozen pointers, and each of the 22 passes of
`Replica::work` for a transfer looked at most of them. The second step is the one that paid.

## What was chosen

- **A body lists its cells once**, and its steps refer to them by number. The thread for clients encodes it. A request that falls in one range is its own share, without a copy.
- **The digest of a request goes by its steps**, and not by any encoding, so the format can change while stored outcomes stay valid. A test pins it.
- **An effect is short only if its vote came after the last checkpoint.** A replay starts at a checkpoint, so that one comparison is the whole proof that it has the body.
- **Only ordinary records are archived**: voted here, evaluated here, and decided under the coordinator's ballot. All others stay as they were, and whatever would change an
  archived record takes it out first. So recovery and recollection see the records that they always did.
- **Slots are in one table, but records are not.** A replica has its first two unfinished records inline, and a tree only past 32. Records come from a stack of spares,
  which is as warm as a slab and needs no handles.
- **A steady replica skips all but its executor.** That is a cache of what its other parts would say, so every other input clears it. The mutants `steady-*` break each way of clearing.
- **Our own index for slots.** The library's table reads a control line and a bucket, and cannot say which beforehand. Those two misses were 8% of the live thread.
- **Prefetching**, with one `unsafe` line that the store shares. A letter is read in runs of 2 kB: its replicas are warmed, then their records, and the run is executed before the next.
- **A checkpoint writes lingering records again in pieces**, each after the last is synced, where it used to write 30 MB in one turn.
- **A busy node takes a turn every 500 µs**, where it took one every 200. At 100,000 a second the p99 was 47 ms against 153, in one run each on a shared machine.
  The full spacing now needs four times the traffic, so that a moderate load does not pay for it.

## What lost, and wrong guesses

- **The archive gains less than was hoped.** With every record kept in full, the benchmark took 35, 45 and 38 µs, and with the archive 35, 38 and 38, in turns. That is within the noise.
  It stays for its memory, which is 72 bytes for a record and a ring of 64 MiB, and because forgetting a thousand records no longer frees thousands of cold allocations.
- **A ring of shared batches.** Each batch was first kept as the allocation that the journal's thread got. It grew and shrank by 40 MB a second, and each fresh huge page stopped the thread for
  5 ms. A ring that keeps its memory costs one more copy. At 100,000 a second the p99 went from 84 ms to 37, in one run each.
- **No huge pages**, to spread those faults: the cluster collapsed at 100,000 a second, with a p99 of 2.3 s.
- **Handing writes to the store after 2 ms** in place of 10, to keep fewer slots: p99 95 ms against 30, and the share of the fast path fell from 91% to 82%, since a slot's timestamp counts for its whole range once it goes.
- **No second thread for the links.** It costs 10 to 18 µs in all, and without it the protocol's thread took 52 to 64 µs in place of 44 and fell behind at 100,000 a second. It stays.
- **An allocator that never gives memory back** had a lower p99 in both pairs of runs, 30 against 84 ms and 25 against 37. It is not the default, since nothing else would return the memory of a burst.
  `MIMALLOC_PURGE_DELAY=-1` in a node's environment turns it on.
- **Counting only facts as pending.** With short effects the values on their way to the store were in no fact, so a stalled store held nothing back. A review found it; see [bugs.md](../bugs/earliest.md).

## What is left

The protocol's thread takes 44 µs for a transfer at 100,000 a second, against a budget of 28. The throw-away prototype took 23 on the same machine in the same minute, its links included.
Six threads therefore end at about 135,000 a second. [The benchmarks](../measurements/earlier-benchmarks.md#the-flat-data-path) have the rows.

- The design says to split a node into shards if this stays above 30 µs. That is not built.
- Answers still cross to the thread for clients as three allocations, and requests are decoded into a tree before they are encoded as a body.
- The cost rises with the backlog, to between 57 and 64 µs, since more is then in flight than the cache holds. So a pause is followed by a slow recovery.
