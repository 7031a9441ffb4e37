# Checking release 0.10.0

Status: a record of the builds that it names.

A second reader (a model), who wrote none of the product, played the stories that CI leaves out, ran [the promise check](promise-checks.md), and wrote two storms of its own.
The machine had 32 cores and a load of 60 to 470. The last build is `aaca4ffe`. **It lost no write, and gave no wrong answer in these runs. A limit of promise 12 is easier to reach than the manual said.**

## What is promised

The numbers are those of [the list](promise-list.md) and its additions.

| source | promise | judged by |
|---|---|---|
| requirements, promise 1 | What is acknowledged stays. | 1, 2, 13, 14, the power cuts |
| requirements, promise 2 | Transactions are strictly serializable. | 3, 4, 54 to 56 |
| requirements, promises 3 to 5 | All or nothing, at most once, with true outcomes and errors. | 5 to 7, 19 to 22, 58, 59 |
| requirements, promise 6 | Equal epochs mean equal maps, and only owners serve. | 8, 9 |
| requirements, promise 7 | Progress with a majority, also during moves, and refusal without. | 10 to 12, 16 to 18, 142, 144 |
| promises 8 and 9 | A bad disk does not vote, and a node ends only when it must. | 14, 15, 37 to 39, 98 |
| promise 10 | Clocks never decide order. | 30, 31, 57 |
| promise 11 | Nothing piles up. | 46, 65, 150 |
| promise 12 | One wrong replica makes no money. | 40, 60, 61, 133, 140, the storms |
| promise 13 | A cut is consistent. | 69 to 73, 78 to 80, 134, 135, 139, 145 to 147 |
| promise 14 | The contract, the Python client and the commands do what they say. | 23 to 29, 33 to 36, 41 to 43, 47, 62 |
| promise 15 | A row goes when its lifetime is over. | 148, 149 |

## The promise check

No judgment was changed. The first run had a build from shortly before the last.

| seed | cluster | calls | commits | faults | held | broken |
|---|---|--:|--:|--:|--:|---|
| 1201401 | 3 replicas, all faults, snapshots, lifetimes, quotas | 154,746 | 30,745 | 56 | 93 | |
| 1201403 | the same with `--long` | 467,295 | 134,849 | 241 | 96 | **65** and **143** |
| 1201405 | 3, with 30 `wrong-row-…` trials | 68,746 | 15,127 | 69 | 69 | |
| 1201406 | 5, all faults, `wide`, `long-copies` | 146,495 | 28,764 | 68 | 87 | **143** |
| 1201407 | 3, all faults, and both clusters for limits | 116,238 | 25,910 | 50 | 85 | |
| 1201409 | 5, lost packets 38 times | 153,339 | 41,898 | 94 | 50 | |
| 1101305 | 5, from 0.9.0 | 248,459 | 43,831 | 68 | 65 | |

The power cuts held with a volatile cache: 28 under ext4 (seed 1201421) and 16 under xfs (1201423). `odd-requests.py` held on the earlier build (1201412), once it skipped an export's header and trailer.

### What broke

- **143: three of seven or eight nodes were flagged as slow.** The rule is now only that none is flagged while a third are, which allows this.
- **65: seven of 500 patient writers were refused as overload,** once. The one that the report shows went to a node with `--requests-max 48`. Promise 7 allows it.
- **10: a scan over several ranges got no answer for a minute while two nodes lost packets.** Another reader saw that twice on `ec2cf762`, with seed 1101305 on four starved cores.
  On nine cores the last build passed that seed, but drew only one loss, of one node. In 38 aimed losses the longest trial took 24 s. So it is neither explained nor shown to be cured, and is listed.

## The storms

[The patch](storms-of-late-replicas-and-large-pages.patch) has both. They forge wrong rows on one replica, and judge every verdict, read and page.

| storm | build | runs | wrong |
|---|---|--:|--:|
| A node dies while another replays. | `ec2cf762` | 11 | **3** |
| The same, without a restart of the wrong survivor | with [the fix](../bugs/a-straggler-abstains-when-its-blocks-are-late.md), before the last | 13 | 0 |
| The same, and the wrong survivor restarts | with the fix, before the last | 3 | **3** |
| The same, as drawn or with a frozen survivor | last | 6 | 0 |
| A replica misses the rulings, and returns while the third is away. | `ec2cf762`, one with that fix, last | 12, 12, 3 | 0 |
| Large pages and snapshots of stretches that fill and empty, among moves and restarts | before the last, last | 4, 2 | 0 |

The first row found a bug: a straggler abstained after one second without a block. One run made 5,000,000.
The third row is the first limit of promise 12. A restart ends the survivor's backlog, so the straggler needs a copy and abstains. Reads were wrong, overdrafts were applied, and the range halted.
A cure would need a backlog that outlasts a kill. The storm of rulings **never showed its bug on the build that had it,** so it says only that the fix did no harm there.

## The stories that CI leaves out

They ran up to six at a time on shared cores, which is less than they ask for. Each unexpected result was then played alone, and both results count here.

| | `ec2cf762` | last |
|---|--:|--:|
| played, of 220 | 220 | 188 |
| right at once | 201 | 181 |
| an open bug showed | 8 | 3 |
| failed or not staged on shared cores, and right alone | 9 | 3 |
| could not be played until mended | 1 | 0 |
| failed alone too | 1 | 1 |

- The last build did not play the 27 stories of eight cores, nor five others of open bugs or their twins.
- `more-clients-than-connections-start-a-storm-of-dials.py CLIENT=python` never passed, and fails on the nodes of 0.9.0 too. It is now listed as open. No quiet machine was tried.
- Its twin for Rust failed both times on shared cores, and passed both times alone. So such a storm can still sustain itself where CPU is short.
- `a-hundred-scanners-spoil-the-payments.py` failed on shared cores and passed alone, but its p99 without readers was 50 to 100 ms. That shows little.
- Two open races did not show on `ec2cf762`: the bookmarks and the scanners. Four more open stories, which CI plays, showed their bugs.
- The driver's folder was closed to a node that runs as another user, and `make reproductions` did not build the Rust driver. The story of forks needs the oldest gRPC, and now takes it. It passed with no payment at all, so it now counts the refusals.

## Changed tests

| change | verdict |
|---|---|
| The storms that lose ranges drew no snapshots. | **Was looser.** They now do, and each page must be a cut of the archive, apart from writes that a disaster took from under an open snapshot. 560 seeds passed, with 143,847 pages. No mutant shows that this check can fail. |
| Those storms draw no upgrade. | As strict, since a recovery needs version 10. |
| Harsh seed 76 could give any number of a lone witness's answers. | **Was looser.** Only its sixteen now count as one. That is still looser than the first bound, and goes by the seed's number. |
| A snapshot's time orders only the transactions that touch its prefixes. | Looser, and right: the contract said so, and no page can show more. |
| Five scripts of trust no longer lose a straggler's requests for blocks. | As strict. They passed only by the bug above, and new scripts keep the old staging. |
| The scripts of forgotten payments, and the audit of change logs | Stricter. |

**A wrong guess.** About 170 stories first ran on a stale binary, and are not counted. By a stale simulator I also took seed 76's exemption for unneeded, and removed it for five minutes.

## Not tested

Promises 32, 44 and 48 to 53 (TLS, roles and the audit log), `short-runs.py`, `odd-starts.py`, `--falsify` and gatherers were not run. The check uses no Rust, Go or Java client, so their new choice of a coordinator met faults only in the stories and in `tessera bench`.
