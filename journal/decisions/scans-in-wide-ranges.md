# Scans in a wide range

Status: current.

A range of 2.5 million accounts has a statement every few milliseconds. Two things then made each scan cost the whole range.

## One time for all scans

**Problem.** A replica voted every writer above the last scan that it had witnessed, whatever its keys. A write that a statement had overtaken so lost its fast path. In a prototype with wide groups of ranges,
1,000 statements a second cut that from 89% to 55%.

**Decision** (`replica/acceptor/scans.rs`). A replica lists the spans of its latest 128 scans, and a writer is voted above those that cover one of its cells. What drops out of the list counts for all keys, as before.
A tree of spans would lose nothing, but has no bound, and a writer seldom has more than two scans that are later than its id.

**The trap was in restarts.** A replica that may have lost a vote works out from its journal whether that can have been for the id (R14). Had it gone on with one time, it would have concluded that it never voted
for an id that it had, and a recovery could have moved an answered write. So the cached timestamps have the spans too, in a new form. A build of version 9 would draw that false conclusion on the same disk, so a scan
counts by its span only if its own epoch is of version 10. Going by the replica's map would not do, since a disk can lose that map together with the vote.

The rig ran six nodes at 150,000/s, with Zipf. Each cell is one run, and the builds also differ in which node coordinates.

    tessera-rig --nodes 6 --ranges 6 --statements 1000 --duration 700 --warm-up 200 --far 0.25 --jitter 1 --clocks 0.5 \
        --packet 0.004 --message 0.0008 --request 0.004 --evaluation 0.002 --turn 0.3

| fast path, and p99 in ms | no statements | 1,000 a second |
|---|--:|--:|
| 6 ranges, before | 74.5%, 12.1 | 63.2%, 15.2 |
| after | 69.9%, 11.4 | 69.0%, 13.4 |
| 16 ranges, before | 83.6%, 13.0 | 79.0%, 16.6 |
| after | 83.4%, 12.8 | 82.3%, 15.2 |

**`released` and `votes_above` stay as they are.** Each is also one time for a range. But they rise when a slot goes, an attempt is forgotten or a fence is raised, and so are older than nearly every id that still comes.
To price them, we had three real nodes with three ranges ignore both, which is unsound. At 15,000/s the fast path was then 88% and 86%, against 84% and 83%. An earlier prototype found no gain at all.
The rest is lost on hot keys.

## Walking all the slots

**Problem.** We found this one by profiling a real cluster. Scans stand in no queue, so each looked through all its range's slots for writers, when it was admitted, moved, woken and applied. Each writer compared all its keys with all
scans. With 500 statements a second beside 10,000 transfers, on three ranges, that was **45% of the protocol's time.** It also feeds on itself, since a replica that falls behind has more slots and more scans.

| option | verdict |
|---|---|
| an ordered index of the slots | It would cost every write some 300 instructions for each cell and replica, with or without scans (estimated). |
| sorting a bundle's keys when a scan first meets it | About 2,500 for each rider and replica, wherever statements never stop (estimated). |
| **the first 16 bytes of each slot's key, in an array of their own** | A span has a least and a greatest such head, so two comparisons rule a slot out. |
| **and a bit for each slot that has waiters** | Most slots are free, or only wait for the store. |

| the rig above for 200 ms, under callgrind | millions of instructions for each statement, on all nodes |
|---|--:|
| before | 6.7 |
| heads | 4.8 |
| heads and bits, with a bundle reading only the slots that a scan may cover | 2.8 |

The counts include the rig's own work, and the slow paths that statements cause. The heads and bits cost a plain transfer up to 2,300 instructions, of 90,000.
Two real clusters also ran side by side on a busy machine, each with three nodes and three ranges on four cores, at 15,000 transfers and 300 statements a second. The protocol took 89, 87 and 134 µs a transfer before, and 71, 62 and 57 after.
The p99 was 61, 200 and 5,079 ms, and then 43, 37 and 168. That includes [the fewer passes over a bundle](passes-over-a-bundle.md).

**Limits.** A statement still costs as much as thirty transfers, and that grows with the writes that are under way in its range. Heads rule out nothing where all of a range's keys share their first 16 bytes.
With 500 statements a second on three ranges and half-starved cores, the build with heads alone still fell behind for good. Each scan could keep a list of the slots in its span, and so walk once.
