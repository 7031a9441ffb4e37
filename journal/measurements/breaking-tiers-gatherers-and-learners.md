# Breaking tiers, gatherers and learners that stand aside

Status: a record of the builds that it names.

A model that had written none of them tried to break these on real processes, with a build of about `92245319`. **It found no loss, wrong answer or crash, and no range stayed stuck.**
Scans stalled while a store could not keep up, which `d20d2209` does too. The nodes shared four busy cores and kept their data in tmpfs, so no run lost an unsynced write.

## The judges

Six or twelve clients each owned some keys, and so knew every answer. They wrote, overwrote and deleted long keys, short keys, and ledger rows whose ids were new or up to three years old, in no order. Their requests had ids of up to 20 hours ago.
Each write was guarded by two earlier rows and added to a counter, and an old request that was sent again had to be replayed with its first version. In all they checked 67,670 writes, 624,435 lookups, 30,291 scans and 28,991 resends.

Every run had a backup, and ended with `tessera check` and `backup verify`. In 13 runs an export was compared with the clients' rows, and 14 had the benchmark's audit. One wrong replica could be outvoted unseen, so the logs were searched for disputes, and had none.

## What was tried

The first five rows had four nodes with write buffers of 32 or 96 KiB. Apart from the way back, each node was first restarted, to have all its levels.

| story | runs | faults and changes | result |
|---|--:|---|---|
| Kills while stores compact | 2 | 64 kills, among them all nodes at once three times; 28 moves, 15 splits, 10 merges, 8 purges | Clean. Each purge met a kill, and exited with 10. |
| A disk is filled to within 0 to 4 MiB, for up to 6 s | 2 | 32 fills; 27 moves, 18 splits, 11 merges, 7 purges | Clean. Nodes went on by themselves, and the archive had no gap. |
| Values that have reached the tables are deleted and purged, and all files are searched | 1 | 17 purges | The values were in 185 tables before, and in no file afterwards. |
| Ids are sent again around the end of a retention of 20 s | 1 | 34 kills; 38 moves, 16 splits, 17 merges | 17,355 were replayed and 9,425 refused. None ran twice. |
| From 0.9.0 up and back twice, then up, `finalize` and a restart | 2 | 48 restarts, 19 of them by kills; 22 moves, 21 splits, 14 merges | Every answer was right, and no store had tiers before `finalize`. Both runs had the stall below. |
| Copies that are slowed to last seconds | 5 | 93 moves. The learner or a replica was killed in 26 and paused for up to 11 s in 32, both were killed in 20, and 14 were cancelled. At least 41 faults were aimed at the end of the copy or a later step. | Clean. Three cancels came too late, and one long pause turned its move back. No call waited over about 2 s. |
| The autopilot merges 60 ranges under load | 2 | 24 kills of a replica of a changing range, some for longer than `--repair-after` | Clean. Six and nine ranges were left. |
| Fifty nodes and one hot account | 3 | 13 kills, 10 pauses and 6 orderly stops, 20 of them of likely gatherers and 9 of origins | Clean; see below. |

**Gatherers.** The benchmark made a merchant hot, or in one run a payer. Beside it, each of our transfers added nothing to that account and appended to a marker of its own. Samples of the metrics showed 55,410 calls forwarded and 10,239 taken back.
All 20,417 transfers that committed had their marker once, and none of the 1,834 that were refused had one. Of 6,345 that ended as unknown, 1,405 had committed and 4,940 were cancelled, and the markers agreed.
The cores were overloaded, some timeouts were 0.5 s, and the benchmark gave up 50,753 transfers, so these runs say nothing of speed. No metric names a gatherer, so we struck the nodes that coordinated most.

## Scans stall while the store is behind

On the way back, our clients waited for 25 and 47 s, while the benchmark's transfers never stood still for more than 0.6 s. We first blamed the purge that was running, and then the CPU budget. Neither was needed.
Four nodes shared one core with twelve busy loops for 45 s, in single runs:

| build | write buffer | other load | the longest wait of our clients |
|---|---|---|--:|
| new, and `d20d2209` | 32 KiB | none | 0.3 and 0.4 s |
| `d20d2209` | 32 KiB | 300 transfers a second | 38 s |
| new | 32 KiB | the same | 81 s |
| new | as fitted to a disk of 8 GiB, without `--small` | the same | 0.4 s |

In both stalls the store's writer was busy all the time, and scans presumably waited behind it. **The builds differ in who pays.** The older one slowed its transfers to a p99 of 37 s, and failed no statement. The newer kept them at 0.6 s,
gave up 204 statements, and needed about 35 s more once the core was free. We did not trace why. This may be the cause that [store-tiers.md](../decisions/store-tiers.md#how-it-is-tested) did not find.

**A purge has no bound on its comparison.** In those two runs `purge --timeout 30s` had not ended after 150 s. It was still comparing pages of a range that grew, between restarts, as [`check` does under overload](../decisions/cpu-budget.md).
A move also took about 140 s while a node was killed every five seconds.

## A second reading of changed tests

| test | verdict |
|---|---|
| `damage/wrong_rows.rs`, `seals.rs` and `seals/model.rs` | As strict. Only the handle by which they plant damage or list tables has 40 levels and no compaction. Their seeds, steps and assertions are the same. The store under test now has tiers, so levels, which every node has before `finalize`, are left to the first third of two seeds. |
| `compaction_is_allowed_again_after_a_failure_to_stop_it` | As strict, since it has its old store and assertion. In tiers that failure can still strike the short keys. `a-moment-of-full-disk-ends-compaction-for-good.sh` covers those, and no unit test does. |
| The stories of small disks, in `72e118f6` | As strict: the old limit keeps the old fault. None of them tries the new defaults. |
| The rig's `--fixed-order`, in `35f59af2` | **Not as strict.** A test with a dead replica failed under the ranking that clients now use, and was given the older order. `5e14d17c` keeps its true form as an expected failure, and [the bug is open](tests-changed-for-wide-ranges.md#weaker). |

## Not tried

Power cuts, stores of more than about 150 MB, five replicas, and regions. We did not count the runs of a store, nor confirm that a given kill fell within a merge or that a given learner had stood aside. The sizes and times make those likely.
