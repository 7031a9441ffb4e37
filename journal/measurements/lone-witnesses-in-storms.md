# A lone witness in the storms, and one that is convicted

Status: current. The rules are W7 and W12 in [the protocol](../../docs/internals/verification.md#seals).

## What failed

Seed 152 failed two of the storms in `tests/seeds.rs`. I traced it in both, and one more seed.

| seed | what happened |
|---|---|
| 152, forged | One fellow had lost power, and the other was behind and abstained. Two reads returned 916 in place of 116. |
| 152, cached and replanted | One fellow had just been killed, and the other abstained. The wrong replica gave its part of a payment, and failed a proof 0.2 ms later. The payee's range had believed the part before any packet could tell it, and credited 119. |
| 7400613, replanted | One fellow was paused, and the other abstained. The wrong replica declined a payment of 58 within its range, and so had a second wrong balance. A client read that, and wrote what it had worked out from it under the right version. The proof failed only 270 ms after the answer. |

All three are the first limit of promise 12. My first guess was that the second was a convicted replica's word, and that
the fix below would cure it. It did not change that run by a step.

## The excuse

| option | why not |
|---|---|
| Excuse a run in which all right replicas were once unable or silent. | It would excuse any other bug of such a run. |
| Have the protocol report that it has believed one witness. | A bug that believes too readily would excuse itself. |
| **Go by what one machine had heard of one attempt.** | Chosen. |

Only the planted replica has spoken, and it had failed no proof when it evaluated. Those that abstain are really behind,
unfilled or damaged, and every other voter is quiet to the listener. That excuses the planted account's balance in that
one reply, or lets that one payment count on only the side where it left its paper. The rest of the run is audited as
before. It does not cover a wrong verdict within one range, what a client then builds on a wrong read, or a second-hand
fellow that agrees. So seed 7400613 still fails.

The listener's list of quiet peers is the product's own word, and a replica may find a peer quiet before it finds it absent.
So these storms would miss a bug that believes one witness a little too early. The scripts in `two_parts/absences.rs` are for that.
And one lone turn counts even if a second witness is heard before the first is believed. So the tests also bound the number
of excuses. A payment need not touch the planted account: that of seed 152 was paid from a balance which it had made wrong.

## A convicted witness

A convicted replica stops without a current fellow, but it learns of that fellow's death no sooner than anybody else. What it
had evaluated until then was believed alone. A script makes money that way.

| option | why not |
|---|---|
| It gives no parts while it is convicted. | With wrong seals on two of three replicas, other ranges would wait for them, and the pages that acquit them can queue behind those ranges. Judged on paper. |
| A new kind of part and ruling, which is never believed alone. | Four new messages, and it misses what was said before the proof failed. |
| Nobody is believed alone while any speaker is convicted. | A convicted witness and its second-hand copy would stop a range whose rows are right. |
| **Its packets say that it is convicted, and it is not believed while it is the only speaker.** | Chosen. |

That is just the case in which W12 stops the replica anyway, so no range stops that went on before. The attempt waits until a
fellow returns or an operator keeps the replica. Packets already list the ranges in which their sender is stranded, so the
format gains one variant. A listener that has had no packet since the proof failed still believes the part, and a late
packet from before it clears the note until the next one comes.

## New seeds, with both changes

| seeds | failed |
|---|---|
| 1,400 ordinary ones from 400000 | none |
| 1,600 harsh ones with a stored row from 300000 | none. One lost its only right majority, 3 needed a forced keep and 2 a mend. |
| 800 of those, replanted | 2 made or lost money, and 1 gave a wrong outcome |

I read only the faults and events of those three. In 300000 and 300546 the operator kept a planted replica by force, and in
the first that replica had failed a proof again 13 ms after a mend. In 300528 one fellow was cut off and the other behind, and the wrong
replica had yet to fail a proof. No seed that I traced had a convicted witness who was believed, so only the script shows that rule at work.
