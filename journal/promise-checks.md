# Checking every promise on real processes

[The list of promises](../docs/promise-list.md) is fixed, and each build is checked against it by someone who did not write the code. This note
has every run, the failed ones too. The tools share no code with `testing/`, and are not in this repository.

- **The check** runs six or seven nodes as processes, each with its own network namespace and ext4 disk, under load, faults and changes of the map.
  It records every call, and judges the record against a model of `proto/tessera.proto`. A seed fixes its choices, but not the timing.
- **The extended check** adds the faults behind the known bugs, and fails on a panic in any node's log. Its judge caught all 29 ways of falsifying one of its records.
- **The power cuts** shut a node's file system down without flushing it, and can drop part of the disk's own cache too.
- **The short runs** try promises 32, 44 and 47 to 53, which no record can show.

All runs were on one machine, on five cores that they often shared with each other.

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
