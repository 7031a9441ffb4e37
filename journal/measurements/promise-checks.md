# Checking every promise on real processes

Status: a record of the builds that it names.

[The list of promises](promise-list.md) is fixed, and each build is checked against it by someone who did not write the code. This note
has every run, the failed ones too. The tools share no code with `testing/`, and are not in this repository.

- **The check** runs six or seven nodes as processes, each with its own network namespace and ext4 disk, under load, faults and changes of the map.
  It records every call, and judges the record against a model of `proto/tessera.proto`. A seed fixes its choices, but not the timing.
- **The extended check** adds the faults behind the known bugs, and fails on a panic in any node's log. Its judge caught all 29 ways of falsifying one of its records.
- **The power cuts** shut a node's file system down without flushing it, and can drop part of the disk's own cache too.
- **The short runs** try promises 32, 44 and 47 to 53, which no record can show.

All runs were on one machine, on four to eight cores that they often shared with each other.

## Early parts, snapshots, lifetimes and quotas

A second reader (a model), who wrote none of the product, ran the check with [the additions for version 10](promise-check-for-version-10.md), and with [new ones](promise-check-for-snapshots-and-lifetimes.patch) on top.
The runs had three cores of a machine whose load was 50 to 80, and often overlapped in pairs. **No run gave a wrong answer or lost a row, but one found [a slice that lacked four answered commits](../bugs/a-slice-lacked-its-last-commits.md), which is not explained.**

### What was added

| | promise | how it is tried |
|---|---|---|
| 145 | A snapshot has just the rows of its time, so sums balance and no view is mixed. One that is lost gave only right pages. | Four readers open snapshots throughout. They read at once or up to 15 s later, from any nodes, in both directions, and by suffix. Each row is held against the model. |
| 146 | It has all that was answered or read before its opening, and nothing that was sent after it. | The record's times and versions. |
| 147 | It outlasts one failure. | After each round, a replica is killed, paused or restarted under one. |
| 148 | No row goes before its lifetime is over, or at a timestamp before its expiry, and that lies within the promised margin. | Pairs of rows in two ranges, mostly over older values. One node's clock after another is wrong by 1.5 s to two days. |
| 149 | A row that has gone stays so. Both rows of a pair, snapshots and exports agree. An add fails until then and begins at 0 afterwards, and a plain put keeps the row. | Gets, scans and writes at any node, most often just as a row goes, and again after a power cut of all. |
| 150 | A call that is over its quota applies nothing. | The recorder's own addresses get quotas at two nodes at a time. |
| 57 | `stamped_before_unix_ms` bounds the version. | Half of the deadlines are of that kind. |
| 3, 4, 25 | Early parts, unconfirmed reads and scans that pass the store's writer change no answer. | The model. Only the stores' syncs stall, for up to 2.5 s each, with small write buffers, and many writes are at once followed by a scan. |

### The runs

| build | seed | cluster | calls | commits | faults | held | broken |
|---|---|---|--:|--:|--:|--:|---|
| 79e93931 | 1101301 | all faults | | | | | Ended by hand after 40 s, for a mistake of the check. |
| 79e93931 | 1101303 | all faults | 96,941 | 13,037 | 54 | 87 | **143.** 145 and 149 by the check's mistakes. |
| 1fc18a0c | 1101305 | all faults, from 0.9.0 | 220,205 | 49,536 | 110 | 92 | **72**, and through it 89 and 139. **143.** |
| 9ebf4572 | 1101307 | fewer kinds of fault, buffers of 16 KiB | 126,014 | 21,017 | 76 | 70 | |
| 9ebf4572 | 1101309 | five replicas at version 9, aimed at the slice | 141,788 | 27,046 | 75 | 55 | |
| 49e1b6e8 | 1101311 | all faults | 154,193 | 19,617 | 37 | 83 | **65** and **143.** |
| 49e1b6e8 | 1101313 | five replicas, from 0.9.0, aimed at the slice | 140,270 | 13,027 | 39 | 57 | |

Later changes, some of them to the protocol, were in no run.

The second to fourth runs read 960 snapshots to their end, with 1.26 million rows, and lost 70. They saw 2,326 pairs of rows go, had 8,693 calls refused for a quota, and counted over 139,000 early parts.

**143: three of seven nodes were flagged as slow.** The limit counts only flagged nodes that are up, so the manual now says that. The judgement was left as it is.
**65: six of 500 patient writers of one key were refused as overload after 0.54 s,** though they had a minute. All were unary calls that came within 1 ms to one node, which had the usual room and answered 99 others. The cause is not known.
**A snapshot can have rows that an export at its time lacks,** since it goes by the horizon while that lags. Promise 13 now says so, and the contract's comment on `at_unix_ns` still does not.

### What the check got wrong

- It took a given `expires_unix_ms` to be kept exactly. It is rounded up, by at most 1/256 of the retention.
- It wanted no row in a snapshot after its expiry, which promise 15 allows while the horizon lags. Only exports are now held to that.
- It took a writer with no known version to lie below any snapshot, as it does below any export. One had been sent a second after the snapshot. Judged again, that record held 145.

Nobody else has read those corrections. Four forgeries of snapshots are caught. One was missed at first, and is caught in a later snapshot. No forgery shows that 147 to 150 can fail.
Under faults the horizon often lagged by half a minute, and no row can then go early, so 148 rests mostly on the fourth run. Lifetimes were tried only with a retention of a minute.
Not tried: that callers take fair turns, snapshots and lifetimes through the client libraries, lifetimes in a restored cluster, `range recover`, TLS, `--long`, the two short clusters and the other scripts.

### Changed tests, read by someone else

| commit | verdict |
|---|---|
| b5a4d07b | As strict. A flip is undone only after a start has proved every seal and read every row. |
| fb3d9d65 | As strict. The model now flushes where `replay.rs` does. |
| c4c9b914 | **Both scripts were weaker.** Holding a `Marked` stalls its whole link, so the first cut the learner off, and two mutants survived. The second no longer ran under version 10. Both now run under both versions, and hold back the learner's request for its vote. A new story has only the leaver wait for a proof. With these, five mutants that were applied by hand are killed, three of which had survived. |
| 163a6467 | **Weaker in two places.** The monitor "parts differ" did not see early parts, and now does; 300 seeds with tallies raised no such alarm, and no mutant has tried it. The replica that freezes as it is chosen had lost its old story, which 9c78d15e restored. The other scripts are as strict. The line's release is now bounded by the answers, which is tighter until the last three milliseconds, and allows 185 where it allowed 149 in the busiest. |
| 456fd11d | As strict where the fault is staged. A staging that a patch has healed is dropped unchecked, about once in 50. |
| 815e32fb | **Weaker.** After a mend it retried every refusal, even the false conviction that 0adc180d had fixed. An objection now fails it at once. |
| 0adc180d | The test is stricter. The fix is sound by reading, since each step of upkeep looks at the bar under the seals' lock. It still has no test. |
| 8f0c57ac, 9b9e35d1 | As strict, and stricter. |
| d672c748 | **Weaker.** It leaves the worst storm of every such campaign without a bound. To exempt only the one seed, with a bound of its own, would be as strict. |

## e134cdac, and three builds before it

These builds add the last speed work. Someone who wrote none of the code made the runs, on a machine of 32 cores whose load was 60 to 250.
**On e134cdac the long form of the unchanged check held, and so did the check for version 8, an upgrade and the power cuts.** Promise 83 is broken as it was written, and the manual now promises less.
The build before it, 12c09cd2, had two new bugs that stopped requests and the archive. No run showed a lost write or a wrong answer, and no log had a panic.

### What was added

[The patch](promise-check-for-version-8.patch) now tries promises 83 to 88. Four of them have small clusters of their own, with audited transfers throughout.

| promise | fault | judgement |
|---|---|---|
| 83, moves by hand | They leave one zone uneven, and in a second cluster two. Balancing runs for 90 s, and a node is killed | It must move something, and take no range back |
| 84, revocations and roles | A name is revoked under load while a node is down. All nodes crash, and an earlier time is restored | Every node and feed server refuses the name. `watch` and `feed` reach no row, and a consumer gets only its keys |
| 85, parked logs | One range has no majority, while its last holder takes more writes than its disk could hold, and is killed twice | Files were parked, there is no gap, and the feed and an export are whole |
| 86, imports | One is made under load, and one at rest while a node is killed | The first stores nothing. The second has the rows and versions of the final read |
| 87, traces | Two of three disks take 800 ms for a sync | The stages add up, the wait is put down to votes, and only those disks are blamed |
| 88, purges | They run and are interrupted among the faults, and then in the whole cluster | After a success, no file has the erased values. The search must first have found one |

### The runs

| build | run | seed | calls | faults | words of an operator | verdict |
|---|---|---|--:|--:|--:|---|
| dab16dd6 | all, with the upgrade and three replicas, for 7 minutes at 80 | 659021203 | 240,187 | 98 | 1 | All 71 held. |
| dab16dd6 | all, with three replicas, for 6 minutes at 70 | 880071473 | 208,799 | 64 | 3 | All 74 held. |
| b8c9a93c | the same, for 9 minutes at 80 | 695726883 | 299,387 | 105 | 1 | All 74 held. |
| b8c9a93c | with the upgrade, for 7 minutes at 60 | 739012102 | 232,817 | 96 | 1 | All 72 held. |
| 12c09cd2 | with the upgrade, and three and five replicas, for 10 minutes at 120 | 478846382 | 1,069,180 | 160 | 2 | **28, 73 and 88 broken.** The other 70 held. |
| 12c09cd2 | the unchanged check, long | 735043570 | | | | Ended by hand after 23 minutes, for the next build. No trial had failed, and it was not judged. |
| e134cdac | the run that had failed | 478846382 | 979,601 | 203 | 4 | 55, 57 and 62 failed by the check's mistake. The other 71 held, with 28, 73 and 88. |
| e134cdac | its cluster of five replicas, with that mended | 478846382 | 521,561 | 90 | 2 | All 71 held. `finalize` was tried too early twice, and refused. |
| e134cdac | all, with three and five replicas and three lanes, for 14 minutes at 120 | 483489959 | 1,263,887 | 285 | 6 | All 74 held. |
| e134cdac | the unchanged check, long | 1045786815 | 3,047,776 | 405 | 15 | All 44 held. The longest trial took 17 s. |

