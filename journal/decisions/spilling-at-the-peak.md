# What the survivors do for a node that is away

Status: current.

## The problem

At `83d66be6`, six nodes on 32 quiet cores lost one node at 75,000 transfers a second. Two runs had a p99 of 383 and 1,270 ms, and a third gave up 99,790 transfers.
Timelines on three nodes showed that the failure itself is cheap: one tenth of a second with a p99 of 31 to 79 ms. The harm came later, on the survivors' protocol threads,
which spent about 32 µs on a transfer against 20 at rest.

- All ranges of the dead node began to wait for it together. So they all spilled together, two seconds later and then every second, at about 4 µs an attempt.
- The note of missed writes (`missed.rs`) took a quarter to a half of that. It was also journaled with every fence and floor, which took the journal from 690 to 1,150 bytes a transfer.

[The return](catching-up-at-the-peak.md) has an entry of its own.

## What each change gains by itself

The counts are from `schedules/outages.rs`, with twenty ranges of 100 writes a second, in one build that had a switch for each change.

| change | counted | without | with |
|---|---|---|---|
| a busy range spills in its own rounds | the most blocks in a quarter second, of 40 replicas | 38 | 23 |
| and its wait for a dead node shrinks | records at a survivor, 6 s after the kill | 3,853 | 1,471 |
| the note is journaled only when it has changed | bytes journaled and stored in the outage, against rest | +77% | +20% |
| its stretches are merged once for a block | passes over the gaps, for 6,400 new keys | one for each key | under 100 |
| a full node lets nothing gather | writes of one range in 20 s, in `the_winners_of_draws_leave_room_for_writers_of_one_range` | 4 | 57 to 65, on ten seeds |

The script's ranges all began two seconds before the kill, so their rounds have yet to drift apart.

On three processes at 10,000 a second, the functions that make blocks took 10.4% of the protocol thread's samples outside the kernel before, and 7.1 and 6.5% after.
Some of them have other callers, which come to 2 to 3% at rest. So spilling went from about 7.5% to 4.5%. That includes making effects straight from the ring: no search for a fact's batch,
no record in between, and a prefetch three attempts ahead. That change was not timed alone; the search had been 1.3% of all samples.
The host had 32 cores and a load of 75 to 135, and offers no count of instructions, so its waits say little.

Earlier prototypes were timed one at a time, in two runs of `kill` on three nodes. Their p99s were 1,360 and 848 ms with no change, 143 and 225 with paced spills, and 75 and 1,294 with the cheaper note.
A wider prototype of everything here took the three runs on six nodes to 85, 186 and 202 ms, with nothing given up.

## How spills are paced

- **A credit for the whole node**, earned by applying and spent by spilling, was the prototype. It needs a counter on the path of every attempt, and three kinds of patience. It also failed a script of copies.
- **Each range at its own pace** needs no shared state. Rounds are jittered already, and the pace runs on while there is no straggler, so a failure finds the ranges out of step.
  The wait for a dead node shrinks by a third of its absence, so what has gathered adds only a third to the rate.
- **One rule for all ranges** was my first form, and failed five scripts. A live straggler with a stuck attempt needs a second before it reports a floor at all, so a wait of one second is too short for it.
  Ranges that remember under 64 attempts, or are moving, keep the old wait.

A range that waited for a straggler also took the long way through every tick. It now stays steady until its deadline.

That small shift took the script of the draws from passing to 9 and then 4 writes, where it needs 10. The cause was older: a node whose memory was full refused votes, and yet kept each record for two seconds more for a dead peer.
It no longer does. The open bug of the range that is flooded through two full survivors then commits 13 to 27 writes in ten seconds, on ten seeds, so its script lost its `should_panic`. The survivors still compete for the places.

## The short fact

The prototype journaled a blank note to mean "as before". A folder of version 7 means "no note" by that, so this is a new fact, `RangeBriefly`, written from version 8 on.
The prototype also let callers say whether the note had changed. Now the note knows, and whatever changes it clears the mark. Both halves have a mutant.

## Not done

- **Making blocks on another thread.** It could save at most the 4.5% that is left, less a copy of the facts and the note, which must be journaled with the floors.
- **One round trip while a voter is dead.** Suppose that a vote for the id also accepted it. A recoverer that hears one such vote and the voter that was away cannot tell whether the third voted alike,
  and the attempt committed, or voted higher, and it must not commit at its id. It would have to wait for that one replica, so a single failure could block it. The slow path stays as it is.
  No function of it stands out in the profile. The rest of a survivor's extra work is spread thinly, and on three nodes much of it is coordinating half as many requests again.
