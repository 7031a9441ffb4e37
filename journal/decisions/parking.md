# Parking change logs, and voiding false ones

Status: current.

## The problem

A node has one change log for all its ranges, and drops only its oldest end. One range that is not being resolved therefore holds all of it, and at 8 GiB that range got a gap, though the archive was there all the time.
A stuck transaction does that, and so does a range without a majority. At 0.35 MB/s a node it takes seven hours. A script with a budget of 256 KiB reaches it in a minute.

## Decisions

The options in the last column were not built, except as the mutants that are named.

| decision | why | instead of |
|---|---|---|
| A segment's bodies go to the archive as they are, and its heads stay | The heads have the marks and the bodies' checksums, so coverage, trimming and damage work as before | Slices that are not yet whole, whose sums the stuck add would change |
| A segment is parked if its file of bodies is absent, and its last head's checksum names the object | Nothing new is stored. An object that is lost is damage like any other | A list of what is parked |
| Only what an unresolved span holds is parked, from half the budget on | A log that is merely catching up after an outage would be uploaded twice | Parking whatever is old |
| The system range's writes are no longer logged | They are maps, whose seals a removed node could read in the bucket | Filtering at upload, which would change the checksums |
| The log still has its budget | Its disk would otherwise count as filling, and take no ranges | Letting it grow until the disk is short |

## What failed

- **Catching up was quadratic, and had been before.** The stuck write lies at the log's end with an early time, so every slice behind it read all the log up to there. From a disk that went unnoticed.
  In the script, 636 parked files took 2,955 reads, and now fewer than three each (`C5-skips-nothing`). Later bodies are skipped unless an add of this slice was passed; skipping those too ships false sums (`C5-skips-passers`).
- **The first filter for the system range lost clients' writes.** The guess was that one `Writes` is one attempt's, so it looked at the first key. But a batch joins those of all ranges.
  The new scripts and the new test on real processes passed, since none changes the map under load. The run with 20 restores stopped at its first, with slices that differed, and 163 of 400 seeds failed.
  With each write looked at, all 40 restores and all 400 seeds passed. It never reached the trunk.

## A false log outlived the quarantine

A node that missed a removal can be told by the removed node that a range is resolved, with no write in it. The archive's list of removals keeps it from shipping that, but only until it learns of the removal.
Its quarantine then replaced its rows, and left its log. Writing the script for this showed it: the node shipped an empty slice over a committed write. Readers would stop at the difference if another holder had shipped those times, and otherwise never know.

The log now goes as the rows do. A replica ships nothing in quarantine, and the copy that ends it voids what was logged (`C5-ships-in-quarantine`, `C5-false-log-kept`).
Voiding at the quarantine's start is simpler, but a false alarm on all three holders would then leave a gap. A range that had left the node by then has no quarantine, so its log is void at once (`C5-false-log-of-a-former-range`), [unless it had left earlier](../bugs/a-removal-voids-the-logs-that-it-counted-on.md).
That mutant survived until the script added 100 epochs, so that the node takes the removal and the move in one map.

An add that is replayed into a hole needed no new rule, since a replica with holes marks nothing. It now has a script (`C1-sums-in-holes`).

## An archive that is away

A folder was taken away for 300 s, from five nodes that shared three cores with the load. The host's load was 80 to 120, and there was no run without an archive beside these.

| transfers a second | longest log | caught up after | gap | the nodes' cores before, during, catching up | median p99 of a second, likewise | given up |
|--:|--:|--:|---|--:|--:|--:|
| 5,000 | 831 MiB | 15 s | none | 2.26, 2.28, 2.64 | 49, 105, 2,261 ms | 2,114, all at the end of the catching up |
| 10,000 | 1,500 MiB | 25 s | none | 2.60, 2.45, 2.62 | 239, 253 ms, endless | 244,008, in 90 s of the outage and while catching up |

Both audits passed. The outage itself cost no processor time that these runs show. They do not show that it costs no latency, since the cores were full, and compilers ran on them.
**Catching up did cost transfers.** It ships 12 to 20 s of writes a second, at the priority of the protocol's threads. On cores with nothing to spare, that overloaded the nodes. A lower priority for that thread is the thing to try;
it was not done, because the thread holds the log's lock, for which a flush waits. [It now rests instead](yielding-cores.md).

## What is open

- 400 seeds with an archive parked nothing. In a copy that was changed to park at any size, with segments of 2 KB, 200 seeds parked 5,409 files and passed. The seeds should reach that by themselves.
- Heads stay on the disk and count against the budget, so by arithmetic a gap still opens after two weeks or so.
- Each holder parks its own log, with all its ranges. What a crash leaves in `parked/` stays until `prune` passes it, which no test covers.
- A deceived replica that its range needs leaves its quarantine without a copy, and keeps its log as it keeps its rows.
