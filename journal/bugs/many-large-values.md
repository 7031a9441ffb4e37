# Appends to many large values took over a gigabyte

Status: fixed.

**How it showed.** 675 transactions each appended a byte to four of 900 values of 1 MB, and the replicas grew by up to 1.4 GiB
(`testing/reproductions/crashes/appends-to-many-large-values-take-over-a-gigabyte.py`). Other legal requests did worse. Appends to values of 16,000 bytes in each of 40 ranges
took 2.4 GiB, and stopped payments in another range for 12 s. The same appends in one range took 1.2 GiB.

**Causes, and their fixes.** [The account of heavy attempts](small-appends.md) left out several things.

| what was not bounded | now |
|---|---|
| A written row stayed in its slot for as long as a later attempt waited for it. | Once the store has it, it counts as a loaded row, and is dropped beyond their 64 MiB. |
| Four threads each loaded 64 rows at a time, however many the protocol had yet to take. | They load 16 at a time, and wait while 16 MiB have not been taken. |
| Computed writes were slowed only when the records took hundreds of megabytes. | They count three times, so the records level off at about 150 MB. |
| The store's buffers took up to 768 MiB of large rows, and the allocator kept more. | A row of over 32 KiB counts four times against the size of a buffer. |
| A share was light up to 16 KiB, however many ranges its attempt had. | It is light up to 2 KiB divided by those ranges, and at least up to 512 bytes. |

The slower pace made it matter that the range which worked first took all the room for writes. Ranges now take turns.

**Tests.** In `schedules/weight.rs`: `values_that_were_written…`, `computed_writes_slow_down_sooner…` and `a_queue_of_heavy_attempts_does_not_starve…`, with the mutants `weight-written`,
`weight-surcharge` and `weight-turns`. The other three have unit tests: `loaded_rows_come_no_faster…` in `node`, `large_rows_fill_a_buffer_sooner…` in `store`, and `values_that_are_light_in_each_range…` in `protocol`.

**Fixes that failed.** The first and the third together still let a node grow by just over 1 GiB. With the fourth, the first loads alone could do that.

**Cost.** The burst takes about 25 s, where it took 14. More attempts are heavy, so more of those that span ranges are evaluated twice, and their records are not archived.
Large values reach the disk in files of a quarter the size, and a burst of them makes the store's writer wait sooner. Loads from the disk are handed over in smaller groups, whose cost was not measured.

**Other requests that were tried**, on three nodes and three cores, for 15 s each. All were sent to every node at once, as fast as they were answered.

| requests | most growth of a node | longest pause of payments |
|---|---|---|
| an append to a value of 16,000 bytes | 511 MiB | 0.5 s |
| the same in each of 40 ranges | 873 MiB | 1.7 s |
| 200 appends to values of 20,000 bytes | 705 MiB | 1.9 s |
| 999 guards on values of 500 bytes | 316 MiB | 0.9 s |
| guards on a value of 1 MB in each of 40 ranges | 321 MiB | 1.4 s |
| a put beside a scan of 128 MB | 616 MiB | 0.3 s |
| a put in each of 40 ranges, or of 1,000 | 360 and 569 MiB | 4.1 and 2.0 s |
| a put beside a scan of 40, 200 or 2,000 empty ranges, 5,000 at a time | 200, 371 and 686 MiB | 0.2, 1.7 and 2.1 s |
| puts of 1 MB | 503 MiB | 0.2 s |

All but the first were measured before the last of these fixes were in. In the reproduction, with all of them, a node grew by 657 MiB.

## Second reading

Someone who did not write this found no wrong answer and no deadlock.

- A written row is dropped only if the store has that very version, and scans take from the slots only what the store lacks. No script guarded the first.
  `a_written_value_is_not_dropped…` now does, with the mutant `weight-overwritten`.
- A thread that waits to hand over rows holds no lock. Every turn wakes it, and so does the end of a life, before the threads are joined.
- The three unit tests each failed with its fix taken out.

**Puts of 16,500 bytes still took 1.4 GiB.** One such row leaves half of a leaf of the store's buffer empty, and only the rows were counted. A row now counts four times from 4 KiB on,
and the same puts took 776 MiB. `large_rows_fill_a_buffer_sooner…` covers that. The cost is that rows of 4 to 32 KiB also reach the disk in files of a quarter the size.

These ran on three nodes and three cores, for 15 to 25 s each. Only the last two had that change, and most of the others shared their cores with a compiler.

| requests | most growth of a node | longest pause of payments |
|---|---|---|
| 100 appends to values of 30,000 bytes, or 60 to values of 16,500 | 805 and 594 MiB | 1.2 and 0.8 s |
| an append to one of 900 values of 1 MB, or always to the same | 772 and 510 MiB | 1.5 and 0.8 s |
| appends to four values of 1 MB, in 100 ranges | 615 MiB | 1.9 s |
| a put beside three gets of 1 MB | 154 MiB | 0.8 s |
| 30 puts of 30,000 bytes | 657 MiB | 0.4 s |
| appends to values of 1 MB, puts of them and scans over them, all at once | **1,048 MiB** | 1.6 s |
| 200 puts of 4,000 bytes | **1,034 MiB** | 0.6 s |
| appends to four values of 1 MB, on disks of 1 GiB | 354 MiB | 0.7 s |

**What is left.** The bounds were separate, and added up to just over 1 GB. [A note of its own](bounds-add-up.md) has the fix for large requests, and what is still open for small ones.
