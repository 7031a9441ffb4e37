# Checking the promises of version 10

Status: a record of the builds that it names.

A second reader (a model), who wrote none of the product, ran [the promise check](promise-checks.md) seven times, and extended it by [this patch](promise-check-for-version-10.patch). The check records what clients send and get back among faults, and judges that against a model. No judgment was loosened. The runs had three cores, and the marked ones shared them with another run for part of their time.

| commit | seed | cluster | calls | commits | faults | promises held | broken |
|---|---|---|--:|--:|--:|--:|---|
| 84be342e | 1007801 | 3 replicas, regions | 190,132 | 45,495 | 84 | 89 | 139, by the check's fault |
| 84be342e | 1007802 | 3, from 0.9.0 | 168,083 | 37,891 | 74 | 88 | |
| 111a3ca1 | 1007803\* | 3, with 20 `wrong-row-…` trials | 108,829 | 33,215 | 36 | 59 | 10, 12 and 17, at a stated limit |
| 6f80ed3e | 1007804\* | 5, from 0.9.0, out of time before `finalize` | 220,179 | 28,024 | 48 | 74 | 10, by the check's fault |
| 6f80ed3e | 1007804\* | 5, from 0.9.0, with fewer kinds of fault and less load | 71,686 | 7,143 | 37 | 66 | |
| 6f80ed3e | 1007805\* | 3, regions | 140,925 | 25,732 | 48 | 84 | 65, probably a full line |
| 6f80ed3e | 1007806 | 3, with 20 `wrong-row-…` trials | 47,269 | 10,364 | 36 | 62 | |

No run lost a write or gave a wrong answer. The second and fifth went up, back and up again, and were finalized, among faults and with a backup running. The crates and the Python client did not change from 6f80ed3e to bb5507fb. **Later changes to the protocol and to the store's seals were in none of these runs.**

## What was added

| | promise | evidence |
|---|---|---|
| 133 | Seals raise an alarm only on a node in which a row was planted in that round. | No other alarm in any log. This says little in the two runs that planted on most nodes. |
| 134 | An export adds up to its trailer, by the manual's recipe. | Over 100 exports. |
| 135 | An export that is cut, or lacks a line, is refused and stores nothing. | 105 parts. |
| 136 | `status --if-lost` names just the ranges that the map says, also with a node down. The nodes are then killed: after 0 all must commit, and otherwise up to three of the named ranges must not. | 38 losses. |
| 137 | No region has a majority after `init`, or two minutes after a running cluster got regions. | Two foundings, and one relabelling. |
| 138 | No range rests on four replicas. | Every map seen in the runs that began at version 10. Two of them resized. |
| 139 | No used id runs again after an import from a cluster, an export, or an export without outcomes. Only the last refuses new writes. | 5,520 resends, 120 of them of ids from fast clocks. |
| 140 | After a `wrong-row-…` trial, an export has the right balances, and the feed no wrong sum. | 39 trials. |

## What broke

**A row that was planted just after a move halted its range** (10, 12 and 17, in one trial of 40). A move brought the range to the victim just as it was stopped for the plant, and no proof ever failed there. So it had evidently sealed the wrong row, which is a [limit of promise 12](../../docs/promises.md#12-one-wrong-replica-makes-no-money). The trial then emptied a second replica's disk, whose successor got the wrong row too. The range halted and made no money. After seven minutes the manual was followed by hand: `range mend` found nothing to mend, and `range resume --keep` gave the right balance.
Two minutes later the emptied node was still refilling, since each of its moves had been turned back during the halt. The manual allows eleven minutes for that. Meanwhile `status` still said that no node could take the range "while its replicas differ". The check stays as strict, so it will fail like this now and then.

**Four of 500 patient writers were refused after 45 ms** (65, once). All four went to the node with `--requests-max 48`, whose lines hold 24 requests together. The check sends it exactly 24, and the record shows three other calls open there, not counting the Python client's. So the line was probably full, which the promise allows, but that is not proved. That code is as in 0.9.0. The check was not changed.

**The check took `--vmclock` from nodes that went back to 0.9.0** (10), since 0.8.0 had no such flag. A node that loses that device rightly counts its start as a reboot. Two such nodes then waited for two paused ones. The check now gives the flag to any release that has it, and the fifth run had long pauses too, but not at that very step.

**The check did not name the imports in `--archives`** (139), so the nodes refused to restore them. Later runs did.

## Not tested

`--long`, the two short clusters for limits, `--falsify` and the other scripts were not run, and no forgery shows that the new judgments can fail. No cluster of five replicas began at version 10. The runs were too short to draw every fault, and had 25 to 60 for `--rate`. Nothing here covers TLS, roles, the audit log, `top`, doubted writes, the feed's patience, a successful `range mend`, the clients' choice of region, or the migration from versions 7 and 8.

## The last build

The same check ran once more on `7a1f34c2`, with seed 1007807, three replicas and a rate of 50 for six minutes. It recorded 151,785 calls and 40,668 commits, and no promise was broken.
