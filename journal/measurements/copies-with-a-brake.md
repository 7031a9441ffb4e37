# What copies cost while they had a brake

Status: replaced by [Copies that never slow a writer](../decisions/no-brake.md).

These runs are of builds from before the [disk's budget](../decisions/disk-budget.md) and [the end of the brake](../decisions/no-brake.md), on fast disks.
[moves-on-capped-disks.md](moves-on-capped-disks.md) has the later ones.

## A range of 5 GB

| `scripts/benchmark` at `382cf65` | Target | Figure | |
|---|---|---|---|
| `copy` | 200 MB/s under 5,000 writes/s | 4,983 MB at 222 MB/s | met |
| | with the target for moves | p99 **4,588** moving and 4.7 at rest, stall 762, 521 aborts, no errors | **missed** |

**Why the copy's writers waited is not known.** The same row met its target at `485fe50af9ac` (245 MB/s, p99 17.3 moving and 13.5 at rest) and
at `c59e907a46f6` (248 MB/s, 9.2 and 6.4). At `d02b4419c750` it failed while filling its range, with a stall of 3.3 s, which led us to
[pace compaction](../decisions/compaction-pace.md). These are all the later runs, on a 32-core Intel machine that other tests were using:

| Build | MB/s | p99 moving, at rest | Stall | |
|---|--:|--:|--:|---|
| `382cf65`, sharing the disk with the fault harness | 22.5 s for the move | 301, not kept | 125 | no errors |
| `382cf65`, beside the simulator | 244 | 16.3, 7.7 | 42 | no errors |
| `382cf65` without the pace | | | 2,619 | failed in the fill: 5,429 given up |

So the pace is not the fault. In the second run the four nodes wrote up to 570 MB/s to their one disk during the move, and that disk has at times given
no more than 500 to 700. That is the likely cause, and it is not proven.

**With a disk for each node, no stall was over 55 ms.** These are all four runs of the row's steps on four virtual machines of four cores, with a fifth for the
load, each on fresh data: 4,984 MB, under 90 s of load. None had an error or an abort, and every audit was clean. The commands are those of
[the full-size move](#a-full-size-move-met), with the default write buffer and a fill of `--rate 749 --seconds 167`.

| Build | MB/s | p99 moving, at rest | Stall | Most memory: any node, the newcomer while moving |
|---|--:|--:|--:|--:|
| `382cf65` | 162 | 26.1, 16.4 | 30 | 901, 166 MiB |
| `313c1f0` | 133 | 20.1, 61.2 | 55 | 806, 158 MiB |
| `313c1f0` | 42 | 20.0, 17.3 | 26 | 1,004, 151 MiB |
| `313c1f0` | 132 | 14.9, 33.5 | 46 | 866, 157 MiB |

None reached 200 MB/s, and the first missed the target for the p99. The machines' traffic goes through tunnels: a bare TCP stream got 156 MB/s between two pairs
of them, and 43 between the pair of the third run. That move took 119 s, so its last third had no load. The second and fourth runs were slower at rest than
moving. They had the same newcomer, whose host kept back 1.7 of its four cores after the second run's move.

## Slow takers

The next two rows ran at low priority on a machine that other work had overloaded, which inflates their waits.

**A copy capped at 5 MB/s while 10 MB/s are offered: met** (`scripts/benchmark --threads 2 capped-copy`). The range has
about 180 MB, by arithmetic, when the move begins, which is 36 s of the link. Writers get a sixteenth of the link, a steady 120 to 140
transfers a second, and the rest are refused at once. The load is open, so most of it is given up. No pacing can avoid
that while more is offered than the link carries.

| | Move | Ended under load | Stall | Given up |
|---|--:|---|--:|--:|
| Writers held and released, at `7e6726e` | 67 s | no | 2,639 | 212,829 |
| A share of them let in, at `6bf8a11` | 45 s | yes | 69 | 168,386 |
| The same at `06c42e8` | 45 s | yes | 181 | 164,960 |
| The same at `382cf65` | 45 s | yes | 69 | 168,126 |

**A replica whose disk cannot take the writes: partly met** (`scripts/benchmark --threads 2 slow-replica`). A range takes
60 MB/s, and for 45 s one replica's disk manages about a quarter of that. Every audit was clean.

| | Copies begun | Commits/s meanwhile | Given up | Current again after |
|---|--:|--:|--:|--:|
| No brake, at `7e6726e` | 4 | 1,482 | 0 | 32 s |
| The brake, and replay paced by the disk | 0 | 890 | 18,677 | 23 s |
| The same, while the whole machine's disk stalled | 2 | 1,120 | 20,096 | 14 s |
| Also no votes on a disk that is outpaced, as shipped | 0 | 820 | 36,233 | 26 s |

The replica stays on the backlog, and the writers pay for it: once it is some 700 MB behind, they get only what it can
replay. A replica that is silent until the backlog has run out still takes a copy.

## A full-size move: met

Four servers with 4 cores, 16 GiB and 24 GiB of free disk each, and a generator, on the network of [scale.md](scale-of-earlier-builds.md). There were two runs.
The commands and the first table are of 7e6726e.

    tessera serve ... --write-buffer 64MiB                     # on n0, n1, n2 and n3, with n2 and n3 in one zone
    tessera init --addr $FIRST_THREE --ranges 1
    tessera settings --autopilot paused
    tessera bench transfer --any-cluster --skew uniform --cross-range 0 --row-bytes 20000 --rate 900 --seconds 562 --timeout 60
    tessera bench transfer --any-cluster --skew uniform --cross-range 0 --rate 5000 --seconds 420 --timeline move.csv &
    sleep 15; tessera range move 1 --from n2 --to n3

| aim | measured | |
|---|---|---|
| 20 GB | 20.5 GB (19.1 GiB) copied, in rows of random bytes | met |
| within ten minutes | 2 min 40 s from the command to the retired move, at 123 MiB/s | met |
| under 5,000 writes/s | 4,996 transfers/s of four writes each, and none given up. p99 was 40 ms during the move and 22 ms at rest; the longest stall 54 ms | met |
| a clean audit | clean after the fill, and again over all 5.3 million balances and rows after the move | met |

- **The disks were nearly too small.** The largest data folder reached 21.0 GiB. An earlier attempt, with the default write buffer and a fill
  of 80 MB/s, ran out of disk at 15.7 GB and never finished its move. This one filled at 36 MB/s, and its smaller buffer makes compactions smaller.
  Since this run, writers are slowed for a replica that falls behind, and a copy waits until it has room;
  The section above has both at a smaller size.
- **The audit reads through whichever replica answers**, so it does not show that the newcomer's every row is right. `tessera check`
  would, but it goes one page at a time, and was stopped after a fifth of the range and six minutes.

The second run was at 313c1f0, with all four servers in one zone and 360 s of load. **Its newcomer was built with one constant changed.** A copy now wants
room for its size and a quarter more, beside a reserve of 2 GiB, so these disks would admit only 18.8 GB. With `SLACK_PARTS` in `replica/catch_up/incoming.rs` at 32,
it asked for a thirty-second more. The shipped build needs 28 GB free for this move.

| aim | measured | |
|---|---|---|
| 20 GB within ten minutes | 20.5 GB in 2 min 12 s, at 149 MiB/s | met |
| under 5,000 writes/s | 4,996 transfers/s, and none given up. p99 was 16.5 ms during the move and 14.1 ms at rest; the longest stall 30 ms | met |
| a clean audit | clean after the fill, and over all 4.7 million balances and rows after the move | met |

No node had more than 993 MiB resident, and the newcomer 226 MiB during the move. The leaver's folder shrank to 751 MiB. The fullest disk was down to 453 MiB
free at its worst. The first section has four moves of 5 GB on the same kind of machines.