An upgrade begins on `83d66be6`, and goes up, back and up again before it is finalized. Every run of the check for version 8 ended with a restore, during which a founder lost power.
The last two runs also had the rollback and the nearly full disk, which held.

| build | small clusters | seed | verdict |
|---|---|---|---|
| dab16dd6 | the first draft | 749750505 | 84 held. 87 failed by the check's mistake, 83 was not staged, and 85 was cut short by a limit on the whole run's time. |
| dab16dd6 | 83, 85 and 87 | 749750505 | **83 broken** with two zones. The rest held. |
| 12c09cd2 | all | 190838720 | 87 got no verdict. The rest held. |
| dab16dd6, 12c09cd2 | 87, and the archive's catching up with former ranges | 4711 | 87 held on both. The feed caught up in 3 s on the first, and **not in a minute** on the second. With the fix it took 7 s. |
| e134cdac | all | 162600723 | **83 broken** with two zones. The rest held. |

| build | power cuts | seeds | cuts | verdict |
|---|---|---|---|---|
| 12c09cd2 | ext4, without and with a volatile cache | 57850743, 532013877 | 33, 37 | Held. The control without syncs failed, as it must. `mkfs.xfs` was not yet installed. |
| e134cdac | ext4, likewise | 573471743, 17274514 | 31, 31 | Held. |
| e134cdac | xfs, likewise | 65984283, 229403966 | 31, 14 | Held. |

### What was broken

| promises | what happened | cause |
|---|---|---|
| 28, at 12c09cd2 | Seven of thirteen nodes never answered a few requests. Those that were traced were scans of keys under quiet adds. | Since cb4f9ce1 a coordinator's patience goes by the measured round. A commit worked out the time of the call's first timer again, and if the round had grown, that timer came too early and was dropped. The call then had no resend and no deadline. e134cdac keeps the time. |
| 73 and 88, at 12c09cd2 | The feed stood still for minutes while `status` showed a lag of 3 s, and purges waited for the change logs. Four nodes stored the same slice every second. The archive was whole once the load had stopped. | Since f0574b26 a node that rested on crowded cores dropped its next order. Only that order told the log what had been shipped of a range that the node no longer held. 8f7f6de8 carries that over. |
| 83 | Balancing undid a move by hand within 90 s. | A range remembers only its latest move. So the move of another of its replicas ends the protection. It is not fixed. |
| 55, 57 and 62, once | `finalize` succeeded while one node ran the older release. | The check's mistake. It had disowned that node 1.6 s before, so it was no member, and the judge took the next 24 s for version 7. With the true time added to the record, 55 and 57 held. The step now waits until the node is a member. |
| 87, once | A trace was longer than the client's wait. | The check's mistake. It was that of the client's resend. The trial now makes one plain call. |
| 87, no verdict | The call ended as unknown after 5 s, and the trial crashed. | Promise 7 allows that. On such disks 5 of 90 calls got no verdict, against 3 of 90 on dab16dd6. The trial now judges that call's trace too. |

Someone else read the corrections for `finalize` and for the call without a verdict. They found the first as strict, and the second looser than the crash that it replaces.

### What reading found

The same person read every commit to the product from b5760a95 on, and **missed both bugs.** The first lay in a line that its commit did not touch, and the commit had been passed as a mere change of timing.
When a constant becomes a measured value, every place that works it out twice needs a look. The two runs of b8c9a93c had that bug too, at a lower load, and did not show it.

No seed reaches the pacing of packets, which begins at 64 nodes. With that limit set to one, 3,200 seeds from 771300000 on passed.

### What was not tested

Promises 32, 44 and 47 to 53 were not tried on these builds, and neither were S3 and most of [89 to 97](promise-list.md). Only one purge succeeded among faults, so 88 rests on those in a whole cluster.
No broken build was tried against 84 to 87, or against the search for purged values.

## 3e0f6add, and two builds just before it

These builds add stars, forecasts, the token of a clean stop, restores, the feed's server and placement by load. Someone who wrote none of the code made the runs, on a machine of 32 cores whose load was 30 to 120.
**On 3e0f6add the unchanged check held, and the check for version 8 failed one trial of progress.** Before it, one restored disk halted ranges, which is fixed.
No run showed a lost write or a wrong answer, though the two that halted had no final read. No log had a panic.

### What was added

[The patch](promise-check-for-version-8.patch) has promises 74 to 88, and tests the first nine. Those with a counter count as tested only if that has risen.

| promise | requests or fault | judgement |
|---|---|---|
| 74, stars | Some 700 payments and refunds a second go to one node, between a merchant and eight payers' ranges, with bounds, resends and other bodies. A tenth add exactly in three ranges. Twice a round their coordinator fails, or a minority or majority of the hub or a spoke | As 54, and progress for each payer. The counter is `star` |
| 75, forecasts | Up to three writes of one account go at once to replicas of its range, and are read back through another | As any request. The counter is `seconded_by_forecast` |
| 76, a planned reboot | A node is stopped cleanly and loses its anchor, beside a dead fellow replica | Every range commits, with no operator's word |
| 77, a stopped folder that is started twice | The folder runs where some replicas cannot see it. Its snapshot then runs while those that did are paused. In turn the first, the second or neither start lacks the system range | All other judgements |
| 78, a restore | Three or four new nodes, whose clocks are behind, restore a commit's timestamp or 1 ns after it. The command is killed if it still runs, and a founder loses power | Every row and version is the model's, and later versions are greater |
| 79, ids across a restore | The 3,000 ids around the cut and as many others are each sent twice at once, while a node is killed | Those in the cut replay or have expired, and the others run once. After a power cut, the rows are just what those runs leave |
| 80, `feed serve` | One consumer follows throughout, drops parts of batches, and has its server killed every 2 to 25 s. Three parts and a prefix are read at the end | Each has just what the feed of 71 has |
| 81, moves for load | One node runs for a tenth of the time or less, for up to 50 s. Another is killed when the first move shows | All other judgements, if `status` shows such a move. Placement itself is not judged |
| 82, lanes | `TESSERA_LANES=3` | All other judgements. The counter is `turn_forked` |

Not tested were 83 to 88: that balancing undoes no move, revocations and the new roles, parked logs, `import --from-cluster`, traces and purges. Neither were an upgrade, S3 and TLS. The long form, the power cuts and the short runs were not made.

### The runs

They had three replicas and three lanes unless the table says otherwise. The last two shared twelve cores, and up to three of the others shared five.

| build | run | seed | calls | faults | words of an operator | verdict |
|---|---|---|--:|--:|--:|---|
| 9b8faaca | the new faults with kills and pauses, at 120 | 394385632 | 159,042 | 15 | 0 | **6, 10, 12, 17, 45 and 46 broken.** Five ranges halted. |
| 9b8faaca | snapshots alone, with one lane, at 50 | 910495902 | 139,819 | 24 | 0 | **The same.** 23 ranges halted. The other two schedules had passed their trials. |
| 9b8faaca | as the first, without snapshots | 221226267 | 144,847 | 41 | 0 | 78 failed by the check's mistake. The other 55 held. |
| 9b8faaca | all but snapshots, for 7 minutes at 120 | 192853445 | 327,890 | 101 | 1 | 78 failed by the check's mistake. The other 70 held. |
| 9b8faaca | a short one with a restore, recorded to be falsified | 125892687 | 42,014 | 17 | 0 | All 55 held. |
| 9b8faaca | all but snapshots, with five replicas, for 6 minutes at 100 | 805919283 | 260,714 | 54 | 0 | All 67 held. |
| 26a89637 | the first again, after the fix | 394385632 | 196,921 | 50 | 0 | All 60 held, 74 to 82 among them. It had four snapshots and five moves for load. |
| 26a89637 | the second again | 910495902 | 52,095 | 37 | 0 | All 47 held, with five snapshots. |
| 3e0f6add | the check, unchanged, with the default lanes | 338291723 | 1,006,191 | 106 | 4 | All 44 held. One trial took 33 s, while a node lost packets. |
| 3e0f6add | all, with three and five replicas, for 8 minutes at 120 | 719546538 | 860,478 | 134 | 1 | **10 broken** once, and 79 by the judge's mistake. With that mended, the other 71 held on the same record. |

The last run had at least 195 stars and 949 forecasts, nine clean reboots, two snapshots of the schedule that had halted, and two restores. After those, 8,740 resends were replayed, 2,034 had expired, and 5,954 ids ran.
It made no move for load, so 81 was tested only on the earlier builds. Why none came was not traced. Five replicas make no forecasts.
Both runs of 3e0f6add ended with the rollback and the nearly full disk, which held. They were short of CPU: in the unchanged check an operator saw only seven moves end.

### What was broken

| promises | what happened | cause |
|---|---|---|
| 6, 10, 12, 17, 45, 46, at 9b8faaca | A stopped folder was started with only one peer, so it could not use its token, and answered nothing. Its snapshot then served without that peer. When the peer woke, ranges halted for good. | The peer had seen the first start, and that was taken for a rollback that might have lost votes. Since d6817fd9, a start that lost the token halts nothing. |
| 10, at 3e0f6add | With five replicas, a node's disk was set aside. While it was being refilled, an operator moved three ranges to it in which its lost disk was still a replica. That node and one more were then paused, and those ranges waited the minute until they woke. | `range move` refuses a member that is already a replica, but a node's new disk is another member. So one machine had two of five places, and two machines had a majority. `83d66be6` has the same test. It is not fixed in 3e0f6add. |
| 78, twice | `init --restore` refused founders whose clocks were 20 minutes behind: first because its own clock differed, and then because they were behind the archive's horizon. | The check's mistake, and both refusals were right. The clocks now stand 30 s before the cut. |
| 79, once | A guard that wanted no row held just after a delete. | The judge's mistake. Its new replay left a version on a deleted row. |

Nobody else has yet read those two corrections of the check.

### Whether the new trials can fail

