# The benchmarks at full size

Status: a record of the builds that it names.

## The problem

Bundles, lanes and what followed had been timed only for seconds, and mostly on two million accounts. The targets ask for 40 million and a minute.
[The benchmarks](benchmarks-before-version-10.md) have the last figures. This entry says which commit each is of, and has the other runs.

## The method

Each comparison had a fresh virtual machine with 32 cores, whose host had other tenants. The script was [`compare`](timing-each-change.patch), with a few more columns.
A counter made each run of a comparison measure other rows, so **a row has one run unless more are given**. Builds that stand side by side in a table took turns on one machine.
From the fourth comparison on, builds had no debug information, to build sooner. Times are in milliseconds. Every audit that ended was clean.

| Comparison | Commit | Rows | Cores that the host kept back, by run |
|---|---|---|---|
| 1 | `dab16dd6` | the first table below | 1.8 to 4.0 |
| 2 | `db2e4448` | Java, Go's closed loop, `reads`, 50 legs, large rows, TLS | 2.3 to 4.9; 0.2 for the `small-` rows |
| 3 | `ada0fd0b`, `d2624fda` and four changes | the baseline | under 0.4 |
| 4, 5 | `7ee930bc`, with early forms of `0cd19f4e` to `0b517760` | Go's open loop, statements, [overloads](overload-on-real-processes.md) | 0.1 to 3.6 |
| 6 | `f2a5a795` | both builds in turn, `long-run` | under 0.5 |
| 7 | `12c09cd2`, optimized | `peak`, `closed-loop` | none |
| 8 | `83d66be6`, `12c09cd2` | `peak`, the `small-` rows, `one-client` | 2.1 and 1.2 in the first pair, then none |
| 9 | `e134cdac` | all other rows | 1.7 to 2.6; 0.4 for the backup |

`e134cdac` differs from `12c09cd2` by two fixes to archives and one to a call's timer. In the ninth comparison these groups each shared a cluster, in this order: `closed-loop`, `across`, `merchant`, `payer`;
`freeze`, `stalled-disk`, `kill`; `cut-off`, `zone-loss`; and `at-rest`, `hottest`, `overload`. So a later row inherits what the earlier ones left to compact or catch up.
`perf` watched one thread for 1.5 s in the first group, in `few-ranges`, in the first comparison and in the last plain `peak`.

## Against the last release

| `peak`, 60 s | `83d66be6` | `12c09cd2` |
|---|---|---|
| commits/s | 97,016, 126,983, 126,497 | 149,210, 149,719, 149,702 |
| p50 | 205, 92, 95 | 62, 24, 23 |
| p99 | endless | 3,342, 60, 60 |
| given up | 3,282,335, 1,321,655, 1,334,916 | 9,499, 0, 0 |
| CPU, µs | 136, 110, 110 | 132, **142, 143** |
| largest node, MiB | 2,734, 2,775, 2,763 | **3,256, 3,216, 3,181** |

**The new build carries the rate by using more cores, and each transfer costs 30% more.** The protocol's threads take 92 µs where the single one took 47.
A lone client is slower too: its p50 is 1.38 beside PostgreSQL's 0.97, where [earlier builds](earlier-benchmarks.md#small-clusters) matched PostgreSQL. We did not trace that.

## Against the baseline

This is `peak@20000` for 12 s on two million accounts. The newer build is the second of the next section.

| | `ada0fd0b` | newer |
|---|---|---|
| p50 | 3.8, 3.9, 10.9 | 2.8, 3.0, 2.7 |
| p99 | 41, 37, 3,097 | 5.3, 6.0, 5.0 |
| p99 on moving ranges | 17, 53, 3,178 | 11.5, 7.0, 5.6 |
| CPU, µs | 648, 653, 699 | 508, 519, 498 |
| largest node, MiB | 644, 638, 715 | **929, 924, 940** |

## Two gains, each alone

Both tables have two million accounts. The four changes are those that landed as `38d1d179` to `67fc52d6`: [fresh pages](../decisions/fresh-pages.md) and [fewer turns](../decisions/fewer-turns.md). They were timed only together.

| | | `d2624fda` | with the four changes |
|---|---|---|---|
| `peak@100000`, 20 s | p50 | 12.0, 13.1, 10.9 | 9.5, 9.9, 10.3 |
| | p99 | 40, 29, 21 | 19, 20, 22 |
| `closed-loop`, 8 s | thousands a second | 139, 135, 148 | 133, 141, 140 |
| `peak@140000`, 8 s | p99 | 52, 118, 150 | 88, **4,719** with 5,070 given up, 88 |

| `f2a5a795` | | `make build` | `make optimized` |
|---|---|---|---|
| `closed-loop`, 8 s | thousands a second | 134, 164, 156 | 156, 192, 175 |
| | CPU, µs | 153, 125, 134 | 128, 107, 118 |
| `peak`, 10 s | p99 | 58, 34, 45 | 40, 21, 24.8 |

The optimized build met the main target in two of those three short runs, and **in none of three at full size**.

## Profiles, and the distance from the roofline

Two limits follow from a row's costs. One is reached when every node's first protocol thread is full. The other is reached when the nodes and the generator fill 85% of the cores.
Costs are µs for a transfer, and rates are thousands a second. Turns grow cheaper as they grow longer, so these limits are estimates. A star marks a busy host.

