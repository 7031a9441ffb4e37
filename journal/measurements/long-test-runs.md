# The long test runs

Status: a record of the builds that it names.

These are the results of the seeds, the exploration, the fuzzers, the harness and the power cuts, as the manual had them
at `dab16dd6`. Each speaks only for the build that it names, and "the present one" means the build of that day.
[The manual](../../docs/testing.md) says how to run them.

## Every vote is watched

A slip in a replica's marks (R14) takes several rare things to become a wrong answer, so every run checks the marks' two properties directly.
A vote must be above every conflicting timestamp that was announced from its disk, in any life. And once every voter has sent a vote
for the id, none may journal or show another. A timestamp whose cells the journal will not show, or whose record is forgotten, must count for every cell.

Three seeds in ten draw an `absence`, which is played after the storm has settled: a disk relapses while another replica is cut off,
and the victim may start again, or its range split, merge or move. As many draw a `bereavement`, in which a disk relapses while another is being given up.
Four in ten end with a `wrong-row`: one replica gets a wrong or hidden balance, and payments go on while ranges change, letters are reordered and that replica's machine fails.
All replicas must then agree, and every balance must match its receipts. Before that point, and in all other seeds, any difference between two replicas' checks fails the seed.

Four in ten draw a `homecoming`: a node is started on an empty folder or is condemned, a second replica dies during the refill, and the first disk returns. Sometimes a third is then set back to before that return. Some of these runs begin with a false start, whose application arrives when the node is back on its own folder.

Every seed runs with the shipped `strict-restarts`, and an old disk is then spared nothing. An operator who overruled would hide needless waits, so the simulator fails any voter that doubts a sound disk
which has always had its anchor, and in a quarter of the seeds power cuts spare the anchors. Every seed with old disks is run a second time with `strict-restarts` off (`trace --opted-out`).
That setting promises less, so there the power fails only once all that was said has reached every replica, unless the two are a quorum nowhere.

Together these make a seed about an eighth slower. At `313c1f0`, seeds caught six `R14-marks` mutants within 100 seeds, and `coarse`
and `restart` within 750. `decision` took about 2,000 on an earlier build, and is left to its script. 2,500 seeds did not notice a `rewrite` that does not raise the mark.

## A million seeds

A million seeds took about fifteen hours of one core at `ffea246`. They now take about fifty, since a seed has more faults and is often run twice. Each run had new ones.

| build | seeds from | failures |
|---|--:|---|
| `cd468b3`, `d02b441` | 100,000 and 30,000,000 | Five of progress, in which a range stayed down or an idle replica behind. All are fixed. |
| `78d5f08` | 40,000,000 | **One wrong answer:** in 40325131 an answered transaction was recovered as invalid, after a short rollback. Fixed in `ff8f870`. |
| `c59e907`, `382cf65` | 60,000,000 and 80,000,000 | None. |
| `4fcd546`, stopped after 500,000 | 100,000,000 | **One lost write:** in 100107188 a replica stopped waiting for a slow witness. In 100247544 a scan never found room, and in 100348664 a node set a sound, empty disk aside. Fixed in `ffea246`. |
| `ffea246` | 101,000,000 | **One**, 101766786, in which an old disk voted beside an absent witness. Every rare path was reached. |

In 101766786, without late fences, two replicas ran and acknowledged a write while only the third had voted for an earlier one. Then one of the two was rolled
back and the other cut off, and the earlier write was ordered first after all. The simulator was then made to avoid that story. The anchor has since closed it, and
`an_attempt_that_was_passed_over_stays_behind_the_write_that_passed_it` plays it.

The data path and the store have been rewritten since `ffea246`, and no later build has had a million. These shorter runs found no wrong answer that was the protocol's fault. Each speaks only for the build that it names.