| control | seed | result |
|---|---|---|
| A clean reboot on 52815b39, which has no tokens | 260123809 | **76 broken, as it must be.** |
| The snapshots on 52815b39 | 910495902 | Held, so the halt came with the tokens. |

There are now 85 ways of falsifying a record. On the short record the judge caught 78, with all eleven new ones, which cover 74, 75 and 78 to 80. The other seven need an upgrade, a wrong row or failing delegates, which it lacked.
That was before the correction for 79. No broken build was tried against 74, 75, 81 or 82.

## 39e70f03, and three builds just before it

These builds add bundles, delegates, lines, lanes, a new decoder and the archive. Someone who wrote none of the code made the runs, on a machine of 32 cores whose load was mostly 100 to 180.
**On 39e70f03 every promise that was tested held, at the first try.** Before it, the archive stalled after a jump of all clocks. No run lost a write or gave a wrong answer, but for two controls that had to, and no log of a full run had a panic.

### What was added

The check for version 8 has eleven more promises, and [its patch](promise-check-for-version-8.patch) has them too. It has gone back to the check's own trial of 46.

| promise | requests or fault | judgement |
|---|---|---|
| 63, bundles | Batches of 2 to 80 requests on two accounts, to one node. Many rest on each other's writes, and among them are resends, other bodies and expired ids | As any request. Versions must differ. It counts as tested only if some differ in just their last field |
| 64, delegates | For some seconds of each round, one node after another is killed, frozen, made to stutter, held to 2 Mbit/s or cut off, each for a moment | All other judgements, and progress meanwhile. The nodes' counters show that attempts were delegated, and called off |
| 65, lines | After each round, 500 writers of one key come at once, with a minute's timeout | All are answered, and none is refused in the first 30 s |
| 66, encodings | One request in eight has shuffled, unknown, repeated or split fields and padded numbers. Some requests of a batch are malformed | As any request. A resend has another encoding than its original |
| 67, verified writes | A wrong row, and then payments within its range | As 60 |
| 68, added replicas | A wrong row that nothing has used, and then five replicas in place of three | `tessera check` blames one at most. Then as 60 |
| 69, `backup now` | It runs among the faults, now and then with `--base`, and after each round | No commit that was answered before it is at or above its time. An export at that time works at once |
| 70, exports | Of some keys at each such time. At the end, of all keys at the newest time, at one commit's timestamp, and 1 ns after another's | Every row and version is the model's |
| 71, the feed | One consumer follows it throughout, and is killed and resumed every 2 to 25 s | Each verdict is there once, in order, with the model's values. A declined transaction must fail at just its version, which also makes 57 exact |
| 72, no gap | All the faults, and an archive that is read-only for up to 15 s | `backup verify` finds one window and no problem |
| 73, the archive keeps up | After each round, with one range idle | The feed passes the commit that was last answered within a minute, with no `backup now`. If that answer is a replay, the round shows little |

Not played were a restore, for which there is no command, S3, `prune`, `stop`, `import`, the feed's `--prefix` and `--part`, the Go and Java clients, and TLS. Links could be throttled but not delayed, since this kernel has no `netem`.
The long form, the power cuts and the short runs were not made.

### The runs

The check's own rate is 400, and the check for version 8 adds over half again to the rate that is given. Its runs had lower rates, so that the nodes would have CPU to spare.

| build | run | cores | seed | calls | faults | words of an operator | verdict |
|---|---|--:|---|--:|--:|--:|---|
| 3e32d2cb | promises 1 to 62, with three replicas, for 5 minutes at 400 | 4 | 728073045 | 678,431 | 61 | 1 | Held. |
| 5e233c81 | promises 1 to 72, with three and five replicas, for 6 minutes at 200 | 8 | 579352955 | 926,051 | 100 | 2 | **65 broken** ten times, and **the feed stalled**, which no trial judged yet. |
| e19be88c | all, with the upgrade and three replicas, for 6 minutes at 200 | 4 | 563813747 | 401,176 | 74 | 2 | Held. 67 did not come up. |
| e19be88c | all, with three lanes and three replicas, for 7 minutes at 120 | 4 | 445849629 | 323,049 | 104 | 3 | Held. |
| 39e70f03 | the check, unchanged | 6 | 456988180 | 897,749 | 172 | 8 | All 44 promises that it tests held, 40 and 46 among them. |
| 39e70f03 | all, with three replicas, for 8 minutes at 200 | 6, shared with the next | 2887376 | 529,205 | 86 | 3 | All 64 held. It had 41 exports, 195,127 transactions in the feed, six wrong rows, and a jump of all clocks by 48 hours. |
| 39e70f03 | all, with the upgrade and five replicas, for 8 minutes at 200 | | 126894583 | 556,743 | 69 | 3 | All 61 that came up held. 16, 38 and 68 did not come up. |
| 39e70f03 | the calm run that had broken 73, with its seed | the same 6 | 370345898 | 15,525 | 12 | 0 | Held. The feed was a second behind at most. |

The nodes of 39e70f03 had three lanes each. Its first two runs ended with the rollback and the nearly full disk, whose calls are not counted here. The operator's words followed power cuts, and were not compared with the faults one by one.

In the calm run, 523 of 2,538 delegations were called off, against 14 of 2,206 on 5e233c81. Probably that is because a read now ends a delegation, and this load reads its busy keys often. Its cost was not measured.

### What was broken

| promise | what happened | cause |
|---|---|---|
| 73, at 5e233c81 | All clocks were 48 hours ahead for one round. From then on the feed waited for an idle range, in a whole cluster. In a calm run with seed 370345898 and a jump of 20 minutes, it had not passed a commit a minute later, while `tessera status` said that the archive was "0ms behind". | Ticks and the lag went by the clocks, but timestamps stay ahead after such a jump. So an idle range got no tick until the clocks had caught up. The runs of e19be88c drew no such jump. They now go by the timestamps while those lead. |
| 65, nine times | Patient writers were refused at once, and each example was from a node with `--requests-max 48`. | The trial's mistake. That flag bounds the line too, and a full line may refuse. The trial had 300 writers at all nodes, and now has 500 at the others. A second reader found it as strict. |
| 65, once | 25 of 102 patient writers on streams to the other nodes were refused within half a second. | The nodes were starved, since a control shared their cores, and half of all calls were being refused. Probably replicas refused their votes, which [the protocol](../../docs/internals/protocol.md) allows. That was not traced. |

A node whose own clock was 48 hours ahead also wrote 16 bases in 5 s, since it took each for a day old. That broke no promise.

### Whether the new trials can fail

| control | seed | result |
|---|---|---|
| 3e32d2cb, which has no lines, with the first form of 65 | 193200589 | 65 broken, but that form was wrong. The rest of 63 to 72 held. |
| 8a234b3a, from before all these changes | 820360552 | **65 and 68 broken, as they must be.** An added replica copied the wrong row, and a payment of 5,000,000 made money. 67 held by chance in its one try. |
| 5e233c81 with `--verify-all-writes false`, and 16 objects deleted from the archive | 820695072 | **67 and 72 broken, as they must be.** Three payments were confirmed and not made, which broke 71 too. |
| 5e233c81 after a jump of all clocks, with the first form of 73 | 756618024 | Held, so that form was too weak. It left no range idle. |
| The same with an idle range | 370345898 | **73 broken**, as above. |
| A short upgrade to e19be88c, recorded to be falsified | 436859974 | 37 broken: a paused node of `83d66be6` died of SIGHUP, just as the shell that had started the run ended. Later builds ignore that signal. All else held. |

There are now 74 ways of falsifying a record, of which 21 are new and cover 63, 64, 66, 67 and 69 to 71. They were tried on the first and the last of those records, less the events that had failed.
The judge caught 71 on the first and 72 on the last, and each on at least one. Four of the five misses lacked what they change, such as an upgrade. In the fifth a scan was made to deny that it had more. The judge took that for a stale read, and so named 4 and 9 in place of 25.

## 7e66778e, and two builds just before it

These builds have cluster version 8. Someone who wrote none of the code made the runs, on a machine of 32 cores whose load was 100 to 140. **No run lost a write or gave a wrong answer, but for one control that had to. Three of the five full runs failed a trial, and
7e66778e has no clean run of the unchanged check.** No log of a full run had a panic.

### What was added

*The check for version 8* is a copy of the check with nine more promises. Its new requests come on top of the others, at half their rate, and one node in four has room for only 48 requests.
[A patch](promise-check-for-version-8.patch) makes it from the check. It leaves out `recorder/pb`, which must be generated anew from `proto/`.

| promise | requests or fault | judgement |
|---|---|---|
| 54, a quiet add means what an add means | Quiet transfers near zero, a cap and an overflow, beside exact reads, scans, puts, deletes, version guards and premises | A log would make such adds wait, so each writer puts a ledger row. The writers are replayed in the order of those rows' versions. Only quiet adds may take effect in another order |
| 55, an outcome has one version | All requests | It is the same in the first answer, replays, outcomes and rows, and absent below version 8 |
| 56, versions give a serial order | All requests | The writers of a key are in the order of their versions and of real time, and a commit has read the state at its version |
| 57, `before_unix_ms` | Deadlines from 5 s ago to months ahead, many within 3 ms | No commit's timestamp reaches its deadline. A failure has no timestamp, so it is judged only to within 3 s, or a week while a clock is wrong |
| 58, a request that is refused for its deadline applies nothing | `timeout_ms` on streams, and floods of 200 requests to one node | As any refusal. When the refusal comes is not judged |
| 59, repeats of a running request are told the truth | Resends, peeks, closes, another body, and the same UUID under another home key, all to one node at once | As any id |
| 60, one wrong replica makes no money | One replica's balance is made nine times as large, with valid checksums, while ranges move and all nodes work | Payments to another range are replayed as for 54 |
| 61, a wrong row is found and repaired | The same | `tessera check` passes within a minute. If a read has shown the row, a log must name it |
| 62, an upgrade | `83d66be6` founds the cluster. It is upgraded node by node, rolled back, upgraded again and finalized, among the faults | All other judgements. `finalize` must not succeed while an older node runs |

Its judge caught all 53 ways of falsifying a record, of which 24 are new. Not played were a restore from an archive, the Go client, TLS, new addresses, and a wrong row beside another fault. The long form, the power cuts and the short runs were not made.

