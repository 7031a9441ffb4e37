# Checking the promises with wide ranges, tiers and gatherers

Status: a record of the builds that it names.

A second reader (a model), who wrote none of the product, extended [the promise check](promise-check-for-version-10.md) for what came after d20d2209, and ran it nine times.
[The patch](promise-check-for-version-10.patch) has the additions. No judgment was loosened, and no run was repeated. **No run broke a promise, lost a write or gave a wrong answer.**
The runs had four cores of a busy machine. The first five and the last two overlapped in pairs.

| build | seed | cluster | `--rate` | write buffer, KiB | calls | commits | faults | promises held |
|---|---|---|--:|--:|--:|--:|--:|--:|
| e6954fe3 | 1008101 | all faults, `wide` | 50 | 64 | 158,236 | 36,530 | 77 | 89 |
| e6954fe3 | 1008102 | `wide` | 30 | 32 | 73,676 | 16,077 | 35 | 63 |
| e6954fe3 | 1008103 | all faults, from 0.9.0 | 40 | 32 | 138,393 | 31,378 | 61 | 89 |
| e6954fe3 | 1008104 | `wide`, `long-copies` | 25 | 16 | 81,028 | 19,474 | 47 | 64 |
| e6954fe3 | 1008105 | `wide`, from 0.9.0 | 25 | 16 | 78,469 | 18,444 | 65 | 65 |
| e6954fe3 | 1008106 | `gatherers`, 48 nodes | 5 | default | 146,438 | 23,252 | 24 | 51 |
| e6954fe3 | 1008107 | five replicas, `long-copies` | 25 | 16 | 48,293 | 12,334 | 29 | 63 |
| last | 1008108 | all faults, `long-copies` | 50 | 16 | 189,897 | 46,802 | 64 | 88 |
| last | 1008109 | `wide`, `long-copies` | 20 | 16 | 45,946 | 8,967 | 27 | 64 |

The last build was 5e14d17c with the fix of rejoining, which is now 447da94f. All runs but the one of 48 nodes had `long-rows`, `absence` and a backup throughout, and each of those archives verified without a gap.
Both runs from 0.9.0 went up, back and up again, and were finalized among faults. The first was finalized only in its last round, so the check now goes on for a whole round after that.

## What is promised, and what showed it

| change | promise | evidence |
|---|---|---|
| Wide ranges | Merges lose nothing (1 to 5, 9), and the autopilot keeps an operator's boundary (141, new). | With `wide`, operators merge nothing. In nine spells the autopilot took 19 to 26 ranges down to 9 to 16, among 21 kills, pauses and cuts. 41 looks at boundaries. |
| Learners that stand aside | A long copy stops no commit, and ends (144, new). | 19 moves were seen copying after a second, under four times the load. In most, the learner, the source or a third replica was then killed or paused. |
| Cheaper replay, recovery on silence, withheld votes | Progress and true outcomes (6, 10, 12). A node that was away for 4 to 9 s of a burst gets ready, even if a fellow dies just as it returns (142, new). | 34 checks, over 8,000 replayed blocks, and over 6,000 recovered commits. |
| Slow flags | At most a third of the nodes are flagged (143, new). | 4,244 looks at maps with a flag. |
| Gatherers | An id runs once, and a refusal applies nothing (19, 21, 74). | Over 33,000 transfers were forwarded, and over 5,900 taken back. |
| The executor, and scans by span | One order explains every result, with no phantom (3, 25, 54). | The model, in every run. |
| Tiers, and filters of ids | No row is lost or hidden (1, 3, 78). | Ledger keys end in an id, one in 32 of them up to a day old, and are read by scans and by key. Nodes had up to 49 tables of long keys with such filters. |
| Hashes of sums | The archive has every cut (69 to 73), and no sound replica is blamed (40, 133). | 168 exports, and the whole feed of eight runs. |
| The CPU budget | Copies, replay and checks still end (12, 17, 40). | After every round. |

## Findings

**On full cores, a small scan over about ten ranges can go unanswered for 15 s.** Twice in run 1008108 a trial took 12 and 15 s. Both fell in a burst beside a long copy, while another cluster shared the cores.
In the second, the trial's writes and its change of the map took under a second, and transfers had a median of 76 ms. But its scan of about 1 KB was refused four times as overload, then twice ended as unknown after 5 s, and at last took 4 s.
Such scans took 0.1 to 1 s beside other long copies, and they failed alike during the first. [Promise 7](../../docs/promises.md#7-progress-with-a-majority-refusal-without) allows this, and the check's limit is a minute.
We did not find out what the scans waited for, nor whether 0.9.0 does better.

**Two other trials took 17 and 22 s.** Each ended just after `node trust --rebooted`, as promise 7 says of a reboot beside an absent replica. Seven runs needed that command once or twice.

## What the check got wrong at first

- **A low `--copy-rate` hardly made long copies,** since small ranges go in very few chunks. Two busy ranges now get 6 MB of large values each. The first two runs lacked them, and so do not count as `long-copies` above.
- **The autopilot seldom merged among the usual faults.** It waits near silent nodes, and operators' boundaries are kept. From the second run on, it gets a calm in which to begin.
- **The check's ledger keys were too short for tiers,** which hold only outcomes and keys of over 40 bytes.

## Not tested

No figure shows that a learner stands aside, so that is inferred from the copy's length. The stores were a few megabytes, and probably never had enough runs for a merge of tiers.
Nothing judges which node is preferred, or the budget's tenth of a core. The rates were some hundreds of calls a second, and far from the peak. Gatherers ran without a backup, without disks that lose unsynced writes, and not on the last build.
Nor did the upgrade run on it. No forgery shows that judgments 141 to 144 can fail. `--long`, the two short clusters for limits, the `wrong-row-…` trials and the other scripts were not run.