| Row | First threads | Other lanes | All nodes | Generator | Measured | Limit by first threads | Limit by cores | Target |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `peak` | 35 | 57 | 143 | 14 | 150 | 173 | 173 | 150 |
| `long-run`, optimized | 34 | 57 | 144 | 16 | 149 | 176 | 170 | 150 |
| `closed-loop`\* | 38 | 59 | 155 | 17 | 103 | 157 | 158 | 300 |
| `closed-loop`, optimized, best run | 30 | 45 | 143 | 13 | 158 | 199 | 174 | 300 |
| `few-ranges`\* | 30 | | 90 | 8 | 196 | 608 | 276 | 560 |
| `across`\* | 70 | 110 | 233 | 24 | 72 | 86 | 106 | 100 |
| `merchant`\* | 36 | 66 | 151 | 22 | 126 | 166 | 157 | 150 |
| `payer`\* | 29 | 48 | 131 | 17 | 142 | 206 | 184 | 150 |
| `small-uniform` | 42 | 40 | 132 | apart | 62 | 71 | 77 | 83 |
| `small-zipf` | 52 | 53 | 162 | apart | 51 | 57 | 63 | 74 |
| `small-merchant` | 50 | 49 | 154 | apart | 54 | 60 | 66 | 76 |

On a quiet host the rows are at 87 to 91% of the nearer limit. The two limits now lie close together, so **more threads would gain little, and only a cheaper transfer would**. 300,000 a second needs 91 µs with the generator, and 560,000 needs 49.

The rest of `peak`'s 143 µs is gRPC 10, the store's writer 10, flushes 9, links 8, loads 6, compaction 4 and the journal 4. Compaction had hardly begun. In the closed loops just afterwards it took four to five cores,
so **a minute flatters the rate that can be kept up**.

The first thread's profile is flat. In `peak`, `memmove` takes 14% and the kernel 5%. `Timelines::hear`, the gathering of a turn's input and `Member::read` take 2% each, and nothing else as much.
`memmove` takes 10 to 16% in `closed-loop`, `across`, `merchant` and `payer`, and no function of ours over 4%. In the closed loop on the busy host, the kernel's unlocking, presumably in wake-ups, took 11%.
`few-ranges` and the `small-` rows have only the threads' shares. In `few-ranges` no protocol thread was half busy, while eight threads on average waited for a core.

## The busy host, and our wrong guesses

| `dab16dd6` | Length | Commits/s | CPU, µs | Given up |
|---|--:|--:|--:|--:|
| `peak` | 60 s | 79,094 | 191 | 4,123,815 |
| `closed-loop` | 12 s | 92,478 | 166 | 0 |
| `across` | 12 s | 57,917 | 262 | 457,990 |
| `merchant@150000` | 10 s | 98,095 | 167 | 507,073 |
| `payer@150000` | 10 s | 126,012 | 132 | 202,023 |
| `long-run` | 120 s | 112,160 | 174 | 4,442,640 |

That `long-run` wrote 3.9 kB for each transfer, of which compaction was 0.4. Nearly the same code carried 140,000 a second on a quiet host, though with two million accounts.
**A tenth of the cores, taken in bursts, seems to cost about a third of the rate.** We suppose that each join waits for whichever lane has lost its core. So this table against the last figures does not show what the changes between them gained.

The second comparison misled us in the same way:

- Go's open loop reached only 35,646 of 50,000 a second, and over half of 20,000 statements a second were given up. Both looked like faults of ours, and both kept up on a quiet host, with a slightly later build.
- A closed loop committed 71,755 a second without TLS and 121,177 with it, so the cost of TLS is unknown.
- `measure-backup` at 100,000 a second was overloaded with and without an archive, at 91,522 and 81,687 a second, and the feed's lag had a p99 of 4.4 s.
- `peak@100000` gave up 90,096 transfers in its first seconds. We suspected pages that the allocator gives back, but with `MIMALLOC_PURGE_DELAY=-1` it gave up 92,359. The closed loop went from 96,089 to 121,741, while the host also took less.

Its `small-` rows were 2.9, 9.9 and 29 times PostgreSQL, nearly as in the eighth, although both systems were up to a third slower. Its lone client had a p50 of 1.48 against 1.12.

The last fault rows also had a busy host. In the fourth comparison, at 95,000 a second on two million accounts, `freeze` met every target, with a p99 of 37, a stall of 65 and 6.4 s to catch up.
`kill` missed there too, with 90 and 113, and was worst after the return. `hottest` had a p99 of 39 moving and 64 at rest.

**The host does not explain everything.** The optimized build's first `peak` and its `long-run` both fell behind for 15 s or more on a quiet host, and then recovered. We do not know what tipped them.

## Not measured

We did not measure ten minutes of load, splits and merges, deletes, capped disks or an archive in S3. The ninth comparison's rows were not run on a quiet host.

## The failures as the manual had them

These had 600 ranges, and a star marks a busy host. [Later figures](../decisions/a-cheap-return.md#on-a-quiet-machine) took their place.

These ran at 105,000 transfers a second, which is 70% of the peak. A fault lasts 8 s of a 20 s run. The targets are a p99 of 50, a stall of 100, nothing given up, and catching up within the length of the absence.
**Every row misses the p99, and no node had caught up when its run ended**, 10 s after the return. Without any fault or move, the p99 on this host was 51\*.

| Row | p99 | Stall | Longest wait | Given up |
|---|--:|--:|--:|--:|
| `kill`\* | 93 | 110 | 199 | 0 |
| `freeze`\* | 92 | 103 | 211 | 0 |
| `cut-off`\* | 100 | 90 | 198 | 0 |
| `stalled-disk`\* | 106 | 115 | 569 | 0 |
| `zone-loss`\* | over 10 s | 485 | over 10 s | **37,094**, around and after the return |

In `hottest`\*, the hottest range's p99 was 90 while it moved and 66 at rest, which **misses** the target of 1.2 times and 2 ms.
