# The benchmarks of release 0.10.0

Status: a record of the builds that it names.

## The question

Snapshots, the share of large reads, lifetimes and the move of a large range had been timed only scaled down, and failures never at the peak. What do they give at full size, and what does the release gain over 0.9.0?

## The method

There were five comparisons, each on a fresh virtual machine with 32 threads of an AMD EPYC and 128 GiB. The first four had 77 GiB of free disk. All builds were plain release builds, and those of the second to fourth had no debug information.
**Every run is here.** Times are in milliseconds, and [the manual](../../docs/benchmarks.md#conditions) explains the figures. A star marks a run in which the host kept back over half a core on average. Every audit was clean.

## The release

`aaca4ffe` and `f5448d2f` took turns three times, on a quiet host, and each sent its own load. [The manual](../../docs/benchmarks.md#the-peak) has each run's main figure, and this section has the rest.

    scripts/benchmark --reuse peak closed-loop    # edited to end the second row after 8 s
    scripts/benchmark --tessera BUILD --accounts 4000000 --reuse --seconds 5 peak closed-loop across merchant payer reads statements one-client
    scripts/benchmark --tessera BUILD --accounts 4000000 --reuse --seconds 5 --ranges 600 peak closed-loop
    scripts/benchmark --accounts 4000000 --seconds 5 long-keys
    scripts/benchmark --accounts 4000000 --reuse --seconds 15 kill@105000 freeze@105000 zone-loss@105000 cut-off@105000 stalled-disk@105000
    scripts/benchmark --accounts 4000000 --seconds 15 kill@150000    # and each other fault

**A minute at the peak is much worse than a few seconds of it.** Rows of 4 to 8 s had p99s of about 25 to 65, and we had quoted those. With 60 s and 40 million accounts:

| `peak` | first | second | third |
|---|--:|--:|--:|
| committed a second | 146,848 | 149,740 | 149,732 |
| p99; of the same ranges at rest | 2,687; 1,999 | 124; 122 | 182; 201 |
| stall | 131 | 86 | 237 |
| refusals; given up | 313,389; **88,753** | 0; 0 | 38,613; 0 |
| CPU, µs | 136 | 132 | 134 |
| longest move, s | 20 | 20 | 19 |
| p99 of the closed loop after it | 44 | 35 | 52 |

The host kept back only 8 core-seconds during the first, so it is no excuse. The ranges at rest suffer as much as the moving one. The first run came straight after the builds, whose files may still have been on their way to the disk,
and flushes and compaction of six nodes share that disk. **Neither guess was tested alone.** Release 0.8.0 had [p99s of 60](benchmarks-before-version-10.md#the-peak) in two of three such minutes, with 600 ranges and on another machine.

**The same minute beside 0.9.0 shows no regression with the default layouts.** In the fifth comparison the two commits took turns three times, 0.9.0 first, each with its own script and load. 0.9.0 had 600 ranges, and 0.10.0 had 16.

    sync; scripts/benchmark --brief peak

| `peak` | 0.9.0 | 0.10.0 |
|---|---|---|
| committed a second | 138,134, 144,743, 149,593 | 149,765, 149,735, 149,765 |
| p50 | 113, 49.9, 32.6 | 16.5, 15.8, 15.2 |
| p99 | endless, endless, 248 | 201, 182, 173 |
| p99 of the moving range | endless, endless, 410 | 226, 276, 207 |
| p99 of the same ranges at rest | endless, endless, 283 | 205, 188, 171 |
| longest wait | endless, endless, 2,654 | 1,319, 1,106, 852 |
| stall | 391, 405, 129 | 98, 65, 102 |
| refusals | 2,483,016, 961,311, 73,469 | 18,895, 19,086, 8,017 |
| given up | **627,523, 208,281**, 0 | 0, 0, 0 |
| CPU, µs | 152, 145, 143 | 133, 132, 134 |
| moves | 58, 59, 60 | 4, 5, 5 |
| longest move, s | | 22, 25, 18 |
| kept back by the host, core-seconds in runs of 112 to 128 s | 19.0, 1.5, 1.1 | 13.0, 4.0, 0.8 |

Every run of 0.10.0 beat every run of 0.9.0, but code and layout changed together, so this does not say which gained. It does not explain the distance from 0.8.0's p99s of 60 either.
The p99 of 2,687 did not recur with a `sync` before each run, which three runs cannot prove to be the cure. In all three, single seconds from the 40th on had p99s of 22 to 37 until the 47th to 49th,
and then up to 885, 680 and 473. We did not trace that.

The shorter rows of the earlier comparison follow.

| four million accounts | | 0.9.0 | 0.10.0 |
|---|---|---|---|
| `peak` | p50 | 13.9, 13.1, 13.2 | 11.8, 11.8, 11.6 |
| | CPU, µs | 130, 132, 130 | 138, 138, 138 |
| with 600 ranges | p50 | 23, 21, 20 | 19, 22, 23 |
| `closed-loop` | p99 | 46, 50, 58 | 33, 36, 33 |
| | CPU, µs | 113, 114, 114 | 99, 105, 102 |
| | longest move, s | 3.1, 2.8, 3.1 | 5.0, 4.2, 5.0 |
| with 600 ranges | CPU, µs | 136, 140, 135 | 134, 135, 139 |
| `across` | p50 | 21, 25, 34 | 13, 12, 12 |
| | CPU, µs | 196, 185, 176 | 205, 205, 209 |
| `merchant` | CPU, µs | 284, 291, 289 | 260, 267, 257 |
| `payer` | CPU, µs | 202, 213, 205 | 233, 227, 230 |
| `statements` | committed, thousands a second | 112, 97, 103 | 150, **136**, 150 |
| | given up | 143,334, 237,265, 194,655 | 0, 0, 0 |
| | statements' p99 | 4,719, 5,177, 4,489 | 33, **1,466**, 31 |

So the layout gives 0.9.0 a sixth more in a closed loop, and with that layout the new code gives another sixth. With 600 ranges the releases are level. Reads and a hot payer cost about a tenth more CPU than before.
We did not trace the second run of `statements`, which had 168,915 refusals.

| longest stall | 105,000/s | 150,000/s |
|---|---|---|
| `kill` | 26, 17, 16 | 28, 25, 26 |
| `freeze` | 24, 34, 12 | 22, 24, 27 |
| `cut-off` | 40, 20, 34 | 37, 24, 25 |
| `stalled-disk` | 43, 23, 21 | 34, 24 |
| `zone-loss` | 24, 20, 25 | 29, 89, 37 |
| `kill` on 0.9.0 | 42, 25, 32 | 37 |

Time ran out before the third `stalled-disk` at 150,000. The profile-guided build, backups, the clients, overloads and capped disks were not measured again.

## The first runs at full size

These are single runs of `ec2cf762` with 40 million accounts. The first two rows of each layout shared a cluster, lasted 12 s, and had one move, which took 12 to 14 s.

| | 8 ranges | 12 | 16\* |
|---|--:|--:|--:|
| `peak`: p50; p99 | 16.2; 203 | 14.1; 201 | 50; 4,489 |
| p99 of the moving range; at rest | 194; 32 | 187; 21 | 2,605; 852 |
| given up | 0 | 0 | 33,925 |
| CPU, µs | 122 | 131 | 126 |
| `closed-loop`: a second | 187,564 | 197,047 | 170,940 |
| p99 | 48 | 35 | 50 |
| CPU, µs | 106 | 108 | 119 |

Eight ranges gained nothing over twelve. The busy host spoiled the comparison with sixteen.

With four million accounts, 150,000 a second and 20 s, `kill` had a p99 of 266 and a stall of 50, and the node was current after 9.5 s. `zone-loss` had 1,180 and 103, and was not current after 10 s. Neither gave anything up.
The worst p99 of any 100 ms was 69 and 73 at the failure, 54 and 90 during the absence, and **930 and 3,965 after the return.**

## Large reads

**The first run of `scanners` at full size collapsed.** Cheaper pages cured that before the release.

| beside 50,000 transfers a second | no scanners, `ec2cf762` | `ec2cf762` | an early form of `105ad789` |
|---|--:|--:|--:|
| committed a second | 49,885 | 17,536 | 49,894 |
| given up | 0 | **348,223** | 0 |
| p50; p99 | 7.0; 11.3 | endless | 9.0; 15.9 |
| rows scanned a second | | 58,400 | 1,822,750 |
| a page's p99 | | 3,293 | 187 |
| CPU, µs | 281 | 856 | 444 |

| `trial-balance`, beside 100,000 a second | `ec2cf762` | an early form of `105ad789` | `6ce8ae57` |
|---|--:|--:|--:|
| length of the load, s | 25 | 15 | 76 |
| 40 million balances, s | 82 | 55 | **over 76**; 38 with no load |
| p99; without the scan | 17.2; 13.6 | 20.0; 20.0 | **77**; 30 |

**The first two flatter it, since the load ended long before the scan.** The row now makes its load last twice as long as a scan at rest, and counts only scans that end under it. Then none did, and both targets are missed.
In the last run the host kept back 0.4 cores, and the p99 without the scan came from 12 s only. We did not trace why the scan takes over twice as long under load.

## The long run

`long-run` keeps ledger rows for two minutes and outcomes for three. The disk allowed about 60,000 transfers a second.

| | `ec2cf762`, 600 s | an early form of `105ad789`, 180 s\* | `6ce8ae57` with a larger quota, 600 s |
|---|--:|--:|--:|
| given up | **863,746** | **372,097** | 0 |
| p99 of the first minute; the last | 56; endless | 33; endless | 12.5; **131** |
| p50; p99 | 10.8; endless | 14.7; endless | 8.4; 152 |
| stall | 20,486 | 2,730 | 104 |
| statements' p99 | 655 | 67 | 178 |
| CPU, µs | 302 | 325 | 312 |
| bytes written for a transfer; by compaction | 8,741; 4,100 | 9,023; 4,233 | 7,582; 3,047 |
| largest node, MiB, after the first tenth; the last | 3,236; 3,648 | 1,738; 1,890 | 3,215; 3,414 |

The first collapse looked like compaction. The second run had four million accounts and shorter lifetimes, and its logs said "the disk is nearly full": the row gave each node a quota of twice what it keeps, and a node refuses growth
at about 70% of that. **The row was wrong, and its quota is now three times.** We did not keep the first run's logs, so its cause is inferred.

In the third run, the six disks held 13.4, 18.4, 21.5, 25.2, 28.7, 31.0, 32.9, 33.6, 34.9 and 34.9 GiB, minute by minute. That is nearly level, but ten minutes do not prove it. A node's compaction debt was mostly nil for five minutes,
and up to 4.2 GB afterwards. The last minute's p99 is ten times the first's, where the target is 1.5. All six nodes compact on one disk, which we suspect and did not test.

## A large move

A range of 20 GB would need 80 GB here. A first try to fill 13 GB at 80 MB/s, on `ec2cf762`, had 15,842 transfers given up, and the row stopped. It now fills at 60 MB/s, and makes up for what is refused.

On `6ce8ae57`\*, 12.8 GB then moved in 107 s, at 120 MB/s, under 5,000 transfers a second. None was given up, and the longest stall was 46. The p99 was **27 during the move and 3.4 at rest.** The load ended 15 s before the move did.
The newcomer's memory reached 510 MiB, and the others' grew by at most 171. Capped disks were not tried.

## Trials of CPU time

These had four million accounts and 4 s, on `ec2cf762` with the early cheap pages and two switches. The machine became about a tenth faster during the three rounds, which is more than the variants differ.

| | neither | [one coordinator for a pair](../decisions/one-coordinator-for-a-pair.md) | that and a depot in the allocator |
|---|---|---|---|
| `closed-loop`, thousands a second | 173, 188, 192 | 170, 156, 195 | 180, 189, 195 |
| CPU, µs | 125, 114, 111 | 126, 135, 109 | 118, 112, 108 |
| `peak`: p50 | 17.0, 13.6, 13.4 | 15.5, 19.8, 13.2 | 16.9, 12.5, 13.1 |
| p99 | 64, 28, 26 | 35, 43, 33 | 37, 26, 35 |
| `across`: p50 | 21.1, 17.2, 13.9 | 14.8, 15.7, 12.4 | 15.9, 12.6, 11.5 |
| p99 | 54, 37, 30 | 31, 36, 26 | 33, 27, 25 |
| `payer`: p99; CPU | 13.5, 13.0; 228, 229 | 13.4, 14.5; 244, 261 | |
| `merchant`: p99; CPU | 14.4, 14.0; 307, 285 | 14.0, 16.3; 275, 294 | |

The second variant then had three single runs. With 12 ranges, the closed loop committed 213,000 a second at 99 µs. With `TESSERA_LANES=3` it committed 211,000 at 97, and the peak's p99 was 26.
With two lanes those were 183,000, 94 and 47. They were not repeated, so the defaults stayed. **Three lanes deserve a proper trial.**

## Beside the baseline and PostgreSQL

Both ran on `6ce8ae57`. **The host was very busy beside the baseline, and kept back six to seven cores.** Those rows had 600 ranges, two million accounts and 6 s, and the closed loop had 1,024 clients. They say little, beyond the order.

| | `ada0fd0b`\* | `6ce8ae57`\* |
|---|---|---|
| `peak@20000`: p50 | 21.9, 20.7 | 17.3, 11.2 |
| p99 | 54, 50 | 29, 23 |
| CPU, µs | 531, 542 | 456, 482 |
| `closed-loop`, a second | 30,006, 30,432 | 37,472, 48,443 |

[The manual](../../docs/benchmarks.md#beside-postgresql) has the rates beside PostgreSQL, during which the host kept back two cores on average. PostgreSQL had 512, 16 and 4 clients, which were its best in earlier trials. On a quiet host it [once committed](benchmarks-before-version-10.md#other-loads)
20,835, 4,910 and 1,889 a second, so the last two ratios are probably too kind to Tessera. Its lone client had a p50 of 2.0 and 1.25.
