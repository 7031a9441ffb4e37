# The second part rides with the vote

Status: current.

## The problem

The rig took 9.5 letters a transfer, against an aim of 8, and [delegates](delegates.md) cannot go below 9.0. I counted letters by all the kinds of message in them.
Next to none carried only what could wait. But of the six letters of a transfer within one range, two were a second round trip, made only to have the seconder's part (W2).

## Options

| option | verdict |
|---|---|
| Hold more back | Nothing is left to hold but "covered", 0.36 letters, whose partners hardly ever share one. |
| The seconder evaluates at its vote, and any equal part counts | Unsound. One that has yet to hear of an earlier debit agrees with a coordinator whose balance is wrongly high. |
| Compare the rows that both have read | Not built. Quiet adds pass one another, so the rows of a busy account differ between sound replicas. |
| **The coordinator checks that it had announced all rivals when the share left** | Chosen, as W4. The seconder then in effect has its certificate at the vote. |
| The same for the coordinator's own share of a transfer across ranges | Not built. By count it saves 0.35 letters and would reach the aim, but no round trip, and a ruling that moves money between ranges would rest on it. |

## What it gains alone

    tessera-rig --duration 500 --warm-up 300

| 600 nodes, 150,000 Zipf transfers a second | letters | messages | turns | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| before | 9.5 | 21.6 | 23.4 | 2.27 | 3.65 |
| forecasts | **8.2** | 22.4 | 22.0 | **1.27** | 3.64 |

[Real processes](../measurements/idle-wake-ups.md) sent a tenth fewer TCP segments. In 800 seeds without wrong rows, 4,193 forecasts were relied on, and none differed from the coordinator's part.

## What it costs

- The seconder evaluates twice. That was not timed on a few busy nodes, whose letters are shared anyway.
- In a turn that forks into lanes, the coordinator's own replica votes only in the next. It then cannot say what had been announced when the share left, so the forecast goes unused.
- The seconder now hears the decision up to 15 ms late, as the third replica did. A read there of an account that has just been paid goes by consensus (Q5), which takes 1.0 ms for 0.4.

## What failed

A coordinator that froze just after its answer was now the only one to know the decision. A writer behind it waited 41 ms, where the scripts allow 8.
Telling the seconder at once would have given back half the letters. Recovering as soon as anything waits would race healthy coordinators. So whatever waits tells the coordinator, and the seconder recovers if that stays silent for four round trips.

## A second reading

No answer is made of a forecast, so harm needs a wrong row on the coordinator and a forecast that is stale in just the same way. The reader, who had written none of this, found no such schedule.

- That the seconder must follow the coordinator's stream had no test. It now has a script, and the mutant `W4-unfollowed`.
- 1,500 random stories had a wrong balance on the coordinator, and four payments of which the true one covered one, amid lost and held letters, stalls and restarts. With one lane and with three, none confirmed an overdraft.
  That is weak evidence, since a forecast seconded only 139 and 100 of their payments. They took four minutes, and were not kept.
