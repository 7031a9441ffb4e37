# A transfer across ranges takes one round trip

Status: current.

## The problem

A durable write needs two hops and a sync. Only a write within one of the coordinator's own ranges took so few, by a [forecast](forecasts.md).
Any other write took a round trip more, to tell two replicas of each range the decision and get their parts. A statement took three round trips, and the guide's deadline on every payment added one.
With three regions 30 ms apart, a wallet's transfer thus took 104 ms, and 137 with one region lost.

## Options for the parts

Promise 12 needs two equal parts from each range, each of which would be right if its replica were sound. A replica that has missed a debit must not agree with one whose balance is wrongly high.

| option | verdict |
|---|---|
| A forecast for each range | A prototype halved the wait on three nodes. It needs the coordinator's own replica in every range, which it has in few clusters of over five nodes, and does nothing for stars, the slow path or five replicas. Not kept. |
| Two forecasts, believed if equal | Unsound even without a wrong row. Each of two replicas may know another debit, and the balance cover only one. |
| Two forecasts, with the versions of the rows that they met | Not built. It takes two hops. But a replica that has lost a write looks just like one that has yet to hear of it, so the promise would be weaker. Busy accounts would never match either. |
| Forecasts with the bounds of all known debits and credits | Not built. Debits that one replica has applied, and the other never seen, need a common point from which to count. |
| **Evaluate at the certificate, without the decision** | Chosen, as W14. R5 never needed the attempt itself to be decided. So this is the ordinary part, only earlier, and the argument for W2 is unchanged. |

The certificate costs a hop, since the two replicas must hear each other. But the coordinator names one in its own zone or region, whose notice reaches the other about when the share does.
That leaves two long hops and a short one. Where all hops are equal it is three, and **the least of two is missed**. A forecast still serves a write within the coordinator's range, where it saves two packets more.

The replica keeps its evaluation and uses it after the decision, so the fast path evaluates nothing twice. On the slow path the coordinator asks again with its Accept.
A star's spokes get no Accept, so the question makes them witness the proposed time, which the decision used to do. A star so takes five hops and two syncs for seven and three.

## What each change gains

The rig, with 0.1 ms within a zone, 0.5 between zones and syncs of 0.2. Each row is one run in virtual time, before and after.

| `tessera-rig --duration 500 --warm-up 300` | p50, ms | p99, ms | packets |
|---|--:|--:|--:|
| 600 nodes, 150,000 Zipf transfers a second | 1.28, 1.27 | 3.64, 2.72 | 8.2, 7.8 |
| `--skew uniform --cross 1 --rate 30000` | 2.28, 1.34 | 2.47, 1.51 | 23.6, 21.6 |
| `--nodes 30 --ranges 300 --hot merchant --rate 30000` | 3.41, 2.46 | 3.78, 2.85 | 17.0, 15.4 |

Eleven packets would do for a transfer across ranges, so **that is missed by half**. The pair's notices, their parts apart from their votes, and the count of who has applied make up most of the rest.

With `--far 15 --near 0.1` and 100 calls a second, in ms:

| | before | after | by |
|---|--:|--:|---|
| across ranges, on 3 or 30 nodes | 60 | 30 | early parts |
| with a dead replica | 90 | 60 | early parts with the Accept |
| a merchant, p50 and p90 | 61, 91 | 31, 61 | both |
| a statement | 90 | 60 | no round to confirm it |

Real nodes had a network namespace for each region, behind a router that held packets back. The host's load was about 70 on 32 cores, which adds some 10 ms. Each figure is the middle one of the regions' medians of twelve calls.

| call | six nodes, 30 ms apart | three, one region lost | 10/70/70: near | far |
|---|---|---|---|---|
| one range | 41, 40 | 72 and 101, 70 | 32 and 42, 31 | 80, 82 |
| two ranges | 73, 41 | 105, 71 | 44, 30 | 152, 80 |
| with `if_before` | 103, 71 | 137, 103 | 56, 41 | 221, 151 |
| with `if_stamped_before` | 42 | 72 | 31 | 80 |
| two gets | 103, 70 | 137, 106 | 59, 42 | 225, 154 |
| a statement | 104, 72 | 141, 106 | 57, 43 | 227, 154 |
| to a hot account | 105, 73 | 102, 72 | 47, 36 | 158, 159 |
| a get of it | 144, 105 | 136, 106 | 80, 146 | 224, 171 |

That get seemed worse in the near regions. Two more pairs of 70 calls gave 105 to 131 before and 92 to 128 after. It waits for the far region's payments.

