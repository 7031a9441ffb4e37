# Fresh pages made the spikes

Status: current.

## The problem

At 100,000 transfers a second on one machine, the p99 was two or three times the median, and varied twofold from run to run. We suspected moves, checkpoints, tables that grow, and forgetting.

The host was too crowded for wall times to mean anything. So we sampled CPU time with `perf`, and looked for unbroken runs of samples with one stack. **The 25 longest on the core thread, of 7 to 17 ms, were all page faults.**
No suspect was among them. In these virtual machines the host takes back the guest's free pages, and the first touch of a huge page then takes 8 to 10 ms. Both profiles that we read from thirty separate servers had such runs too.

Three things kept the faults coming:

- The journal's ring took 80 MiB at once, and met each page on its first way round. That was 313 of the core thread's 439 samples in huge faults.
- mimalloc gave back every second whatever was free, so the pieces of each copy, and the buffers of packets, were fresh again.
- The store's write buffer grows. Loads waited behind its writer.

Giving back 64 KiB at a time also broke huge pages up for good. A third of a node's heap was on small pages.

[Two](flat.md) [earlier](freeing.md) entries had seen `MIMALLOC_PURGE_DELAY=-1` help, and left it off because nothing would return the memory of a burst.

## The options

| option | verdict |
|---|---|
| Never give memory back | Not enough. Growth still faults on the threads that transfers wait for, and a burst stays for ever. |
| No huge pages | It had collapsed at 100,000 a second. |
| Take all memory at the start | Not built. The budgets add up to 6.5 GiB, which would take half a minute to touch. |
| An arena that is kept for the protocol's threads | Not built. The store's writer and the clients' thread stall transfers too. |
| Keep all pages below the highest block resident | Not built. Room that a buffer has reserved and never used would take memory, and callers can cause that. |
| **A thread that touches the pages that will be handed out next** | Built. |

Ten times a second, the thread allocates and frees a block of each of five sizes, and has the kernel fill the 32 MiB from there on. It holds nothing meanwhile, or the others would get fresh pages beyond it.
It does so while the process uses a quarter of a core, and for that long the allocator gives memory back only every five minutes. Large blocks still go back by their volume. Only whole huge pages ever do.
A node with under 7 GiB has no such thread. `tessera bench` has one, since its own stalls counted as the cluster's.

The ring now grows in pieces of 64 KiB, which come from those pages, and keeps the pieces that it has emptied.

## What each gains

Six nodes on six crowded cores ran a closed loop of 18,000 to 25,000 transfers a second, with a move a second. A *stall* is 3 ms or more of one thread's CPU time in faults or in `madvise`. Each row is one run of 25 s, for all nodes together.

| | stalls of protocol threads | of the store's writer | of threads for sockets, and the generator | heap on huge pages |
|---|--:|--:|--:|--:|
| before, with two million accounts | 14 | 48 | 12 | |
| the thread alone | 37 | 0 | 0 | |
| before, with one million | 167 | 123 | 41 | 62 to 67% |
| **with the ring in pieces, and whole pages** | 6 | 0 | 0 | 100% |

Of those 37, all that we looked at were in `memmove`, as the ring's are. Whether a run met the ring's first way round presumably depends on how much the opening of the accounts had written.

These are alternating runs on 32 quiet cores, of `peak@100000` for 20 s with two million accounts. The second build also has the first two changes of [the next entry](fewer-turns.md), and we did not time them apart.
It still broke huge pages up, and had the mistake below. Every audit was clean.

| | before | after |
|---|---|---|
| p99, ms | 40.4, 29.3, 21.4 | 19.1, 19.6, 21.9 |
| the longest wait | 93, 60, 45 | 59, 46, 54 |
| tenths of a second with a p99 over 25 ms, of 201 | 58, 77, 11 | 5, 7, 18 |

## What it costs

A node that has been busy keeps about 190 MiB more. **Little of that comes back when it falls quiet**, probably since the allocator does not know of pages that it never handed out.
The thread takes 1 to 5% of a core while the heap grows, most of which other threads paid before. It needs Linux 5.14, and does nothing useful on an older one.
RocksDB has the C library's allocator, and still faults on small pages.

## Mistakes

- **We took mimalloc's chunks to be aligned to their size**, and touched up to the next multiple of 32 MiB. They are aligned to 4 MiB. The clusters looked fine, and the unit test, which was written later, failed in two runs of eight.
- **Touching everything each time** walked the tables of all the small pages, for nearly 2% of a core. Now a stretch is touched when it has moved, and otherwise once a second.
