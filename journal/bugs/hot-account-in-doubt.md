# A hot account in doubt stops other accounts

Status: open.

This bug is open for exact adds. It costs progress, and no answer is wrong. [Quiet adds](../decisions/tallies.md) do not have it.

**How it shows.** A range loses its majority while one of its transfers into a hot account of a healthy range is undecided. Soon most transfers among the healthy ranges are refused, even those that never touch that account.

**Cause.** The transfers that line up behind the one in doubt are committed before any replica can tell that it is stuck. Each must then run before every later transfer on its other account, which is likely a hot one too, and so the wait spreads.

**What a fix needs.** Refusing sooner cannot end it, since one committed transfer between two hot accounts is enough. Either no transfer is committed until all before it are decided, which costs a hot key a round trip for each transfer.
Or a committed attempt that has not run can be taken out of line again, by a second round of consensus in all its ranges, as a scan can. That is a new rule of safety.

**Test.** `testing/reproductions/stalls/a-hot-account-in-doubt-stops-other-accounts.py` is expected to fail. It must kill two nodes while a transfer is undecided, and sometimes misses that moment.
`a_transfer_that_waits_for_an_account_in_doubt_does_not_hold_its_other_account` in `bystanders.rs` shows the first step of the spread in every run, and is expected to fail too. The test before it is its control.

## Ten minutes with quiet adds

Six real nodes on five crowded cores carried 2,000 Zipf transfers, 500 reads and 50 statements a second. A range without any of those accounts was paying the hottest one, and writing to its ledger, when two of its nodes were killed.

The first trial wrote nothing to the ledger, and passed. The second did, and **transfers waited for up to 9.7 s**. A statement waited for the row in doubt, and each later transfer's row for the statement. Q6 withdrew only a scan that covered the balance itself.
Such a statement is now withdrawn too. This is one run of that build, and its audit was clean.

| | before the kill | each fifth of the ten minutes |
|---|--:|---|
| commits a second | 1,996 | 1,998; 1,998; 1,999; 2,000; 1,999 |
| median p99 of a tenth of a second, ms | 28 | 30; 30; 49; 45; 55 |
| records on the fullest node | | 1,667; 1,587; 1,463; 1,398; 1,587 |
| its memory, MiB | | 354; 375; 377; 377; 413 |

No transfer was given up, and the longest took 377 ms. Other work shared the cores, and we cannot say whether that is why the p99 rose. Nor was the memory compared with a run without the fault, in which the store's buffers fill too.
Every read of the hot balance failed, as it must, and so did 7% of the statements, which is that account's share.

## Why exact adds were left

T is committed, waits at x behind the doubt, and holds y. A later exact add to y must return a sum, which depends on T's verdict. So y can go on only if T is undone. We worked through these ways, and built the last.

| way | why not |
|---|---|
| Apply T at y, if no order can fail it at x | A reader sees T at y before T is ready at x, which R6 forbids. T's own sum would still be unknown. |
| A quorum of x withdraws T, as it does a read | The third replica may hear of the doubt's end first, and apply T on its own part. A read has no such effect. Only a round of confirmation before *every* write is applied would prevent that. |
| All replicas of x withdraw T | That is safe, but needs a new durable promise, and fails if one of them is down. The outage that left the doubt has often taken one. |
| No vote for T while an attempt across ranges is ahead of it | It costs every busy exact key a round trip for each attempt, at all times. |

## An attempt that failed

[The patch](hot-account-in-doubt.patch) extends the [withheld votes of bundles](a-transfer-in-doubt-freezes-the-accounts-of-its-neighbours-in-a-batch.md) to every write with several keys.
T's coordinator gets no vote while an attempt over other ranges stands ahead of T, or one that itself waits for such an attempt. After half a second T is refused. It is then still undecided, so no new rule of safety is needed.

**That ends the spread, but a healthy cluster then refuses transfers,** since those of a hot key take a round trip each. So we also gave it a depth: a vote is told at once if the queue is moving, and so many attempts over different ranges are ahead.
But a busy key is at that depth when the fault comes, and a few transfers are enough to spread the doubt.

| | without it | depth 4 | depth 8 | no limit |
|---|--:|--:|--:|--:|
| the script: other transfers that commit in the outage | 38, 40% | 56 to 93%, 7 runs | | 100%, 6 runs |
| the same, before the fault | 100% | 94 to 100% | | 92 to 97% |
| the rig with no fault, 150,000 exact Zipf transfers a second: failed | 0% | 0.9% | 24% | |
| their median, ms | 11 | 42 | 99 | |
| the same with 40,000, of which a merchant takes half: failed | 0% | 8.7% | 24% | |

The script had four cores of a busy machine. The rig had six nodes and eight ranges, in single runs. An earlier form, which refused after 20 ms and had no limit, failed 26% and 54% there.
Failures at all times are worse than failures during an outage, so the patch was not kept.

Withdrawal by all replicas was not built. The script's two dead nodes also hold replicas of the healthy ranges, which is just where that way fails.
Not tried: a guard with no limit that a range turns off for some seconds when it cannot keep up. It would protect only clusters that are lightly loaded.