The guide used to send a far region's clients to a near one. That no longer pays.

## What it costs

The machine has no counters, so instructions were counted in the rig under cachegrind, with the feature on and off in one tree. They include the rig's own.

| for each transfer | off | on |
|---|--:|--:|
| six nodes, 100,000 Zipf a second, `--beat 2` | 260,825 | +0.2% |
| three nodes, 60,000, all across, `--beat 1` | 432,647 | +0.7% |
| six nodes, a merchant, 60,000, `--beat 2` | 279,946 | **+2.2%** |
| 30 nodes, 20,000, all across, in the first build | 940,309 | -4.8% |

The first build had +0.9%, +2.3% and +3.1%. It woke the attempt at every notice, and copied each part once more. It also evaluated although the partner's notice showed a higher vote.
Most of what is left is early parts for an id at which the attempt does not commit. A busy coordinator could ask only with its proposal, which was not built.

Four real nodes on three cores, at 6,000 a second in three pairs of runs, cannot show so little. All across, the CPU was 329, 379 and 354 µs before, and 343, 374 and 357 after. The p50 fell from 22, 28 and 34 ms to 12, 24 and 21.
The merchant took 377, 340 and 308 µs, and then 331, 325 and 355.

The seconder now learns the decision only with the ruling, up to 15 ms late. Whatever waits there tells the coordinator and the delegate, and recovers the attempt if both are silent, as after a forecast.

## What failed

- **The question opens a record, which counted as a late coordinator's one undecided attempt.** So that got no vote at all.
- **An attempt that had committed far above its id still stood there,** since nobody had been told. Later adds passed it, the key was taken for jammed, and a read was refused. Such a decision now goes out at once.
- **A vote that waits for an append's rows skipped the early part,** and the coordinator waited 3 ms for it.
- **The seconder recovered attempts whose other range only lagged.** It now allows for lag.
- **A tick that came first swallowed the timer for that recovery,** which then took 20 ms. Forecasts had that flaw too.
- **Moves beside a late node took up to a fifth longer in their joint step,** and one seed of `pace.rs` started 69 moves for the 70 that it needs. A replica used to decline when it was told the decision, if its generation had begun to close.
  It is no longer told, so the delegate now ends the delegation when the ruling comes. Over eight seeds the step then took 13.0 beats, against 14.3 without early parts and 16.8 before this.
- **Fourteen old mutants survived,** since their scripts no longer reached the steps after a decision. Those scripts now run with early parts and without.
- Forty-one scripts failed at first. Most lose or hold "the part" or "the decision", and had to learn the new messages. Two crash a coordinator as it answers, and its last packet now outlived it and exposed their old disk.
  One allowed 150 calls to leave a line in a millisecond, where 176 now did for 142 answers. I first blamed two rounds in one millisecond, and was wrong. It now bounds the calls by the answers.

## Reads within one range

A read is confirmed so that no writer has passed it (Q6). Each replica now says with its results whether it has fenced the read. If a quorum has not, and has sent equal results, the first of them took its rows before any quorum had fenced.
Across ranges that is not enough: a writer may pass in one range and be answered, and a later one come before the read in another. With five replicas two results are no quorum, so the round remains.

Early parts for reads were not built. A scan is voted above all that its replica has witnessed, so on a busy range it would seldom commit at the time that it assumed.

## The deadline

| option | verdict |
|---|---|
| Probe the clocks beside the votes | Unsound. A recovery commits what all have voted for, whatever the probe shows. |
| Let the voters judge it | Tried before. A restarted replica must follow its peers' votes. |
| Hold a star's Accept back for the probe | Sound, but only for stars. Not built. |
| A flag beside `before_unix_ms` | Old nodes would ignore it, and so be safe. But it means nothing beside any other guard. |
| **A guard of its own, `stamped_before_unix_ms`** | Chosen. A statement needs only that no row's version is later than its key says, and the timestamp alone gives that. |

The coordinator turns the new guard into the old one and skips the probe, so no stored form changed, and it works before an upgrade is finalized.

## A coordinator that was slow to learn the distance

With 70 ms hops and a dead replica, half of a sudden load failed for 10 s. The mean round counted no round for more than twice itself, and so rose by a sixty-fourth at a time. Meanwhile the windows stayed small, which made rounds rare.
It now jumps to the quickest of a streak of long rounds, four of which began after the first had ended, so that one stall moves nothing. Calls then failed for 3 s, at 12 to 27%, while the windows opened. With a fixed coordinator it is 2 s for 5.