| build | seeds | failures |
|---|--:|---|
| `989b236` | 100,000 from 300,000,000 | Two of progress: in 300042021 a drain never ended, and in 300056424 a newcomer waited for a lost disk. Both are fixed. |
| `c483f53` | 25,000 from 400,000,000 | Two of progress: in 400000989 a range halted needlessly, and in 400020103 a request was refused for good. Both are fixed: see [the first](../bugs/repeated-trust-takes-back-an-old-disk.md) and [the second](../bugs/lost-member-misses-notices.md). |
| `c293bae` | 100,000 from 500,000,000 | Five needless halts, each after a repeated ruling had taken an old disk back, as in 400000989. All five pass since that was fixed. |
| `d221080` | 30,000 from 520,000,000 | None. |
| the first form of R19 | 40,000 from 530,000,000 | Three took too long, because [a new step of the simulator](changed-tests.md) kept its load on for seconds. |
| `60d58e0` | 80,000 from 540,000,000 | Two of progress, which `c293bae` has too. In 540049233 [a replica waits for a lost disk](../bugs/reboots-beside-a-lost-disk.md), which is fixed. In 540018819 a node frees its condemned disk on the word of a replica that dies 3 ms after it has answered. R17 allows that, but the simulator looked for it too early, and so still expected the disk back. [It is corrected](changed-tests.md#a-disk-that-is-freed-on-the-word-of-a-replica-that-then-dies). |
| `dc6d3aa` | 140,000 from 600,000,000 | Two of progress. In 600082057 [refused attempts fill a tiny limit of memory](../bugs/refused-attempts-fill-the-reserve.md), which is fixed. In 600130571 [a move goes on to a folder that has stopped](../bugs/move-goes-on-to-a-stopped-folder.md), which is fixed. |
| `fdc2217` | 60,000 from 610,000,000 | One of progress, 610050601, which ends like 600130571 and passes since that was fixed. |
| `2e7614f` | 20,000 from 620,000,000 | Two, 620005313 and 620018621, in which the simulator still demanded that a reboot during a refill [need no word](../bugs/one-address-two-machines.md). That demand [is withdrawn](changed-tests.md). |
| `1036f7d` | 100,000 from 630,000,000 | One of progress, which `dc6d3aa` has too: in 630086159 [a repaired replica comes back damaged](../bugs/mended-hole-returns.md). It has since been fixed. |
| `53d2c8e` | 70,000 from 700,000,000 | One, 700026375, in which an attempt was decided twice, after [the simulated operator had wrongly trusted an old disk](changed-tests.md#two-mistakes-of-the-simulators-own). |
| the same with new rules of admission | 4,000 from 760,000,000, then 30,000 from 761,000,000 and 20,000 from 762,000,000 | One, 760003705, in which the simulator had left a link blocked. |
| `91ce007` | 60,000 from 770,000,000 | None. |
| `f3e2be9`, which lacks only the last two small fixes | 70,000 from 780,000,000 | None. |
| `138c112` | 40,000 from 790,000,000 | None. |
| `cd7b700`, with the same protocol | 110,000 from 800,000,000 | Two. In 800019959 [lost letters bred repeats of every recovery](../bugs/lost-letters-breed-repeats.md), which is fixed. In 800055329 [the simulator took two disks of three](changed-tests.md#a-rollback-that-is-exposed-after-it-seemed-harmless). |
| `c8b5604` | 70,000 from 850,000,000 | None. |
| `91512ba` | 490,000 from 860,000,000 | One, 860441837, in which [a replica loads rows while it is reported as damaged](../bugs/load-between-a-repair-and-a-missed-generation.md). No answer was wrong. It is open. |
| **`87ac8faa`**, whose protocol is the present one | 22,000 from 910,000,000, a fifth of them with an upgrade | One of progress: a range halted after [a replica had replayed a wrong effect](../bugs/replay-before-comparison.md). It is fixed. |

A million seeds are no proof. Reading the code has found several lost writes after a rollback, in builds whose seeds had not shown them.
[They are fixed](../bugs/earliest.md).

## Exploration

A story has one schedule in which everything comes on time. An *occasion* is the arrival of an envelope
(other than a bare probe or echo) or the end of a journal's sync, and a *mishap* may strike at one. The
search runs **every** combination of up to N mishaps at all the occasions in the story's first 20 to
100 ms, including the occasions that earlier mishaps bring about.

| story | mishaps | N in `make test` | N in `explore` | schedules |
|---|---|---|---|---|
| `two-writers` on one key | an envelope is lost; a link stalls for 2 or 30 ms; a sync is slow | 2 | 3 | 85,848 |
| `three-writers` on two ranges | the same | 1 | 2 | 11,724 |
| `recovery` of one transaction on two ranges | an envelope is lost; a node loses power for an instant, for 30 ms, or in the middle of a broadcast; all nodes do | 1 | 2 | 75,026 |
| `move` with two writes, until they are forgotten | a link stalls; a node is cut off until the others have forgotten; a node loses power | 1 | 2 | 286,594 |

All of them passed at `6c80def`, whose code is the present one, in less than an hour of CPU. `--mishaps N` goes deeper. A failure prints its trace.

This is exhaustive within that bound, and is not a proof. Other lengths of delay, the nodes' own random
choices, and which unsynced writes a power cut keeps are not varied. Seeds vary those.

## Moves on real processes

No scenario judges speed. How soon moves start and a woken node catches up is asserted in simulated time, by
`cargo test --release -p tessera-sim --test pace`. On real processes both are
[rows of the benchmark](earlier-benchmarks.md#faults-that-repeat-or-linger). The runs below had seven small nodes, on a shared machine.

**`tessera-harness scenario old-map`** asks for five moves a second of eight ranges, while one node hears everything 300 ms
late and so coordinates up to 15 epochs behind. The load goes on, 15 s at a time, until 75 moves have ended under it. It fails on a
client's error, a wrong audit, a move that fails, or 15 s in which none ends, unless moves were only late because the machine starved a node. It prints the rate. The simulated story
has the same 500 transfers a second, and must start 70 of its 75 moves in 15 s. Its eight seeds start all 75. **The margin is thin.** A move that
involves the late node takes one to two seconds, so eight ranges allow little more than five a second.

**`tessera-harness scenario frozen-node`** freezes a node for 1,000 epochs. It fails if memory or disk rises by more than
two fifths after the 400th, where disk counts as 32 MiB at least; if a generation stays closing for 400 epochs; or if a peer,
asked every 20 ms, reports 200 times before the woken node has the newest map. It fails too if no keys have left that node. It had the newest map after 25 to 155 ms, and the simulated
story allows 5 s. With `EPOCHS` raised, the most on any other node was:

| Epochs | 200 | 1,000 | 2,600 | 4,200 | 5,800 | 7,400 | 9,800 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Disk in MiB, before | 25 | 71 | 136 | 139 | 141 | | |
| Disk in MiB, at `4941db9` | 15 | 26 | 23 | 26 | 26 | 28 | 26 |
| Memory in MiB, with huge pages | 84 | 73 | 87 | 106 | 115 | 125 | 138 |
| Memory in MiB, at `4941db9` | 41 | 43 | 45 | 50 | 53 | 53 | 55 |

Open generations stayed under 30. Memory still creeps, ever more slowly, while the clients keep adding rows.
[journal/decisions/copy.md](../decisions/copy.md) says what grew, and what made the moves slow.

**`tessera-harness scenario bad-blocks`** flips a bit in a different row on each replica of a range, under load. Then one replica misses three seconds of writes and gets another bad block,
the second gets a sector that cannot be read, and the third loses its disk. All reads fail for a second during the refill. It fails unless every range comes back by itself with all its rows.

**`tessera-harness scenario merchant`** sends one coordinator at a time the transfers between one balance and eight others, each in a range of its own, through four episodes of faults and moves.
It fails unless [stars](../../docs/internals/optimisations.md#stars) form before each episode, and the checker accepts the history. No other load of the harness forms any.

## Fuzzing

No bytes may make a decoder panic, hang or allocate without bound. Peers are authenticated and trusted not to lie,
so a well-formed envelope with false content is out of scope: what is decoded is not given to a node.

```sh
scripts/fuzz                                  # each decoder for ten minutes
scripts/fuzz 60 frame                         # one, for a minute
cargo test --release -p tessera-decoders      # replays testing/fuzz/corpus and testing/fuzz/crashes.hex
```

The fuzzers are libFuzzer's, with AddressSanitizer and overflow checks. Inputs have up to 4 KiB, and one allocation
of 32 MiB or one input that takes a minute is a failure. Each run starts from the corpus, and from the
envelopes, journal records and maps that `tessera-sim samples` prints, so the corpus follows a change of format at the next run.
Each of these runs took ten minutes on four crowded cores, and found nothing. All are of `cd7b700`, with folder format 6 and wire version 7.
The script keeps only the least inputs that reach its edges. Here what they found was added to the corpora instead, which reach every edge that is counted below.
Each ran for ten more minutes on `6c80def`, with the present formats, and found nothing in 3.6, 5.3, 4.0, 0.1 and 32 million inputs, in the order of this table.

A node reads requests and writes answers with code of its own. `request` fails unless each input gives the same request, or the same error, as prost's generated messages do.
`testing/decoders/tests/differential.rs` demands that of random requests, and the same bytes of random answers. So a new field of a request in `proto/tessera.proto` must be added to `crates/api/src/decode` too.

| fuzzer | decodes | inputs | edges |
|---|---|---|---|
| `request` | clients' requests through validation, batches, a founding map | 1.6 million | 9,680 |
| `frame` | frames between nodes, and their envelopes | 3.9 million | 12,756 |
| `entries` | the records of the journal | 2.1 million | 12,522 |
| `segments` | a journal's files, which must then take a record and keep it | 38,000 | 1,325 |
| `chunk` | the pieces of a copy, and their rows | 18 million | 395 |

The repair's reading of RocksDB's blocks and manifests has no such fuzzer. `crates/store/tests/random_damage.rs` damages a store's files at random, and compares its rows with a model.

Not fuzzed: the greeting of a connection, which has a fixed size; the store's own notes, seals and backlog blocks;
and what libraries decode, such as TLS, HTTP/2 and RocksDB's files.

## The hour

The runs at `ffea246` below this table are the latest of their kind, but the data path and the store have been rewritten since. All shared their machine with other tests. In each hour
fewer than a fifth of the calls committed: most were refused, or met a fault.

| build | time | seed | calls | committed | faults | moves | result |
|---|---|---|---|---|---|---|---|
| 382cf65 | 1 h | 758400007 | 8,522,289 | 1,526,600 | 1,698 | 5,640 | every promise kept |
| 4fcd546 | 22 min | 942016813 | 3,007,903 | 537,489 | 628 | 2,138 | 40 rounds clean; stopped, since [three seeds](long-test-runs.md#a-million-seeds) had failed |
| ffea246 | 1 h | 514350369 | 8,496,219 | 1,376,487 | 1,601 | 4,866 | every promise kept |
| c293bae | 10 min | 472086088 | 1,506,561 | 245,286 | 218 | 687 | **a full disk ended a node**, which [is fixed](../bugs/full-disk-while-setting-aside.md) |
| 7789a39 | twice 10 min | 764838759, 17370050 | 3,136,379 | 513,254 | 467 | 1,586 | every promise kept; a third run, 709450029, met the same full disk |
| d221080 | 1 h | 709450029 | 9,045,073 | 1,588,286 | 1,333 | 3,878 | every promise kept; this build does not have R19 yet |
| dc6d3aa | 1 h | 579780142 | 9,812,838 | 1,403,078 | 1,170 | 3,167 | every promise kept; an operator spoke 64 times, for a reboot beside a damaged disk. |
| **6c80def**, whose code is the present one | 1 h | 504719138 | 9,364,366 | 1,518,457 | 1,377 | 4,136 | every promise kept; an operator spoke 57 times, for a reboot beside a damaged disk |

The two builds before `ffea246` could lose a write after a rollback, in ways that are [now fixed](../bugs/earliest.md) and that the harness does not reach.
Two hours on much older builds failed a trial of promise 7; one of them found a [standing queue](../decisions/overload.md).

These passed at `ffea246` as well:

- The seven scenarios that there were then.
- Eight minutes of only kills, bad links and bad disks, to try the wait for witnesses: 216 faults, 585 moves and 557 trials.
- 88,416 recorded calls by the Python client, over TLS, through a rolling restart, a new authority, a lost zone, a repair, and kills of all nodes.
- Under kills, pauses and moves: 13,357 scans beside the writes that they cover, 1,363 streams with malformed requests, and the exit codes of 133 splits.

## Under load

Ten runs of a minute had nine nodes on 18 cores, 35,000 audited transfers a second with a deadline of 60 s, and `tessera-harness record` beside them.
Each had all of these, in a random order and 4 s apart: a kill and a pause of one node and of two, a pause of 18 s, a wipe, and a kill of all.
**Every audit and every record was clean, but from 5% to half of the transfers were given up.**

| run, at `ffea246` | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| longest stall, in s | 3.9 | 4.4 | 3.4 | 4.1 | 5.9 | 6.0 | 3.5 | 3.6 | 3.3 | 4.7 |
| thousands given up, of 2,100 | 155 | 1,030 | 99 | 442 | 985 | 268 | 295 | 478 | 863 | 164 |
| copies held to 4 MiB/s | | yes | | yes | yes | yes | | yes | yes | |

- The whole cluster stood still only after the kill of all, for about 3 s. Single ranges stalled for up to 6 s. In runs 5 and 6 two more nodes
  were hit just after that restart, which is the likely cause, but is not proven.
- In run 7 **one** killed node brought the rate under 10,000 a second for 7 s, and to 1,800 at worst. It held six of the eight ranges, and a survivor was
  still catching up from the kill of all, with its core thread at its limit. A kill of two more fell into the last 4 s.

At `382cf65`, two of ten such runs stalled for 18 and 23 s, and at `78d5f08` six did. [The likely causes are fixed](../decisions/bystanders.md). One further run at `382cf65` failed: a range of
418 MiB was still being copied at the harness's 4 MiB/s when its 90 s were up. That can happen again, since a longer wait would be too lenient.

## Power cuts

`tessera-harness record --addr …` only loads, moves and checks, while something else breaks the cluster. Name every
node, cut the power as you like, and start the nodes again. To see that the cuts have teeth, do the same with
`testing/harness/shim/unsynced.c` preloaded into the nodes, which takes away their syncs and direct I/O.

These runs had seven virtual machines of two cores as servers, each with a node of either cluster, and an eighth for the harness, at 1,000 requests a second
with continuous moves. A cut drops all that the machine has not synced. In 150 s the power went four times on all
servers, three times on one, and three times on two, which is a minority of every range at five replicas and takes
some ranges' majority at three.

| build | replicas | calls | committed | moves | result |
|---|---|---|---|---|---|
| ffea246 | 3 | 164,174 | 62,795 | 313 | every promise kept; no disk set aside |
| ffea246 | 5 | 162,761 | 73,468 | 276 | every promise kept; no disk set aside |
| ffea246, unsynced | 3 and 5 | | | | fails at the first cut of all servers: the nodes refuse their folders |

Both sizes also passed on five earlier builds.

The unsynced nodes had lost even the file that marks their folder. Given one `sync` by hand nine seconds before the
cut, an earlier build did start, and failed too: its nodes found each other's disks rolled back, and no majority was left.
The very first run with syncs gave no wrong answer, but stalled for over two minutes at three replicas (`journal/bugs/earliest.md`).