### The runs

Each had a cluster of three replicas and one of five for 8 minutes, and then the rollback and the nearly full disk. The calls and faults are those of the first two.

| build | run | cores | seed | calls | faults | words of an operator | verdict |
|---|---|--:|---|--:|--:|--:|---|
| 70ab6d87 | the check | 4 | 752201557 | 948,212 | 108 | 8 | All 44 promises that it tests held. |
| 0f11c530 | the check for version 8, with the upgrade | 4 | 427158726 | 2,474,067 | 105 | 1 | **6, 12 and 40 broken**, by trials that ran out of time. 54 to 62 held. |
| 7e66778e | the check | 8 | 470057530 | 980,862 | 110 | 4 | **46 broken.** The other 43 held. |
| 7e66778e | the check for version 8, with the upgrade | 8 | 427158726 | 2,272,838 | 101 | 2 | All 53 held. It had 38 changes of a node's build, two wrong rows, and over 15,000 calls that joined another. |
| 7e66778e | the same without the upgrade, at two thirds of the load | 8 | 436831212 | 1,265,080 | 104 | 3 | **40 broken.** The other 52 held. It had seven wrong rows. |

The fourth run has the seed and the load of the second. It had twice the cores and a shipping build, so its pass does not show that anything was fixed. The fifth is an extra, and replaces nothing.
All got through under half as many faults as runs of earlier builds did in that time, and an operator saw only 3 to 15 moves end in each. `83d66be6` was not run in full on this machine to learn how much of that is the machine's doing.

### What was broken

