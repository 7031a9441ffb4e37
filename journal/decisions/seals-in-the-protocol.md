# Seals in the protocol: what a failed proof may do

Status: current. The rules are W11 and W12 in [the protocol](../../docs/internals/verification.md#seals).

## The problem

W1 to W10 find a wrong row by comparing replicas, so each had a gap wherever no second replica could compare: adds that pass one another, a straggler that needs a copy while the third replica is away, a row that is simply missing. Six scripts showed that as expected failures. Three of them made money, one lost a row, one put wrong sums into the archive, and one halted a range with two right replicas. Every earlier cure had been one more special case (preimages, notes of deletions and of disorder), and each had a bound beyond which it failed.

A seal needs no second replica. But the bookkeeping is new code that runs alike on all replicas, so a mistake in it looks like three wrong replicas at once. The design question was therefore what a failure may cause.

## What a failed proof causes

| option | what happened |
|---|---|
| The replica outvotes itself at once, and mends itself from any rows that add up. | The prototype. Seals that had missed a write undid a payment, and three wrong seals stopped a sound range. |
| It outvotes itself once a current fellow passes a proof of the whole range. | My first design, on paper. [A second reading](../measurements/seals-second-reading.md) showed that replicas which fail one after another each give way to the next, until the last has nobody. It also costs five minutes for 20 GB, and a whole copy for a false alarm. |
| **It compares the broken stretches by W3, and seals only break ties in a dispute.** | Chosen. Nobody gives up rows unless rows really differ. The fellow proves only the broken stretches and the disputed keys. |

With wrong seals on every replica and no wrong row (`--planting seals`), no replica is outvoted. A few storms need an operator, because the only current replica is convicted and must stop: nothing tells that case from a wrong row.

## What is proved before a mark or a copy's end

A stretch takes milliseconds, so proving every key that was written would cost 20 s of a core for each second at 5,000 writes a second. Only what W1 has not compared is proved.

- **The replica's own hash does not show that.** The prototype took a sum as unchecked if its own check had no hash of it. But the fellow may be the one without a hash, after a restart or a replay. And only the replica that reaches a floor later compares, so the other never hears of that. I planned a new message for it, and then found that it is enough to keep such checks in the list that goes ahead of each report. That needs no new form, and survives a lost packet.
- **The keys are taken from the records when those are forgotten,** and not noted as attempts run. So a range without an archive or a copy pays nothing.
- **After a restart** the log has unmarked writes whose records are gone. One proof of the whole range would have been simplest, but a rolling restart of large ranges would then stall the archive for minutes. So the pending keys are journaled, as at most 128 stretches.
- **A copy's end does not wait for W1.** That was the plan, but a stuck payment holds floors back for ever, and W5 already marks an heir whose source comes into dispute. While a fellow is current, the source proves at most 128 keys, so no move waits for a pass over its range. I got that wrong twice. At first the receiver was marked as second-hand if the keys were more, but any long copy of a skewed range has more: moves of 270 MB took 47 and 58 s in place of 7 to 11 s, and the comparison cut commits from 3,000 to 400 a second. And the end was made before the proof, so with no backlog the range had forgotten past it at each try, and 4 of 1,500 storms never refilled their system range. Now the tail flows during the proof. The price is that a row which goes wrong behind the pass can reach an heir forged, if its sums were not among those proved. That is still one wrong replica. Only a source without any current fellow proves it all, and then sends a piece with each part of the proof, so that its receiver does not turn away.

A check has one hash for all the tallies of an attempt. So one busy key makes the sums of a whole bundle unchecked, and beyond 128 keys a tick the proof covers the stretches between them. The archive then lags by a pass over the balances. A hash for each passed key would cure that, but replicas differ in which tallies pass. [A second hash](marks-without-proofs.md) has since cured it.

## What a write carries

The prototype sent a list of cells and hashes with each attempt, which allocated and cut the batch of writes into pieces. Putting the hash into the bytes of the writes would have sent it into the change log and the copies. So a batch has a vector beside its writes, with one hash for each, and the journal has those hashes ahead of the effect. Without that fact, a crash seals whatever a wrong load has led to.

## What the storms and scripts found

- **Giving way at once made a wrong answer.** The old scripts, played with unforged rows, showed it. A dispute between two replicas now ends in a millisecond, so a third that returned afterwards had never heard of it, and abstained. A coordinator that held only the wrong part then believed it. Before, the dispute stayed open until the third came. A returning voter is now told of the settled disputes of open generations.
- **A copy forged its receiver's wrong row.** W10 keeps the receiver's rows, and the receiver seals what it installs. I had seen that and guessed that it would not matter, but storms that plant a row again and again made money by it. Adopting the source's sums is no cure, since a right row that W10 keeps against a forged one would then convict its holder. The receiver now proves its own rows while the copy comes in.
- **A neighbour sealed a wrong row anew.** A stretch reached into a second range, whose rows were equal. Sealing anew now cuts the stretch at the range's edge.
- **Equal rows do not clear the log.** A blind write can put a wrong row right after its sums were logged. A replica that seals anew then voids its log, unless its fellows' seals are broken too: all voiding would leave a gap. My first version sealed anew before any fellow had answered, and the script got a false slice.
- **Wrong seals on two of five replicas stopped their range for good.** The other three needed copies, and a page counted only with a quorum. Two equal witnesses now do, unless anybody differs.
- **Disputes went round for ever.** A replica keeps 16 closed disputes, and passed on any that it did not know. One storm had more of the comparer's in flight. Those are no longer passed on, since the comparer tells all holders itself. Only a seed showed that, and no script does.
- **The storms' own guard was wrong three times.** They must plant a second row only once the first is gone. A hole, a machine that was down and a conviction that still stood each hid the first.

## The old scripts

With plain rows, 45 of some 250 scripts about wrong rows failed. All but three awaited a halt or a copy that no longer comes, and those three were the wrong answer above. Others passed without reaching their rule. So `plant` now forges the seal, which leaves every old script and mutant as strict as it was, and the new scripts use `corrupt`. The stories on real processes do the same, and are also played unforged wherever that can be staged.

## On real processes

Four nodes and the load shared four cores with other tests, so these show only orders of magnitude. Each is one run at 5,000 transfers a second, with an archive and a tick of 1 s, and passed its audit.

| load | the archive's lag | a move |
|---|--:|--:|
| one range of a million accounts, skewed | 0.6 to 0.8 s | 3 s, and the heir stays a witness |
| two ranges of four million each, and half of all transfers pay one merchant | 4 to 9.5 s, with 26 s of CPU for proofs in all | 47 s, while its heir was still marked |

The second is the case of bundles above. Once heirs were no longer marked, the same load on two ranges of two million moved one in 5.9 s, and the lag was up to 4.5 s. A range of 20 GB was not tried.

The lag is not only a merchant's. With the default skew on one range of three million accounts at 3,000 transfers a second, `backup now` took 5.1 to 6.9 s against 0.7 to 1.3 s in 0.9.0, and the nodes used 2.15 cores against 1.31, in one run each. Every replica proves, though only one ships.

## Storms

Each row has 1,900 new seeds of `--harsh-wrong-rows --without late-fences`, or 1,000 with `--replant`, on the builds before the last fixes above.

| planting | needed an operator | a wrong answer, or money | stuck |
|---|--:|--:|--:|
| stored | 9 | 2 | 3 |
| forged | 275 | 4 | 2 |
| stored, again and again | 10 | 3 | 2 |
| cached, again and again | 17 | 3 | 1 |

The wrong answers with stored rows that I traced were a lone witness's word, which these storms excuse only after a lost disk, or followed an operator who had to keep the wrong replica, or had two wrong replicas at once. In two of them that witness was already convicted, and had yet to find its fellow absent. Closing that takes a kind of part that is never believed alone, and was not built. The failures with forged rows were not traced. Most stuck storms were refills of the system range with no backlog and a tail of under a kilobyte: each failed try wrote the map, which gave the next a key to prove. The system range now proves nothing at a copy's end while a fellow is current.

Seed 152 of the storms in `tests/seeds.rs` met a lone witness. [The excuse for that, and the rule for a convicted one](../measurements/lone-witnesses-in-storms.md), came later. One thing is left: with wrong seals everywhere, seed 200635 leaves a witness and its second-hand copy both convicted, while the third waits for a copy. They go on serving, but no page has two witnesses, so neither seals anew.