| promises | what happened | cause |
|---|---|---|
| 46 | A minute after the load, five replicas still remembered one attempt of one range, and five of another. | Almost certainly the comparison in the background, whose pages are attempts. The check wants a moment at which no replica remembers any. One node held both ranges, had rows that were due, and had compared 72 pages. No attempt was stuck. But there is only one look at the counts, so a leak is not ruled out. |
| 6, 12, 40, at 0f11c530 | `tessera check` was still making progress after 60 s, three times. Of some 225,000 ids in each cluster that had no verdict, 108,163 and 22,055 were not closed within 120 s. | Thirteen nodes and their clients saturated four cores. Just after a pause of all nodes in one cluster and a power cut of all in the other, both fell from up to 900 answers a second to between 80 and 450, and stayed there until the load stopped. That is a [known issue](../../README.md#known-issues). |
| 40, at 7e66778e | For 89 s no `tessera check` passed in a whole cluster, and the last ended with 10: some replica was unchecked. None was blamed. | Not known, since the record kept only the start of the command's output. A quarter of all calls were being refused as overload, and the command gives a page up after six tries. In a calm cluster with five replicas and more load, 24 checks of 24 passed. |
| 10, 12 | After power cuts, progress needed an operator's word. | The known price of the anchor. These waits were not compared with the faults one by one. |

Rows were due after nine minutes on two nodes of the run that failed 46. A node takes keys that it has gained for due unless a peer tells it their date, and it asks only once. That costs only an early comparison.

The trial of 46 is out of date, but has no replacement yet. One that asks only that each replica be seen empty at some time was tried. It fails too if the comparison never rests, and nobody else has checked it.

### Controls and trials of the tools

| run | seed | result |
|---|---|---|
| A wrong row on 0f11c530 at cluster version 7, which does not promise 60 or 61 | 636021515 | **Both broken, as they must be.** A payment of 5,000,000 committed from a balance of 999,993, and the row stayed. |
| No faults on 7e66778e, with the default period of comparison and with 40 s | 4601 | 46 held. With 40 s the trial was over about half a minute after the start, so that control shows nothing. The other form of the trial held there too. |
| The same with `--compare-all 2s` | 4601 | **46 broken**, in both forms. So the comparison alone can fail that trial. |
| The first short run of the new requests, on 70ab6d87 | 817964869 | The judge crashed by its own mistake. Once that was mended, the same record held. |
| The first short upgrade, on 70ab6d87 | 1032840369 | 33 failed by the judge's mistake. The Python client rightly raises `Rejected` for `before_unix_ms` at version 7, unless the id was saved. With just that allowed, the same record held. It is the one that was falsified. |

### Whether starved nodes do worse than before

After the failure of 0f11c530, seven nodes with five replicas and their clients got two cores, and one and a half times the check's load, with seed 5510. Two builds ran side by side, and each run was ended after about a minute and not judged.
Only the first pair had a fault, a pause of all nodes. The figures are thousands of calls that were answered in the first 60 s.

| pair | 83d66be6 | 0f11c530 at version 7 | 0f11c530 | 70ab6d87 |
|---|--:|--:|--:|--:|
| 1 | 16.6 | | 9.6 | |
| 2 | 19.2 | | 12.4 | |
| 3 | | 15.3 | 12.9 | |
| 4 | | | 16.7 | 10.5 |
| 5 | 22.9 | 17.4 | | |

The older build refuses most calls too, but **0f11c530 answered about 40% fewer**, and in the first pair one of its keys took no commit for a minute. My first guess was the new rules for [deadlines and lag](../decisions/lag.md), but 70ab6d87 lacks the last of those and did worse.
Part of the gap comes with version 8. The rest may be the compiler's, since the newer builds were incremental and the older was not. Runs of one build differ by a quarter either way, and 7e66778e was not measured so.

## 6c80def

Someone who wrote none of the code made each run once, with a new seed, on eight cores of a busy machine. Only the two controls repeat a seed, to learn whether a crash was new. No tool had to be changed for the new formats, and no log had a panic.

### What was broken

Data was lost from a replica, or a wrong answer given, only where a block was changed and its checksum then made to hold. The young store that loses `CURRENT` or the end of its manifest no longer ends its node.

| promises | what happened | cause |
|---|---|---|
| 1, 3, 4, 27, 39, 40 | One bit of a type or a key was flipped on one replica, in a block whose checksum was then made to hold. A confirmed row read as absent to the end of the run, or as its older value until it was repaired. | [A known issue](../bugs/malformed-block.md). |
| 37, 40 | Such a bit in a block's count of restarts crashed its node 51 times. The block was not repaired, and `tessera check` did not end. | The same issue. |
| 37 | Such a bit in the length of a value crashed its node 18 times in 25 s, in RocksDB's `BlockIter::UpdateKey`, before a read reported the block and it was repaired. No answer was wrong. | The same issue, but no length had been seen to crash a node before. cd7b700 crashes there too. |
| 10 | A replica that kept restarting beside a dead one did not finish its copy while that lasted. | A known issue. |
| 10, 12 | After power cuts, progress needed an operator's word 8 times in the long run, and 11 times in the others. | The known price of the anchor. These waits were not compared with the faults one by one. |
| 15, by its letter | A node that had waited on an old copy of its folder set the right one aside, both times. Nothing was lost. | A known issue. |
| 52 | The short run gives `tessera node trust` no `--life`. | The run is out of date, as below. |

### The runs

| run | seed | calls | verdict |
|---|---|--:|---|
| the check, for 6 minutes, with its rollback and its nearly full disk | 875096025 | 769,377 | All 44 promises that it tests held. |
| the check's long form, cut to 14 minutes and without those two, with 282 faults | 675562656 | 1,485,087 | All 44 held. |
| the extended check | 987975370 | 224,526 | All 42 that it tested held, and all 43 faults were staged. |
| 26 power cuts on ext4 with a volatile cache | 34227114 | 32,793 | Held. |
| the short runs | 801828159 | | **52 failed.** The other eight held. |
| the short runs, changed to name a life | 300277552 | | All nine held. |
| the faults that were added for cd7b700, also under TLS and with five replicas | 834359569 | 130,796 | **37 broken**, by the flipped length. The rest held. 28 of 31 faults were staged. |
| the first of those faults again, as a control, on cd7b700 and on this build | 834359569 | 9,200 | **37 broken** on both, by 13 crashes and by 3. |
| the faults of known issues | 789564485 | 22,667 | **1, 3, 4, 27, 37, 39 and 40 broken.** |
| 70 harms to single files of a store, 16 of them cuts of a manifest beside an offered copy | | | Held. |

Lengths that were flipped by hand in small stores, to find the smallest case of that crash, crashed neither build.
Not played were forged letters, forks of the map, reads that fail, slow links, lasting overload, and a machine that is really set back with its memory. No fault was added for the fixes since cd7b700.

### The reproductions

All eight stories of open bugs showed their bug. The 115 stories of fixed bugs were played six at a time on twenty busy cores, and 112 ended rightly.

| story | what happened |
|---|---|
| `wide-scans-that-are-within-the-limits-stop-payments.py` | **It failed**, with a pause of 14 s. That is what [is left of its bug](../bugs/wide-attempts-stop-payments.md) when the CPU is short. To learn whether it had grown worse, this build and cd7b700 then took turns on eight quieter cores. They paused for 1.2, 1.5, 1.0 and 1.7 s, and for 1.8, 1.2, 1.1 and 2.0 s. |
| `a-resumed-range-leaves-other-ranges-stuck-for-ever.py`, both stories | **No verdict**, here or in one more run of each. It caught no transfer between its commit and its parts, so this build has not been shown to pass it on real processes. |

## cd7b700

This has the product code of 138c112. Someone who wrote none of it ran the long form, and added 16 faults for the latest fixes. No run was repeated to get a pass, and no log had a panic.

### What was broken

| promises | what happened | cause |
|---|---|---|
| 1, 3, 4, 27, 39, 40 | One bit was flipped on one replica, in a block whose checksum was then made to hold. A confirmed row read as absent, or as its older value. | [A known issue](../bugs/malformed-block.md). |
| 37 | A node ended with 74 though no read or write had failed, after a young store had lost `CURRENT` or the end of its first manifest. | New, and [since fixed](../bugs/manifest-without-families.md). |
| 10 | A replica that kept restarting beside a dead one never finished its copy. | A known issue. |
| 10, 12 | After power cuts, progress needed an operator's word 24 times in the long run, and 20 times in the others. | The known price of the anchor. |
| 15, by its letter | A node that had waited on an old copy of its folder set the right one aside, both times. Nothing was lost. | A known issue. |
| 52 | The short run gives `tessera node trust` no `--life`. | The run is out of date, as below. |

### The runs

| run | seed | calls | verdict |
|---|---|--:|---|
| the check's long form, with 589 faults | 62327062 | 3,099,927 | All 44 promises that it tests held. |
| the check, for 6 minutes | 436017789 | 775,898 | All 43 that it came to test held. |
| the extended check | 983332522 | 216,104 | All 42 that it tested held. |
| 27 power cuts on ext4 with a volatile cache | 802244090 | 40,650 | Held. |
| the short runs | 842249303 | | **52 failed.** The other eight held. |
| the short runs, changed to name a life | 680116007 | | All nine held. |
| the new faults, also under TLS and with five replicas | 108711040, 421340364, 450844157, 155983364 | 582,227 | Held. 98 of 108 faults were staged. |
| the faults of known issues | 783032158, 75101031 | 25,126 | **1, 3, 4, 27, 37, 39 and 40 broken.** |
| 54 harms to single files of a store, and 18 cuts of a manifest beside an offered copy | | | **37 broken**, by one of the first and three of the second. |
| seven of the new faults on 53d2c8e, as a control | 356337141, 660512231 | 93,423 | Five showed their old bugs. The disowned node and the hidden manifest held there too, so they prove nothing. |

Not played were forged letters, forks of the map, reads that fail, slow links, lasting overload, and a machine that is really set back with its memory.

## 138c112

This is the build whose last change was "Take a coordinator for late only after two slow round trips, since one may be the replica's own pause".
Each run was made once, by someone who wrote none of the code, and none is left out. They had eight cores of a machine that was busy with other work. The extended check shared those with the short runs and the power cuts, and the first minute of the check shared them with the changed short runs.

### What was broken

No run lost data or gave a wrong answer, and no log had a panic. Promises 32, 35 and 49, which the runs of f3e2be9 broke, held in the unchanged runs. **One short run failed.**

| promises | what happened | cause |
|---|---|---|
| 52 | `tessera node trust n2` ended with 4, and left no line in the audit log. | The run is out of date. Without `--life` the command itself refuses, and asks no node for a change. |
| 10, 12 | After power cuts, progress needed an operator's word 10 times, 6 in the check and 4 in the extended one. | The known price of the anchor. These waits were not compared with the faults one by one. |
| 15, by its letter | A node that had waited on an old copy of its folder set the right one aside, both times. Nothing was lost. | A known issue. |

### The runs

| run | seed | size | words of an operator | verdict |
|---|---|---|--:|---|
| the check, with all faults for 6 minutes | 402402119 | 758,080 calls, 237 faults | 6 | All 44 promises that it tests held. |
| its rollback, and its nearly full disk | | 15,718 calls | | Held. |
| the extended check, in two clusters of three replicas and one of five | 652376813 | 215,912 calls, 43 added faults | 4 | All 41 promises that it tested held, and all faults were staged. The appends made a node grow by 202 MiB. |
| power cuts on ext4 with a volatile cache | 667877220 | 20 cuts | | Held. |
| the short runs | 295505811 | | | **52 failed**, only where it gave a word of trust without a life. The other eight held. |
| the short runs, changed to name a life | 886040678 | | | All nine held. |

The changed short runs differ in two lines: those of 32 and 49 send `trust_life` for `trust_disk`, and that of 52 gives `--life`. They make as many checks, and expect the same of each. They were started before the result of the unchanged ones was known.
The disks that nodes set aside, and their repairs, were not compared with the faults. The long form, the controls and the falsified records were not run for this build.

## f3e2be9

This is the build whose last change was "Number the new facts after the old ones, so that those keep their encodings". It has folder format 6 and a checksum in each row, and `tessera node trust NAME` demands `--life`.
Each run was made once, by someone who wrote none of the code, and none is left out. They had eight cores of a machine that was busy with other work. The extended check shared those with the short runs and the power cuts.

### What was broken

No run lost data or gave a wrong answer. No log had a panic, and no range halted. **The check failed, and so did three short runs.**

| promises | what happened | cause |
|---|---|---|
| 35 | 37 calls of the Python client outlasted their timeouts by over half a minute. | The whole machine stood still for 13 s and then for 45 s, because a test that was no part of the check took 123 GiB of memory. The records of both clusters have no start or end of any call in the same two gaps, to within 10 ms. All 37 calls ended within about a second of the kernel's killing that test. The same stop made one trial take 48 s. The run was not repeated, so this build has no clean run of the check. |
| 32, 49 | `Admin/Overrule` with `trust_disk` got INVALID_ARGUMENT. The runs wanted NOT_FOUND for a call that named another cluster, and PERMISSION_DENIED for three callers who were no admins. Nothing was changed. | That ruling is now always refused, since it names no life. The refusal comes before the role and the cluster's name are looked at, and before the audit log is written. So 32 is broken by its letter, for this one ruling. No role did more than it may. |
| 52 | `tessera node trust n2` ended with 4, and left no line in the audit log. | The run is out of date. Without `--life` the command itself refuses, and asks no node for a change. |
| 10, 12 | After power cuts, ranges waited for `tessera node trust --rebooted` 11 times, beside the waits that were staged on purpose. In the round of each, some disk was old (eight times), or disowned or damaged in its journal (twice), or its node was dead (once). | The known price of the anchor. The check gives the word after some 15 s, so it does not show which waits would have ended by themselves. |
| 15, by its letter | A node that had waited on an old copy of its folder set the right one aside, both times. Nothing was lost. | A known issue. |

Each of the 28 disks that the nodes of the checks set aside, and each of their 22 repairs, was compared with the faults. Apart from the two disks above, each had been set back, damaged or disowned, or its node had meanwhile run on an empty folder.
One node repaired the same bad bit twice in one start. The bit lay in a staged copy, which the replay of the journal seems to have installed again. Nodes warned of a copied folder about as often as in the runs of 53d2c8e.

### The runs

| run | seed | size | words of an operator | verdict |
|---|---|---|--:|---|
| the check, with all faults for 6 minutes | 951299155 | 659,827 calls, 184 faults | 7 | **35 broken**, while the machine stood still. The other 43 that it tests held. The stop took a minute of the six. |
| its rollback, and its nearly full disk | | 15,680 calls | 0 | Held. |
| the extended check, in two clusters of three replicas and one of five | 794402024 | 228,698 calls, 43 added faults | 4 | All 41 promises that it tested held, 35 included, and all faults were staged. The appends made a node grow by 207 MiB. |
| power cuts on ext4 with a volatile cache | 603196173 | 23 cuts | | Held. |
| the short runs | 24361382 | | | **32, 49 and 52 failed**, each only where it gave a word of trust without a life. The other six held. |
| those of 32 and 49, changed to send `trust_life` | 801265888 | | | Held. |
| that of 52, changed to give `--life` | 90294518 | | | Held. |

The added faults are those of "53d2c8e, checked again", and what was not played there was not played here. Three late words with their labels changed nothing, and `tessera node trust NAME` without `--life` was refused each time.
The bad bits are flipped on the disk, where the checksum of a block finds them first, so no run shows that a row's own checksum finds anything. The long form, the controls and the falsified records were not run for this build.

## 53d2c8e, checked again

This is the build whose last change was "Say why a kill undoes a repair that was just reported". Each run below was made once, by someone who wrote none of the code, and none is left out.
They had eight cores of a machine that was busy with other work, and all but the last five rows shared those with the long check. The earlier extended check had been lost, so its faults and the short runs were written anew.

### What was broken

Apart from the two controls, which are meant to fail, no run lost data or gave a wrong answer. No log had a panic. The checks passed only because they allow for these known issues.

| promises | what happened | cause |
|---|---|---|
| 10, 12 | After power cuts, ranges waited for `tessera node trust --rebooted` 36 times, beside the waits that were staged on purpose. The stories of the long check's 19 were read. In the round of each, some disk was old (ten times), or emptied, disowned or damaged in its journal (five times), or its node was dead (four times). | The known price of the anchor. The check gives the word after some 15 s, so it does not show which waits would have ended by themselves. |
| 15, by its letter | A node that had waited on an old copy of its folder set the right one aside, all five times. Nothing was lost. | A known issue. |
| 6, 12, 14, 17, 22, 39, 45, 46, in a control | `tessera node trust --rebooted` was given without its labels, after the node had been set back and had rebooted again. An id that had a verdict was then reported as not seen, and a range halted. With the labels, the same late word changed nothing all ten times. | [A known issue](../bugs/word-for-one-folder-trusts-another.md), here seen on real processes. |

### The runs

| run | seed | size | words of an operator | verdict |
|---|---|---|--:|---|
| the check's long form in full: 30 minutes, with pauses of 90 s | 882943218 | 2,965,380 calls, 582 faults | 19 | All 44 promises that it tests held. One node slept through 1,051 epochs. |
| its rollback in place beside paused witnesses, and its nearly full disk | | 14,243 calls | 0 | Held. |
| the extended check: every added fault, at three replicas | 843197098 | 120,430 calls, 23 added faults | 2 | Held, and all were staged. The appends made a node grow by 197 MiB. |
| the same at five replicas, beside a cluster of three with mostly dead disks and stragglers | 202709452 | 234,723 calls, 42 added faults | 3 | Held. One repair beside a straggler was not staged, since the second replica did not come upon its bad bit in time. The appends made a node grow by 228 MiB. |
| words, folders and damage, some of them two or three times | 1023729566 | 227,637 calls, 32 added faults | 1 | Held, and all were staged. |
| bad bits, kills after repairs, and empty folders with dead disks | 494566976 | 164,429 calls, 22 added faults | 0 | Held. One repair beside a straggler was not staged, in the same way. |
| four added faults, for a record to falsify | 1006074945 | 32,636 calls | 0 | Held. The judge caught all 29 ways of falsifying it. |
| two controls: a late word without its labels, and a damaged end of the journal after a reboot with `--strict-restarts false` | 400576349 | 182,956 calls | 1 | **Both failed in their first round, as they must.** A range halted in each, so the final reads failed and the answers were not replayed. |
| power cuts on ext4 with a volatile cache | 599875828 | 34 cuts | | Held. |
| the short runs | 72078391 | | | Eight held. **52 failed by the run's own mistake:** it looked for the word `settings`, and the audit log, which had the lines, calls that action `Configure(SettingsChange …)`. |
| the four reproductions in `testing/reproductions/health`, each in its default story | | | | All ended rightly. |
| the check, with all faults for 6 minutes | 975839583 | 819,684 calls, 228 faults | 6 | All 44 held. |
| its rollback, and its nearly full disk | | 14,919 calls | 0 | Held. |
| the extended check, in two clusters of three replicas and one of five | 729824901 | 224,327 calls, 43 added faults | 5 | Held, and all were staged. The appends made a node grow by 194 MiB. |
| power cuts on ext4 with a volatile cache | 941166296 | 19 cuts | | Held. |
| the short runs, with that of 52 corrected | 541730616 | | | All nine held. |

### The added faults

Each round has one added fault, often beside changes of the map, and then a fault that passes. The load is 150 to 300 pieces of work a second, against the check's 400.
Each node has its own anchors, a power cut takes all of them, and the operator's word is given exactly as `tessera status` spells it, with its `--life`.

- *Damage:* a bad bit on every replica, each in another row; a kill or a power cut during or just after a repair; a second replica that then loses the same row, with and without a third that is cut off;
  kills, pauses, cut links, power cuts or a bad bit during a refill; and a journal whose end is zeroed, cut short, flipped or deleted beside paused witnesses, with and without a reboot.
- *Folders:* an old copy and then the right folder; copies beside their nodes, which are sent requests too; another node's store, rows, journal or one segment of it;
  and an empty folder, a dead disk at once or seconds later, and then the runbook's steps for a node with two disks. Those steps made the cluster whole all 27 times, with at most three changes of folders.
- *Words:* after a reboot and for a folder that was moved, each given twice; for a start that has since been replaced by an old disk; and repeated for a node that lost power during its refill.
- *Requests:* 120 transactions that each append to four values of 900 kB, beside reads; and writes with 100 to 400 scans.

The kill after a repair beside a straggler was staged 15 times and always held, so it is too weak to show the known issue that one simulated run had. No build without the fixes was run, so only the late word and the damaged end of the journal are known to be able to fail a run.
These were not played: a word with `--set-aside`, which no alarm asked for at a moment when the check would give it; a cluster of three nodes with an empty folder and a dead disk; unreadable sectors; wrong rows with a valid checksum; overload; and xfs.
No Prometheus ran, so of the alerts only some series were checked. The short run of 50 does not forge a peer's frames, and that of 51 sends garbage and a few hundred large reads, but no lasting flood.

## 1036f7d

This is the build whose last change was "Record the second reading of the rule for the journal's first batch". It is the first to be checked since [the heir's word was withdrawn](../bugs/one-address-two-machines.md).
Each run was made once, one after the other, by someone who wrote none of the code. They had eight cores of a machine that was busy with other work. A first start of the extended check ended before it ran anything, since its output folder existed.

### What was broken

No run lost data or gave a wrong answer, and no node's log had a panic. Both runs passed, but only because the checks allow for these known issues.

| promises | what happened | cause |
|---|---|---|
| 10, 12 | After power cuts, ranges waited for `tessera node trust --rebooted` 10 times. In the round of each of the check's eight, some disk was old (five times), emptied or disowned (twice), or its node was dead (once). Both of the extended check's followed a power cut just after a disk was emptied. | The known price of the anchor, which now includes every reboot during a refill. The check gives the word after some 15 s, so it does not show which waits would have ended by themselves. |
| 15, by its letter | A node that had waited on an old copy of its folder set the right one aside, three times. Nothing was lost. | A known issue. |

### The runs

| run | seed | size | words of an operator | verdict |
|---|---|---|--:|---|
| the check, with all faults for 8 minutes, and its rollback and nearly full disk | 61517159 | 954,462 calls, 205 faults | 8 | All 44 promises that it tests held. |
| the extended check: damage, requests, folders, disks that return, and the ordinary faults | 1023811597 | 945,698 calls, 261 faults | 2 | Held, and no added fault was reported as not staged. The appends made a node grow by 217 MiB. Under the ordinary faults only 3 moves at three replicas, and none at five, ended within the 3 s that an operator waits. |
| its rollback, its nearly full disk, and an empty folder with a dead disk | | 4,108 calls | 0 | Held. |
| its power cuts, on ext4 with a volatile cache | | 14 cuts | | Held. |
| its short runs | | | | All nine held. |

The operator's word was given without `--life`, so its labelled form was not played. Nor were the long form, a repeated `tessera node trust`, or a disk that dies some seconds after another node started on an empty folder.

### The reproductions

One of the authors played the stories of fixed bugs on this build, eight at a time on a busy machine. All 49 of `old-disks` and `lost-rows` ended rightly, and so did 47 of `crashes`, `no-room`, `moves`, `health`, `answers` and `intruders`.
Of `stalls` only `one-node-that-hears-late…` was played. It gave no verdict, since the cluster did not carry its load before the fault. `make demo` passed in a fresh clone.

## c0132a6

The extended check ran once, with seed 289735841, on eight cores that builds and other tests used too, and on a disk that was nearly full. It was run by one of the authors. No data was lost and no answer was wrong.

**Promise 10 was broken once.** With five replicas and two nodes cut off, a scan was not answered for 64 s. That cluster was far short of CPU: it committed 11,430 of 326,000 calls, and most of its moves waited for the map.
This fits the known issue that [a wide read starves under overload](../bugs/wide-reads-starve-under-overload.md), but that was not proved. Thirteen of the added faults were not staged before their runs ended.
The other promises held, as did all nine short runs and 14 power cuts. An operator's word was needed four times.

## dc6d3aa

This is the build whose last change was "Record the hour of the harness, and the rerun of the two folders". Each run below was made once, and none was left out.
All but the first ran one after the other on eight cores, on a machine that was busy with other work.

### What was broken

No run lost data or gave a wrong answer, and no log of the long check or the extended check had a panic. Every run passed, but only because the checks allow for these known issues.

| promises | what happened | cause |
|---|---|---|
| 10, 12 | After power cuts, ranges waited for `tessera node trust --rebooted` 22 times. The stories of the 17 in the long check and the extended check were read. Each time some node was dead, or had come back on an old or empty disk, in the same round: 7 times it was dead, 8 times its disk was old, and twice it was being refilled. | The known price of the anchor. The check gives the word after some 15 s, so it does not show which waits would have ended by themselves. |
| 15, by its letter | A node that had waited on an old copy of its folder set the right one aside, three times. Nothing was lost. | A known issue. |

### The runs

| run | seed | size | words of an operator | verdict |
|---|---|---|--:|---|
| the check, with all faults for 5 minutes, and its rollback and nearly full disk | 105723225 | 652,753 calls, 188 faults | 5 | All 44 promises that it tests held. |
| the check's long form in full: 30 minutes, with pauses of 90 s | 882615937 | 2,970,318 calls, 505 faults | 13 | All 44 held. One node slept through 746 epochs. |
| its rollback in place beside paused witnesses, and its nearly full disk | | 15,627 calls | 0 | Held. |
| the extended check: damage, requests, folders, disks that return, and the ordinary faults | 591778522 | 813,555 calls, 277 faults | 4 | Held, and every added fault was staged. The appends made a node grow by 247 MiB. Under the ordinary faults only 9 moves at three replicas, and 2 at five, ended within the 3 s that an operator waits. |
| its rollback, its nearly full disk, and an empty folder with a dead disk | | 3,913 calls | 0 | Held. |
| its power cuts, on ext4 with a volatile cache | | 26 cuts | | Held. |
| its short runs | | | | All nine held. |
| power cuts on ext4 with a volatile cache | 440859599 | 21 cuts | | Held. |
| power cuts on xfs with a volatile cache | 294779110 | 10 cuts | | Held. |

The extended check's full run leaves out two of its faults: a repeated `tessera node trust`, and a disk that dies some seconds after another node started on an empty folder. Neither was played against this build.

### The reproductions

Every story of a fixed bug in `testing/reproductions` was played on five cores: those of `stalls` and `tests` alone, and the others four at a time. The scripts ask for eight cores each, and no eight quiet ones were to be had.
At the first try 103 of 106 ended rightly. None lost data or gave a wrong answer.

| `old-disks` | `lost-rows` | `crashes` | `no-room` | `moves` | `health` | `stalls` | `answers` | `intruders` | `tests` |
|---|---|---|---|---|---|---|---|---|---|
| 25 of 25 | 22 of 22 | **10 of 11** | 10 of 10 | 9 of 9 | 5 of 5 | **12 of 13** | 5 of 5 | 5 of 5 | **0 of 1** |

The three that failed all overload a cluster that is short of CPU. A shortage sets each off, but in the first two the controls held under the same shortage, so those fixes depend on the machine's speed.

| story | first run | every further run |
|---|---|---|
| `wide-scans-that-are-within-the-limits…`, which allows 5 s without a payment | 20.1 s | Alone it was 3.6, 3.9 and 3.8 s, and 3.0 s on three cores. Beside five busy loops it was 8.2 and 9.8 s, beside ten 30.8 and 25.8 s, and on eight busy cores 30.9 and 19.1 s. Beside ten loops, 20 ranges gave 0.3 s, no scans 0.1 s, and one scan at a time for each node 11.9 s. |
| `a-burst-on-hot-accounts-never-ends`, with its six nodes on two cores | It answered 48.9% where half is demanded, and had seconds without any answer for 30 s after the burst. | Three passed, with collapses of about 9, 0 and 15 s. The control had none. On eight busy cores one failed with 6.5%, and two passed, but those had measured a very low capacity. |
| `the-harness-fails-on-a-slow-machine`, on half a core | No read of all ranges was answered in 90 s. | Four failed in the same way, and one passed after 64 s. In a run that was cut short, reads of one key were answered within 2.4 s. It had passed five times of five [when it was fixed](changed-tests.md), but [that build now fails too](../bugs/wide-reads-starve-under-overload.md). |

All 71 scripts were also played in the form in which they were first written, each in its default story, and 65 ended rightly at the first try. One of those, `a-source-whose-reads-hang…`, no longer stages its fault in that form.
Two of the other six show open bugs: `a-folder-left-on-its-old-machine…` and `a-hot-account-in-doubt…`. Three [no longer work unchanged](changed-tests.md): `the-right-disk-is-set-aside…`, `a-restart-asks…` and `a-second-start…`.
`a-resumed-range-leaves…` twice caught no transfer at the moment that it needs, and so gave no verdict. It ended rightly in the seven runs after that, of which five printed more.

## 60d58e0

This build has R19, the account for large requests, and the fixes for a full disk during a set-aside. The extended check ran once in full, with seed 753327278, on the commit just before it, which differs only in the simulator.
**No promise was broken**, apart from two known issues: after power cuts, progress needed an operator's word six times, and three sound disks were set aside after an old copy had waited.
It had 832,777 calls in nine clusters, and 25 power cuts on ext4. All nine short runs held.
A run of its own, with seed 628918001, played three times the empty folder and the dead disk that had stopped ranges at `c293bae`. Each time one more change of folders made the cluster whole, and no promise was broken.

## 13ebcb7

This build, whose last change was "Take lost rows back at a start, once their sectors can be read again", also takes a disk back only by a ruling that names it. It had one short run, of the faults that those two fixes touch.

| seed | faults | size | verdict |
|---|---|---|---|
| 416948835 | two rounds of a repeated `tessera node trust`; a disowned disk and a right disk that are taken back with `--set-aside`; unreadable sectors on every replica and beside a straggler; an outage of all reads | 34,022 calls, 7 rounds | All 41 promises that it tests held, and every fault was staged. The old disk stayed aside both times, whereas c293bae took it back both times. |

## c293bae

This is the build whose last change was "Show that a member that is lost while it runs gets the notice of the only other witness". It is the first to be checked with
[R18](../bugs/wrong-folder-and-one-dead-disk.md), by which a disk that was given up can come back. Up to four clusters shared the five cores, on a machine that was busy with other work.

### What was broken

No run lost data or gave a wrong answer, and no log had a panic. But the three clusters that met the first two faults below ended with ranges that did not answer, so their final reads failed and their answers were not replayed.

| promises | what happened | cause |
|---|---|---|
| 6, 12, 14, 17, 18, 45, 46 | A node that was being refilled lost power beside an absent replica, and was given `tessera node trust NAME` twice. It took its old disk back, and a range halted when the absent replica returned. One word did no harm, three times out of three. | [A known issue](../bugs/repeated-trust-takes-back-an-old-disk.md), here seen on real processes for the first time. It has since been fixed. |
| 10, 12, 17, 46 | A node ran on an empty folder for some seconds, and then another node's disk died. The runbook's steps for a node with two disks made the cluster whole twice. The third time one range was in the last step of passing to the empty folder, and never answered again. Five other ranges' moves then did not end either, and two of those ranges took no commit, probably because of attempts that they shared with it. | [A known issue](../bugs/wrong-folder-and-one-dead-disk.md). Each range is exposed for a moment only, but a refill passes many ranges one after another. |
| 10, 12 | After power cuts, ranges waited for `tessera node trust --rebooted`. The table below says how often. | The known price of the anchor. |
| 15, by its letter | A node that had waited on an old copy of its folder set the right one aside, three times. Nothing was lost. | A known issue. |

The story that broke every earlier build, an empty folder and then at once a dead disk, now holds. The node took its place again on its own folder. The check gave `tessera node trust` as before, and the node exchanged no disk for it.

### The runs

| run | seed | size | words of an operator | verdict |
|---|---|---|--:|---|
| the check, with all faults for 8 minutes | 936801359 | 985,043 calls, 154 faults | 7 | All 44 promises that it tests held. At three replicas only 8 moves ended within the 3 s that an operator waits. |
| its rollback in place beside paused witnesses, and its nearly full disk | | 17,747 calls | 0 | Held. |
| the check's long form, with pauses of 90 s, but for 14 minutes in place of 30, and without those two clusters | 322510253 | 1,492,698 calls, 251 faults | 5 | All 44 held. One node slept through 601 epochs. |
| the extended check: damage, requests, folders and the ordinary faults | 331959781 | 767,971 calls, 236 faults | 4 | Held, and every added fault was staged. The appends made a node grow by 736 MiB. |
| its rollback, its nearly full disk, and an empty folder with a dead disk | | 4,016 calls | 0 | Held. |
| its power cuts, on ext4 with a volatile cache | | 20 cuts | | Held. |
| its short runs | | | | Eight held. That of 44 could not finish, by its own mistake: it expected one file `FORMAT`, and there is now a copy. |
| the short run of 44, which now changes the first file, and then both | 347215152 | 18 checks | | Held. |
| power cuts on xfs with a volatile cache | 175039364 | 14 cuts | | Held. |
| power cuts on ext4 | 250912506 | 33 cuts | | Held. |
| the new faults but the last, at three replicas | 514446232 | 138,352 calls, 9 rounds | 1 | **6, 12, 14, 17, 18, 45 and 46 broken** by the repeated word. 10 and 39 failed by the check's own mistake: the cluster had grown to five replicas, and the straggler's story killed three. Such runs now keep their number of replicas. |
| a straggler, two folders by turns, and three times a late dead disk | 628918001 | 80,342 calls, 6 rounds | 0 | **10, 12, 17 and 46 broken** in the last round. |
| the new faults without those two known issues, at three and at five replicas | 69701471 | 158,228 calls, 24 rounds | 1 | All 42 promises that it tests held, and every fault was staged. |
| a repeated word in one cluster, and unreadable sectors and two folders in another | 501459096 | 109,720 calls, 7 rounds | 0 | **6, 12, 14, 17, 45 and 46 broken** by the repeated word, so five more rounds were not played. The other cluster held. The run was meant for 13ebcb7, but that build had timed out, and the binary was byte for byte that of c293bae. |

### The new faults

- Each replica of some cold rows has a sector that cannot be read, each in another row.
- Every read of every disk fails for 1 to 9 seconds.
- A minority misses writes, as many other replicas die, and the last has a bad bit or an unreadable sector. The map stands still meanwhile, since a straggler that misses a change of it is a known issue.
- A node runs on an empty folder and on its own by turns, while a fellow replica is sometimes cut off.
- A sound disk is given up, by a start on an empty folder or by `tessera node disown`. A minority is killed during the refill, and the disk must come back.
- A node whose old disk was set aside loses power during its refill, beside an absent replica, and is trusted once or twice.
- A disk dies some seconds after another node was started on an empty folder, and the operator follows the runbook.

No build without the fixes was run against these, so only the last two are known to be able to fail a build. Wrong rows with a valid checksum, and disks that fill by catching up, are still not played.

## The builds before R18

Each build had one run of the extended check with the ordinary faults, the power cuts and the short runs, as seed 119380464 has below.

| the build's last change | seed | size | verdict |
|---|---|---|---|
| "Fit two mutants to the patches from stragglers", after the fixes for a nearly full disk and for the page of a range without replicas | 252077157 | 957,165 calls, 21 power cuts | **6, 10, 12 and 46 broken** by an empty folder and a dead disk. All else held, the nearly full disk and 47 included. Three words of an operator were needed, and three sound disks were set aside. The appends made a node grow by 959 MiB, close to the limit of 1 GiB. |
| "Make two scripts depend on the rules that they guard", after the fixes that make room and that carry a replica | 524875474 | 878,041 calls, 22 power cuts | **6, 10, 12 and 46 broken** in the same way, and all else held. Two words were needed, and three sound disks were set aside. One of 32 added faults was not staged: a drain that the check had given up took effect late, so the emptied node was not refilled. The check now calls such a drain off. Under the ordinary faults one trial took 30 s, and only 8 moves ended within the 3 s that an operator waits, against 48 in the run before; the next run shared its cores. |
| the same, with two faults during refills alone, at five replicas | 1054501766 | 25,688 calls | Held, and both were staged. |

## The build with most of the fixes

This is the build whose last change was "Do not refuse a store that was killed while it began anew". It has wire version 6, folder format 5, the anchor,
patches between damaged replicas, and the authors' note in the store. The earlier extended check had been lost, so its faults and the short runs were written anew.

### What was broken

No run lost data or gave a wrong answer, and no log had a panic.

| promises | what happened | cause |
|---|---|---|
| 6, 10, 12, 46 | A node ran once on an empty folder, and then another node's disk died. Ranges stopped for good, and `tessera node trust` did not help. | [A known issue](../bugs/wrong-folder-and-one-dead-disk.md). |
| 10 | While one disk had 150 MiB left, 25 keys or ranges took no commit for a minute. | A known issue. |
| 47 | With the autopilot paused, a range that had lost its last replica stopped paging. | A known issue. |
| 10, 12 | After power cuts, ranges waited for `tessera node trust --rebooted` seven times. | The known price of the anchor. |
| 15, by its letter | A node waited on an old copy of its folder, and was then started on the right one. It set that sound disk aside all seven times. It was refilled, or took the disk back at an operator's word, so nothing was lost. | [The fix](../bugs/right-disk-set-aside.md) makes the step reversible, and does not avoid it. The README's known issues did not list this. The extended check counts it, and fails only if the disk cannot come back. |

Another node's rows, copies beside their nodes, a bad bit on every replica, an unwritable audit log, another node's folder and `Admin/Found` no longer broke a promise.

### The check

| seed | faults | size | verdict |
|---|---|---|---|
| 227479815 | none | | It could not start, since `nft` was not installed. |
| 227479815 | all, for 8 minutes, at three and at five replicas | 946,972 calls, 275 faults | All 44 promises that it tests held. Four words of an operator were needed. |
| 227479815 | a rollback in place, with its witnesses paused | 19,096 calls | Held. |
| 227479815 | a nearly full disk | 74,542 calls | **10 broken.** |

### The extended check

Each round has one added fault, beside two faults that pass and changes of the map. The check says of each added fault whether it was staged, and in these runs all were.

- *Folders:* another node's rows, store or journal; a node's own old store; copies beside their nodes, which are sent requests too; an old copy and then the right folder; and a damaged end of the journal
  or a rollback in place beside paused witnesses, with and without a reboot.
- *Damage:* a bad bit on every replica, in cold rows or in rows that are being written; kills, pauses, power cuts or a bad bit during a refill; and logs that cannot be written.
- *Requests:* 120 transactions that each append to four values of 1 MB, beside as many reads; and writes beside up to 999 scans of everything.

| seed | faults | size | verdict |
|---|---|---|---|
| 80589517 | 16 rounds of all three kinds | 233,149 calls | Failed 15 by the check's own mistake: it sent `node trust` only to the node that had no map, and now names all nodes. All else held. |
| 119380464 | 28 rounds of all three kinds, 9 of them at five replicas | 266,748 calls, 135 faults | All 45 promises that it tests held. |
| | the ordinary faults, for 4 minutes | 537,375 calls, 130 faults | Held. Three words of an operator were needed. |
| | a rollback in place, with its witnesses paused | 1,450 calls | Held. |
| | a nearly full disk | 27,239 calls | **10 broken.** |
| | an empty folder, a dead disk, then the right folder | 94,186 calls | **6, 10, 12 and 46 broken.** The final read failed, so the answers were not replayed. |
| 797719356 | 18 rounds, 9 of them with bad bits in busy rows, of which nodes noticed 122 | 370,996 calls, 105 faults | Held. |
| 487991058 | 6 rounds of copies beside their nodes, in the stricter form that is described below | 67,454 calls | Held. |

The appends made a node grow by 435 and 486 MiB. The appends and scans are smaller than those of the two known issues, which were not tried here.
Neither were unreadable sectors, wrong rows with a valid checksum, or disks that fill by catching up.

### Whether the added faults can fail a build

One build had four fixes taken out: the comparison of a store's authors, and those of the mutants `R14-address`, `R11-no-patch` and `R14-anchor-short`.

| fault | seed | verdict |
|---|---|---|
| none | 332608251 | It could not start, since a fault was misnamed. |
| another node's rows alone | 332608251 | **1 to 6, 9, 14, 40 and ten others broken.** |
| a bad bit on every replica | 332608251 | **12, 15, 17, 39 and 46 broken.** |
| the end of a journal is damaged | 332608251 | **6, 12, 17, 45 and 46 broken.** |
| copies beside their nodes | 332608251 | Held, so the fault was too weak. Probably the nodes had written on before their copies spoke, and peers knew those for old. The nodes now stand still until then. The runs above that precede 487991058 had the weak form. |
| | 485561520 | **6, 10, 12, 15, 17 and 46 broken.** |

### The power cuts

| seed | file system | cuts | verdict |
|---|---|--:|---|
| 471398911 | ext4, with a volatile cache | 26 | Held. |
| 730703632 | xfs | 30 | Held. |
| 119380464 | ext4, with a volatile cache | 20 | Held. |

### The short runs

| seed | promises | verdict |
|---|---|---|
| 559486900 | 32, 44, 48, 49, 50, 52 and 53 | Held. |
| 528372746 | 47 and 51 | **47 broken**, with the autopilot paused; 51 held. |
| 119380464 | all nine | **47 broken** in the same way; the others held. |

The run of 47 includes the four reproductions in `testing/reproductions/health`. No Prometheus ran, so of the alerts only their series were checked. That of 50 does not forge a peer's frames.

## 40a5ed0 with the first fixes and the anchor

### What was broken

| promises | what happened | cause |
|---|---|---|
| 1 to 7, 9, 14, and others | A node was given another node's `current/store/rows-v2`, and served it. Committed writes were missing from the final read, reads were stale, and an id that had committed was reported as cancelled. | The id that pairs a store with its journal lay beside the rows, and not in them. A whole foreign store was refused. |
| 10, 15, 16 | Copies of two data folders ran beside their nodes for some seconds. The real nodes set their disks aside, and a range stopped. | Peers took a copy's boot for the node's newest. Known before. |
| 6, 12 | A node ran on an empty folder for a quarter of a second, and then another node's disk died. The first set its own folder aside, and ranges stopped. | A member's place is given up before its successor holds anything. Known before. |
| 12, 15, 39 | Each of a range's three replicas had one flipped bit, each in another row. The range stopped. | A replica that has lost any row gives no copies. Known before. |
| 15 | A node waited on an old copy of its folder, and was then started on the right one, which it set aside. | Peers hold the boot of the life that only waited against the right disk. Known before. |
| 10 | While one disk had 150 MiB left, 25 keys or ranges took no commit for a minute. | One nearly full replica refuses for its whole range. Known before. |
| 47 | A node that was behind, or whose disk had stalled, said that it was ready. A range that had lost its last replica stopped paging. `status` showed a sound cluster while no node reached another. | Known before. |
| 52 | A node whose log could not be written split a range on request, and no log had a line of it. | A failed write to the log is now ignored, for the audit log too. At `40a5ed0` such a node ended. |
| 44 | Another node's folder was refused with code 65, but files of its journal and store had changed. | The folder is opened and replayed before the name is compared. `40a5ed0` does the same. |
| 32 | `Admin/Found` answered a call that named another cluster with INVALID_ARGUMENT, and not with NOT_FOUND. Nothing changed. | That call does not look at the cluster's name. |

### The check

| seed | faults | size | verdict |
|---|---|---|---|
| 858025012 | all, for 8 minutes, at three and at five replicas | 1,006,970 calls, 266 faults | All 44 promises that it tests held. After power cuts, progress needed `tessera node trust --rebooted` nine times. |
| 858025012 | a rollback in place, with its witnesses paused | 10,233 calls | Held. |
| 858025012 | a nearly full disk | 77,984 calls | **10 broken.** |

### The extended check

One run mixed the faults that pass, wrong clocks and changes of the number of replicas with the eight added faults that had held by themselves. With seed 40865366,
for 7 minutes at three and at five replicas, it had 916,104 calls and 235 faults, 30 of them added ones. All 43 promises that it tested held.

Each of the other runs had one added fault, in one to four rounds, with three replicas unless it says five.

| fault | seed | verdict |
|---|---|---|
| the end of a journal is damaged, beside paused witnesses | 91270325, 51145241, 601881050; five: 282343320 | Held. |
| the same, after a reboot | 51145237, 601881052 | Held. |
| a rollback in place, beside paused witnesses | 51145239 | Held. |
| the same, after a reboot | 51145238; five: 282343321 | Held. |
| another node's store | 51145240, 601881053 | Held. |
| another node's rows alone | 91270325 | **6, 7, 14, 20 and 22 broken.** `tessera check` found nothing, since it does not compare outcomes. |
| | 601881051 | **1 to 7, 9, 13, 14, 19, 20, 22 to 26, 34, 36 and 40 broken.** |
| copies beside their nodes | 91270325 | **Broken**: two real disks were set aside, and two trials of progress failed. The run was then ended by hand, and not judged. |
| an old copy, then the right folder | 51145236 | **15 broken**, in both rounds. |
| an empty folder, a dead disk, then the right folder | 51145232, 427921809 | No verdict, since the fault was not staged. In the first the empty node got no place, and in the second it was filled too soon. |
| | 282343316 | **6, 12, 17 and 46 broken.** |
| a bad bit on every replica | 51145231 | **12, 15, 17, 39 and 46 broken.** |
| a second fault during a refill | 51145233 | Failed by the check's own mistake: its judge did not know the rows that the fault writes to slow the refill. It now wants them back unchanged. |
| | 282343317; five: 282343319 | Held. |
| a bad bit on a source during a refill | 51145234 | Failed by the same mistake. |
| | 282343318 | Held. |
| logs that cannot be written | 51145235 | Held. |

### The power cuts

Each run had five nodes, for 90 seconds.

| seed | file system | cuts | verdict |
|---|---|--:|---|
| 193711006 | ext4 | 36 | Held. |
| 168096897 | ext4, with a volatile cache | 31 | Held. |
| 891285808 | xfs | 28 | Held. |
| 371798021 | xfs, with a volatile cache | 21 | Held. |
| 898247140 | ext4; a control in which table files are not synced | 2 | Failed, as it must. |

### The short runs

| seed | promises | verdict |
|---|---|---|
| 405713569 | all nine | **32, 44, 47 and 52 broken**; 48, 50, 51 and 53 held. The run of 32 did not reach its end. Two tests of 49 and one of 52 were wrong: the contract ignores the id of a plain read, and a command that sends nothing logs nothing. |
| 679072580 | 32, 49, 52 | **32 and 52 broken**; 49 held. One more test of 32 failed, probably because it did not wait for a node to get its map, so that the node rightly joined the next cluster. It has not failed since it waits. |
| 641221975, 794669717 | 32 | **Broken**, by `Admin/Found` alone. |
| 443379860 | all nine | **32, 44 and 47 broken**; 48 to 53 held. The test of an unwritable log passed only because the split was not made, so it now has a cluster of its own. |
| 514106705, 993544376 | 52 | **Broken.** |

The four reproductions in `testing/reproductions/health` each showed their bug, once. No Prometheus ran, so of the alerts only their series were checked.

## 40a5ed0

These runs were made to see that the added faults can fail a build.

| run | seed | verdict |
|---|---|---|
| a rollback in place, beside paused witnesses | 59156784 | **6, 10, 12, 14, 17, 22, 45 and 46 broken.** |
| the end of a journal is damaged | 59156783 | Held, since the store was ahead of the journal and gave the loss away. The fault now mostly waits for moves to end, and takes less. |
| | 1056557378 | **6, 10, 12, 17, 45 and 46 broken.** |
| another node's store | 59156785 | Held, since the stores were too young to hold anything. The fault now has small write buffers. |
| | 1056557379 | **1 to 6, 9, 13, 14, 19, 22 to 27, 34, 36 and 40 broken.** |
| logs that cannot be written | 59156782 | **10 broken**, and nodes were down. The run was then ended by hand, and not judged. |
| the short runs of 44, 47 and 52 | 315278458 | **44 and 47 broken.** Two tests of 52 did not apply: one cancelled a drain that was not under way, and one used a call that this build lacks. |
| the short run of 52 | 695140792 | Held, but for the call that this build lacks. |
