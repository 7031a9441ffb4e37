# The protocol's rarer cases and timers

Status: current.

[The protocol](../../docs/internals/protocol.md) and [recovery](../../docs/internals/recovery.md) give each rule and why it is safe. This note
keeps the rarer cases, the longer arguments and the thresholds, as of `dab16dd6` and in
[the words of that time](shorter-manual.md#the-journals-words).

## Execution

`slots.rs`, `slots/queue.rs`, `replica/executor/lineup.rs`, `replica/executor/run.rs`, `evaluate.rs`

Each cell has a queue. A committed attempt stands at its timestamp, an undecided one at its id. An
attempt is *ready* when it is certified and first in all its queues. Every holder then evaluates its
share and sends the part to the other ranges. Parts are deterministic, so any [two that are equal](../../docs/internals/verification.md#two-parts) speak for their range.
With all parts, the coordinator answers and the holders apply. The answer waits for no further sync, since the
bodies and the order are durable, and the writes follow from them. A hot key never waits a round trip per
transaction, because the cold ranges' parts are there already.

A scan stands in no queue, and is compared with all in its span. It is voted above all that its replica has witnessed,
and later writers of the range above it, so a key that does not exist yet cannot slip past it. Only a replica that sends
its results reads the store, with the writes that have yet to reach the store laid on top. It begins that read when it has the
ruling, and applies the attempt at once. The store reads from a snapshot, so neither later writers nor their edits wait for the
scan (`replica/executor/results.rs`). A snapshot ends if its rows are cleared or replaced, and that replica then gives no results. A coordinator that has one replica's results tells the others, which drop theirs.

A transaction may read 4 MiB of stored values, which also bounds its effect. Each part says what the share's guards and each of
its operations read and add to the answer, and the ruling adds that up in the transaction's order. A range stops loading and
evaluating where it is over a limit by itself, since the whole is then over it too, so the verdict does not depend on where ranges
are cut. Large results also wait for the ruling, and are not sent if the transaction fails.

Every share lists all the attempt's generations, and repeats the scans that cover it. So the coordinator counts both before it builds any (`coordinator/reach.rs`).
A read that is over [the limits](../../docs/guide.md#limits) has its scans narrowed. In place of a write that is, its claim runs with an operation that always fails, so the outcome row makes that final.

That is the *direct exchange*. Most writes go [through delegates](../../docs/internals/optimisations.md#delegates) instead. In the direct exchange, an attempt over more than eight ranges goes through the first of them, its *hub*, instead of each to
each. The hub gathers the parts, applies, and sends the others its ruling. When it has heard that a quorum
of every range has applied, it says so, and only then is the attempt finished in the others (R12).

- **R6 Nothing is answered, applied or released before every range is ready.** Give each transaction
  the instant at which its last range first became ready. That lies between its request and its
  answer, and after the instant of every earlier conflicting one. So the order of these instants is
  a serial order that respects real time.

  Apart from [withdrawn reads](../../docs/internals/optimisations.md#tallies), the one exception is a scan whose results can never be used, since no write depends on what it finds. A replica that has had a scan for 5 s
  fences it, with all older scans, and the others follow. A holder that has followed a quorum past such a fence takes the scan out of line.
  A coordinator that has the results of all its scans asks each scanned generation to *confirm* them, and answers only if a quorum has not fenced them (`proposer/confirmation.rs`).
  Those two quorums share a replica, so no writer had passed a confirmed scan when its last results were read. The fence is synced and recollected like any other.
- **R7 Only a read of one cell may skip consensus** (`replica/executor/reads.rs`). A holder probes a quorum of the newest generation,
  follows their streams up to the echoes, waits for the cell's writers up to the highest timestamp
  heard, and reads. Any write whose instant came before the read began has been witnessed by a quorum,
  so it is waited for. An echo is read only under its sender's map, so a holder that the range has left finds that out
  first. On two cells, two readers could disagree about the order of two writers.
- **R8 Exactly once.** A request id names a home key. Its outcome row travels with that key, is an
  implicit guard of the transaction, and is written whatever the verdict. So all attempts under one id conflict, and
  only the first in the order finds no row. A failed *premise* (a guard on a version that the client read) gives no verdict
  and writes no row, so the client may read again and send another try under the same id. An existing row outranks a
  failed premise, and any try replays the row of any other. Asking for an outcome is a
  transaction that writes "cancelled" if there is no row. A coordinator says ABORTED, RESOURCE_EXHAUSTED or OUT_OF_RANGE only
  when all its attempts, if it made any, were decided invalid. A row is dropped only when no attempt that can commit will ever be
  evaluated against it, as the next section shows. From cluster version 8 on, the row of a committed transaction ends in its version, and its coordinator
  answers only once it knows the decision, and so the version.

## Tallies

`format/body/tally.rs`, `slots/calm.rs`, `replica/executor/withdrawal.rs`, `replica/catch_up/tallies.rs`, `coordinator/reads.rs`

An attempt holds its cells until every range's part has come, so whatever is slow on one key would spread to all that are busy. Quiet adds therefore
pass one another whenever no answer can depend on their order. Rules marked **Q** carry safety, as **R** does. [The journal](tallies.md) has the figures and the weaker rules that fail.

- **Q1 Tallies.** A share's use of a cell is a *tally* if it has only quiet adds, and the guards `at_least`, `at_most` and `exists = true`. It has a *delta*, and a *window*: the integers on which
  its guards hold and none of its adds overflows. Its part holds no value, nor the length of one. Any other use is *exact*.
- **Q2 Passing.** A tally need not be first in its queue if the queue is *calm* up to and with it: the row exists and is an integer, all those waiters are tallies, decided or not, and each is inside its window whichever of the others commit.
  For transfers, that means that the balance covers all the debits that wait.
- **Q3 Ordering is unchanged.** Tallies conflict in votes, and wait for their decision and certificate. R6 stands, with Q2's meaning of ready.
- **Q4 A tally's effect is its delta.** It is added to the row as that stands, and the row keeps the higher version. The journal, the store and a copy's tail carry the replica's own sum, which means nothing on another's row.
  So whoever replays effects, or lays them over a half or a patch, first loads the rows, and then adds the deltas in the order of their timestamps. A copy that goes on from a bookmark sends such rows again.
  A row that was lost when a delta was replayed, or that cannot take the delta, stays lost until a copy replaces it.
- **Q5 R7 answers only from a row that no add can still change under its version.** The cell must have taken no delta and no copy since the probe. Its version must be above all that the replica has taken without a certificate (by a start, a block or a copy), or below its floors and their exceptions.
  Otherwise the read goes by consensus. A node has one such attempt for a cell at a time, which serves the reads that came before it began.
- **Q6 A read-only attempt is fenced and confirmed as a scan is (R6).** Its coordinator gives no reply from it, whatever the verdict, until a quorum of each generation has confirmed it. A holder that has followed a quorum past
  a fence may *withdraw* it: it takes it out of its queues, and if it commits applies it with no writes. Each share says whether the whole attempt is read-only.

Nothing passes an exact use that is still in line, and an exact use passes nothing. So it meets all the tallies before it and none after. A tally that passes or is passed is inside its window on every value
that any replica can show it, so all replicas find the same part, and it has the same verdict at R6's instant as in the order of timestamps. Both orders are therefore serial, though two tallies that overlap
may take effect against the order of their versions. A withdrawn read wrote nothing, and told nobody.

The rest only chooses when to act. A holder reports a read to the others when a tally waits behind it, and it has waited 250 ms and eight round trips.
If the tally could otherwise pass one that the read waits for, 20 ms are enough, or eight times what that passer took to be decided. Any other holder that has yet to apply the read then fences it, and the read is refused as an overload.
The same goes for a scan that holds up another row of such a passer, as a statement does with a transfer's ledger row.
The range's older reads and scans that are still unconfirmed are run again, and a write with such a scan ends as unknown.
A tally is *stuck* once one that is 20 ms later has passed it, or after 2 s. Behind it, nothing gets a vote that could not pass it, so a balance with an add in doubt cannot be read.
A scan over several ranges is exempt from both rules, since it would starve. It waits its turn until it is overdue (R6), the tallies behind it wait with it, and no later read in its ranges is fenced meanwhile.

## Two parts

`agreement.rs`, `coordinator/parts.rs`, `replica/records/siblings.rs`, `replica/steps/abstain.rs`

A replica with a wrong balance may find that a guard holds, while the others find that it fails. On its word alone, the payee's range would credit a payment that nobody is debited for.

- **W2 A verdict leaves its range only when two replicas have found it.** For a write over several generations that begins at cluster version 8, the other ranges wait for equal parts from two voters.
  So does the coordinator, which also compares the values that it returns. The pages of scans are not compared, and read-only attempts need one part.

In the direct exchange every voter sends its part unasked, so the second is the second fastest. One replica that is dead, frozen, slow or catching up costs no timeout.

| case | rule | reason |
|---|---|---|
| a move | the two voters must be in one replica set | a newcomer has copied the replica that it replaces |
| a voter that cannot evaluate | it *abstains* when it hears the decision, and whenever it is asked. That counts only until the attempt is next chased | it may be needed for the quorum while it catches up, is carried, or has no room. Later it may rightly be waiting its turn |
| only one part | it is believed if its sender and the abstainers are a quorum, every other voter is disconnected or has been silent for 200 ms, and nobody has said otherwise | waiting proves nothing, since a wrong balance can make a queue calm on one replica alone. Nor does silence, which a broken link can bring about |
| a replica that has applied | its ruling counts in place of its part. It is seconded by another voter's equal ruling, or by a part that leads to it | it no longer has its part, so two survivors would wait for each other |
| rulings from two generations | they second each other | each has believed the part for which the other's word is in doubt |
| an effect that was replayed or copied | its holder passes the ruling on, but counts as an abstainer | it would second its own source |
| a part that its range has forgotten | a replica that lacks it abstains, so one fellow holder's ruling can do | a quorum has applied the attempt (R12), of which only one may be up |
| fellow holders that differ | a replica takes the evaluated ruling that its own part bears out, at the first rider on which they differ | the other ranges may have forgotten their parts, and a dispute waits for its check |
| a ruling that is recollected | it is journaled, but used only in that last case, as one that was replayed | a peer's memory does not say who found it |

Replicas ask again for what they lack. A coordinator that has one part asks the other voters, which answer with their ruling or abstain. The values in its answer then rest on one replica, as those of a read do.
If two replicas differ and the third is down, the attempt waits in its other ranges, and the client is told UNKNOWN.

The coordinator applies W2 to a write within one range too, unless the setting `verify-all-writes` is off. A wrong replica can then confirm what the others decline, though it makes no money.
[The journal](two-parts.md) has the costs.

## Forecasts

`coordinator/forecast.rs`, `replica/executor/forecast.rs`

A write within one range whose coordinator is a replica usually takes one round trip and four letters. Its [seconder](../../docs/internals/optimisations.md#delegates) evaluates the share as soon as it has voted, and that *forecast* rides with the vote.

- **W4 A forecast may second the part of the coordinator's own replica, and nothing else.** The two must be a quorum, both must have voted for the attempt's own time, and it must commit at that time.
  The seconder must follow the coordinator's stream, and have the attempt first in its queues or calm. When the share leaves, the coordinator must have sent its notices of all other attempts in those queues.

By R5's argument the seconder then has a record of all that can come first, so it finds what it would find after the decision. Without a forecast the seconder is asked as usual, and if one differs, all replicas are.

Both other replicas now hear the decision late. If something waits for it, they tell the coordinator. The seconder recovers the attempt if that brings nothing within four round trips, and at least 2 ms.
[The journal](forecasts.md) has the figures.

## Bundles

`coordinator/bundles.rs`, `format/body/bundle.rs`, `evaluate.rs`, `replica/executor/hold_ups.rs`

From cluster version 8 on, the requests that a node takes in one turn share an attempt if they lie in the same range, or in the same pair of ranges. Such an attempt is a *bundle*, of up to 64 *riders*.
Only those of a busy key wait for a later turn. Any transaction of up to 3 KiB may ride unless it scans, and reads ride only with reads. Votes, recovery and floors see one attempt.
Replicas run the riders in order, and each has its own part, verdict and outcome row. B1 to B3 and B6 carry safety. [The journal](bundles.md) has the figures.

- **B1 Each rider has its own version:** the attempt's, plus the rider's number. They differ in the last field, the coordinator's boot, so no other attempt's version lies between them.
- **B2 No two riders claim one id, and expiry goes by the oldest.** A resend waits for its original, or has an attempt of its own. The riders of a bundle that is invalid go on apart.
- **B3 A part names the earlier riders that it *assumes* to have committed.** Two ranges exchange their parts once, so each takes a rider to commit if it finds nothing against it.
  A later rider that has read its writes rests on that. If it was wrong, the later rider is *sent back*: it writes nothing, and gets an attempt of its own.
  Nothing is assumed through a cell on which every rider is a tally inside its window whichever of the others commit. So a declined transfer of quiet adds sends no other back.
- **B4 Limits apply to each rider.** One that reads and answers over 8 KiB in a range is sent back, as are all if the bundle's rows are over one request's limit. So no bundle is heavy.
  After a bundle that was mostly sent back, the next 16 requests for each of its riders go alone.
- **B5 Riders share a bundle only if they would be held up by the same things.** They have the same ranges, so a range that fails leaves no more keys in doubt than it would without bundles.
  They also have the same keys on which they cannot pass an attempt that may be slow: one that has other ranges, or a coordinator that hears late, or is 80 ms old.
  A coordinator sees only the queues of its own node. So a voter refuses a bundle if only some of its riders would wait for such an attempt that is 20 ms old, and names the key. The others are then bundled again.
  A bundle that meets a younger one on another node waits for it as a whole.
- **B6 A bundle's use of a cell is a tally only if every rider's is.** Its debits and its credits count apart in Q2, since any rider may fail. Its effect has each rider's delta.

Requests over three or more ranges ride only if they add exactly to one key, on which attempts have lately waited long after their decisions (`coordinator/chains.rs`). Two busy ranges let only a few attempts through in a round trip, so each must carry more.
The requests gather for as long as those attempts waited, up to 160 ms. Up to 16 then share a bundle over all their ranges, which are at most eight. B5 does not hold for it, since its riders would wait for each other anyway.

## Stars

`coordinator/stars.rs`, `coordinator/busy.rs`, `format/route.rs`, `proposer.rs`, `replica/records/siblings.rs`

The payers of a busy merchant lie in many ranges, so their requests have no pair of ranges in common. From cluster version 8 on they share a *star*: a bundle of up to 31 riders that each use two ranges, and all add quietly to one key.
That key's range is the *hub*, and has one share with all the riders. Each other range is a *spoke*. Its share has only its own riders, and its route names only itself and the hub.
The requests stay with the coordinators that their clients chose. S1 to S3 carry safety, and let a rider go on whatever becomes of the other spokes. [The journal](stars.md) has the figures.

- **S1 The hub decides.** The coordinator proposes a commit only with the votes of a quorum of every generation, but the hub alone accepts it, and there is no fast path. So a recoverer needs only a quorum of the hub,
  and proposes *invalid* unless it finds an accepted commit. A spoke's quorum can choose *invalid* only for a coordinator that has proposed nothing else, or once the star is gone at the hub (R13).
  That it is gone at one spoke proves nothing about another. The spokes witness the timestamp when they hear the decision.
- **S2 The hub rules with each spoke apart.** It sends a spoke its part and its ruling only for that spoke's riders. R6, R12 and W2 hold for each such pair as for an attempt over two ranges.
  So a rider is answered, and applied at its spoke, once those two are ready. The hub applies when it has a part or a ruling from every spoke. An orphan is ended only for the riders of the spokes that have lost it.
- **S3 Riders do not conflict at the hub.** A rider is sent back if it uses a cell that an earlier one has used, unless no rider writes that cell, or all are tallies inside their windows whichever of the others commit.
  Riders of different spokes thus pass one another only as Q2 allows.

The rest only chooses when to act. A key is *busy* at a coordinator whose attempts across ranges add to it over 200 times a second. Its requests then form a star if they have four spokes, since that takes a round trip and a sync more.
They wait for the key's next star for up to half of what the last took to be decided, or for the hub's lag, and never over 20 ms. A spoke that refuses, or has not voted after 80 ms, makes the star invalid, and the other riders go on without it.
A hub's voter refuses a star at once if only some of its riders would wait for an attempt that has other ranges (B5).

While the hub waits for a spoke that has lost its majority, what the other riders write *in the hub's range* cannot be read or replayed, and their spokes cannot finish a move.

## Delegates

`delegation.rs`, `coordinator/delegates.rs`, `replica/steps/delegate.rs`, `replica/records/role.rs`, `peers/outboxes.rs`

The direct exchange takes some sixty letters for two ranges, and in a large cluster none is shared. From cluster version 8 on, a write that needs two parts takes a third of that.

1. At the decision, the coordinator chooses two replicas of each range from those that have voted: a *delegate*, which is itself if it can be, and a *seconder*. Only they are told at once.
2. They send their parts to the coordinator alone. With two equal parts from every range (W2) it answers, and sends each delegate the ruling.
3. The delegate passes the ruling on to its fellow holders. Each evaluates the share on its own rows, applies it, and tells the delegate once that is synced.
4. The delegates tell each other, by way of the first range's, when a quorum has applied. Each then tells its fellows that the attempt is finished (R12).

A write within one range needs no ruling. Its third replica hears the decision later, and its part is spare.

A ruling from a coordinator needs no second sender, since it rests on two parts of each range. A delegate counts its voters in the attempt's record, where a restart or a loss takes their words back (R14).
It passes nothing on unless it is vouched for. Votes, notices and floors are never passed on, and nothing of a delegation is durable.

**A plain decision brings the direct exchange back**, and a replica that hears one says whatever it has withheld. So anyone may end a delegation at any time.

| who | when |
|---|---|
| the coordinator, from the start | the attempt scans, is large, has over 32 ranges, or has a holder with two folders (R19) |
| the coordinator, at the decision | a range has no two voters left. A voter *declines* with its vote if it cannot evaluate at once, if its generation is closing, or if attempts wait for each other on one of the share's cells |
| the coordinator, afterwards | one that it chose declines or abstains, or the parts take twice as long as the decision did. That is 3 to 20 ms, and four times the nodes' lag |
| a replica that awaits the ruling | a decided attempt, or a read that has its echoes (R7), has to wait behind it, or the connection to the coordinator or a fellow breaks |
| a replica other than the delegate | a fellow that lacks the decision says that something waits behind the attempt. If it is still undecided, any replica that hears this ends the delegation as soon as it comes |
| a replica that chases the attempt | the coordinator or the delegate has gone quiet, a letter was lost, or the attempt is overdue |

So a replica that is dead, slow or behind is not chosen, and one that fails just then costs a few round trips.

What nothing waits for is held back, in case a letter leaves anyway:

| at most | what |
|---|---|
| 2 ms | fences and floors while the range changes or the node's memory is a quarter full, and everything for a peer that has probed in the last 15 ms, as a read does (R7) |
| 15 ms | decisions and rulings for replicas that give no part, other fences and floors, and the sync of effects |
| 60 ms | word that an attempt is applied or finished, spare parts, and notices that no certificate needs |

A holder sends its fellows all that it has held back when attempts wait for each other on a cell, when the direct exchange begins, and when an unusual pair is chosen.
[The journal](delegates.md) has the figures.

## Expiry

`map/src/horizon.rs`, `member/planner.rs`, `floor.rs`, `replica/steps/forget.rs`

A request id has expired when its time is behind the map's *horizon*. Evaluation knows nothing of that, so replicas
with different maps still find the same parts. Instead, R8 keeps an attempt with an expired id from committing:

- A coordinator refuses such an id by the map that it would stamp the attempt from.
- Each fence (see below) carries the horizon of its replica's map, and the replica casts no more votes for ids behind it. This is part of
  the fence in every respect: it is synced, goes into the stream, and is recollected and discounted (R14).
- A replica that is current drops the rows behind a horizon H once it has followed the streams of a quorum of each open generation
  past fences with H. It keeps those from the oldest id on that an unapplied attempt claims.

Let X claim an id behind H, and commit. If its generation is not in the replica's map, it was made by a later epoch, whose horizon
is at least H, and no coordinator would have begun X. If its generation is retired, X is applied here (R11). Otherwise the quorum that voted
for X shares a member with the one that was followed, which voted before it fenced. So the replica has X's body, and has either applied X or keeps
the row for it. A copy brings everything that its source has applied, so the taker never needs a row that the source has dropped.
A peek (R7) looks at the map after it has read, and a node whose rows lack an outcome has a map whose horizon has passed it.

Fences come with attempts, and the store is told of H at checkpoints. A disk that is short of room refuses the writes that would bring on either. So its node
then fences each new horizon by itself, which the other holders follow, and tells the store at once (`member/room.rs`).

The horizon never moves back, so it must not follow a wrong clock. The founders' clocks set the first, if the clock of `tessera init` agrees with them. After that, whoever plans
the moves advances it in steps of 1/256 of the retention, towards the believed time less the retention and one step. It goes no further than
the time that this node's monotonic clock has seen the last horizon stand, and an eighth more. The change names the horizon that it
replaces, so no stretch of time counts twice. [The journal](expiry.md) has the alternatives.

An id that is over an hour ahead of the fastest clock that its coordinator knows would keep its row for too long, so it is given none (`coordinator/ahead.rs`).
Such a request only reads the row, and is refused if there is none. So a clock that is set right hides no outcome.

## Forgetting

`replica/floors.rs`, `replica/steps/forget.rs`, `floor.rs`, `replica/catch_up/backlog.rs`

A busy replica fences old ids four times a second, and a quiet one every three seconds. The system range never counts as quiet. It says so in its stream, and the others follow. A holder that
has followed a quorum past a fence knows every attempt below it that can ever commit. When those are
*finished* it has *reached* that floor. Attempts that are stuck on another range become exceptions.
Floors are kept for each generation, since a fence in one does not bind the next (**H3**).

- **R12 An attempt is finished only when it is invalid, or applied here and durably by a quorum of
  each of its other generations** (or that generation is retired), **and is forgotten only when a
  quorum has reached a floor over it.** Until then its decision and ruling stay available, so no range is left needing
  a part that nobody has (**H1**), and what is forgotten is in the rows of a majority. A replica goes on voting above every
  timestamp that it has forgotten (**H4**), so nothing can later be ordered before it.
- **R13 Forgotten is not the same as never seen.** A replica that hears of a floor which is gone
  elsewhere, and which it has not reached, is *behind*: it executes nothing until it has caught up
  (**H2**, **H9**). From another range, "gone" means that the attempt either never commits or was applied
  by a quorum here. Those who applied it accept nothing, so a quorum that accepts *invalid* afterwards
  proves the first.

Whoever forgets something that a holder lacks writes its effects to a backlog on disk, and the
straggler replays them. Past the backlog's budget it takes a copy.
A quorum first waits one to two seconds for it. A busy range spills at a pace of its own, and by degrees stops waiting for a node that is down, as does any range of a node whose memory is full.

A node that returns is sent its summaries a few ranges at a time, unless a range needs it (`replica/set/summaries.rs`). While it replays many blocks, or is crowded, a replica that is behind
ignores new attempts, for as long as the other voters are a quorum that keeps up (`replica/passive.rs`). None of this carries safety. [The journal](catching-up-at-the-peak.md) has the figures.

Two replicas must not each forget something that the other lacks. So a replica counts a peer's floor
only once it has reached that floor itself: any two quorums share a member, and whoever counted that
member's later report has everything that the other forgot. What is reached but not yet forgotten can
always be handed on from memory. If the reports of a quorum each lack something that another has, what they have
in common is forgotten, which is still a floor that each of them has reached.

A straggler cannot wait for such reports, or it would hold a whole backlog in memory. So each block names its *basis*, which is all that its source had
reached when it forgot the block. That includes the reports which the source counted, so the straggler may forget the block once it has reached the basis,
usually a block or two later. If only one holder lacked the block, the basis is the block itself. A straggler whose memory fills meanwhile takes a copy.

## Comparing replicas

`check.rs`, `dispute.rs`, `replica/checks.rs`, `replica/executor/check.rs`, `replica/steps/dispute.rs`

One replica may have a wrong row that no checksum shows. From cluster version 8 on, its first use finds it.

- **W1 Replicas compare each attempt before they forget it.** A record keeps a *check* of three 16-bit hashes, in which zero says nothing.

  | hash | covers | is zero if |
  |---|---|---|
  | effect | the ruling and the writes, with a tally as its delta | the attempt is read-only, since a withdrawal changes its ruling (Q6) |
  | rows | the rows that a writing attempt used exactly | the node has restarted since |
  | sums | the rows that it tallied, and all rows of a read-only attempt | the same, or one of them did not have just the writes with earlier timestamps |

  All three are zero for an effect that was replayed or copied. Each report of floors follows a list of the checks that its sender and its recipient have yet to compare, so a lost letter skips nothing.
  The list also has the floors' exceptions, and whatever else a block would hold. An attempt that only one of the two has applied, under floors that both have reached, is a difference too.
  A peer that seems down is sent each check only once. A replica that forgets without a straggler keeps the first 2,048 checks that the straggler has missed, and sends them when it returns.
  If a block holds an attempt on which another holder is stuck, the straggler first tries that holder's blocks.
  A replica that is not behind, and hears a quorum, replays an effect only if the lists of two replicas have it alike. Otherwise it fetches the body, and evaluates the attempt itself.

A difference opens a *dispute*, which is journaled and goes ahead of every report. Each holder adds its own check once it has applied the attempt.

- **While a dispute is open, nothing is forgotten or copied, and nobody replays its effect.** So a replica that was away evaluates the attempt on its own rows.
  After 2 s the range also *halts*: its replicas cast no votes and serve no reads. They go on executing.
- **A replica is *outvoted* if a majority of the attempt's replica set agrees on a hash that it contradicts.** In a move that is the old set, since a copy and its source are one witness.
  Disputes are settled in the order of their timestamps, because whoever has replayed a wrong effect would second its source on later attempts. A majority that lacks an attempt outvotes nobody.
- **An outvoted replica executes nothing and gives no block, patch or copy, until a whole copy has replaced its rows.** The copy's effects replace those that it remembers. This is the one copy that may undo a write (R11).
- A dispute ends without a verdict if a holder has already forgotten the attempt, or if the whole set has answered and only the rows that were read differ.
  Any other waits for an operator, who names the replica to keep. That word also brings back an outvoted replica to which nobody can give a copy.

Scans and reads of one cell (R7) are not compared. Nor is the balance under adds that always pass one another, until it changes a ruling.

## The journal

`journal.rs`, `member/checkpoint.rs`, `replica/steps/start.rs`

One journal serves all of a node's replicas, so they share its syncs. A message that reports durable state is held
until all that was journaled before it is synced, and held messages leave in order, which is all that R3 and R5 ask.
Writes reach the store only after that sync, and are absolute, so a replay may repeat them.
A running hash of all batches is in each page of the journal, and in the store beside its mark and its reach. A start compares them before it changes anything.
The install of a copy is journaled with a hash of its rows, and a replay that finds another copy under that id, or another table in it, takes the span for lost.

A vote is journaled with its body. The effect is then *short*: the timestamp, the ruling, and the values that were computed. That is so only if
the vote came after the last checkpoint, so every replay that meets a short effect has met its body. Any other effect is written whole.
The latest 64 MiB of the journal stay in memory, as a *ring*, and an ordinary attempt that is finished is remembered as two offsets into it.

A checkpoint holds the map, the boots, the fences and the floors, but no attempts. The journal is trimmed to it once the
store is flushed past it, and the few attempts from before it that are not yet forgotten are synced a second time, half a megabyte to a sync.
What was witnessed before it is saved at the same time, as one timestamp for each range. After a start a replica votes above all that it has ever witnessed.
A replay skips what lies before the checkpoint in its first batch. If that had effects, a store that lacks the batch has lost its rows.

That takes two seconds and a flush, which a node that keeps crashing never has. So a start that finds the journal untrimmed since
the last start flushes the store, and puts a checkpoint, every record and the trim into the sync that carries its boot. Nobody hears
from the node before that sync, so a replay never has more than the usual journal and one further life to read.
That sync takes at most 32 MiB of records. The rest follow at once, in pieces, while the node runs. The journal marks each record that has been written again,
so a start that finds such a checkpoint unfinished goes on with it, and even short lives finish it between them.

## Epochs and moves

`map/src/change/ranges.rs`, `amend.rs`, `member/epochs.rs`, `member/planner.rs`, `replica/change.rs`, `replica/steps/reshape.rs`, `replica/catch_up/outgoing.rs`, `replica/catch_up/incoming.rs`

The map lives in Tessera's own system range. Epoch N+1 is a transaction guarded by N, and its delta
carries the hash of map N. Deltas ride on ordinary letters and are pushed down a tree of the members.
**A letter is read only under a map at least as new as its sender's**, so a generation that is not in
the reader's map is retired. A letter also has its map's hash, and a node stops while it hears from a peer whose map is not one of those that led to its own (`member/lineage.rs`). A whole map comes with the hashes of up to 1,024 maps before it, and a node that still lacks some asks its peers.
The transaction that writes an epoch also puts the last map's hash in a row of the system range, which is kept for ever. A peer whose epoch a node does not remember is neither read nor given a map until that row has been looked up.
One replica with the peer's hash clears it, with no quorum, and two with another show a fork. Epochs of cluster version 7 have no rows. Nodes keep their hashes for 65,535 epochs, and read a peer unchecked if its map is an older one of those.
A member [confirms a removal](../../docs/internals/recovery.md#removed-nodes) by its hash for an epoch, and only while every map that has removed or given up a node is synced.
But a letter that does not show all the [seals](../../docs/internals/recovery.md#removed-nodes) of the reader's map is not read, and stops nobody. Its sender is given the map, or told that it is on another branch. A node also stops while it hears peers with more seals whose next delta does not apply to its map. A change that is proposed is refused only once that guard has shown the map to be the newest, or has timed out.
Some never get that far, and are refused on the asked node's own map, which may be old: an unknown range or node, and what `tessera range` checks before a merge or a cancel.
A member that learns of a sealed removal, and has heard that node while it heard no quorum, puts its replicas into *quarantine* (`member/hearsay.rs`, `replica/quarantine.rs`). Each is silent until the others have forgotten
all that it knew of and have given it a copy, or until it has been needed for 2 s: the others are no quorum, a coordinator refuses requests for want of voters, or a voter goes on recollecting.
A voter whose disk is whole does not wait for it. Time in which its node stands still, or hears nobody, does not count. That is no more than a longer absence, so no promise rests on it.
A change may be drafted on a later map than its author saw, so a merge names both of its ranges, and a cancel the epoch that began its move.

| step | voters | ends when |
|---|---|---|
| copying | Old | the newcomer is filled and has caught up |
| joint | Old and New; Old is closing | Old is settled |
| new | New; joint is closing | joint is settled |
| retired | New | the leaver has deleted its rows |

Any holder may ask for the next step, and each names the state that it ends, so it can be made only once. The first
replica of the system range that answers, and is not stranded, gathers such requests into one epoch. That saves conflicts and is no office:
the guard on N is what keeps two writers apart. The same one plans moves. The others plan too, every 5 to 20 s, in case it cannot reach a node that a repair or drain needs, or that the system range needs to grow.
Planners resize that range towards the size that the map calls for, and wait twice as long each time in a row that its growth was undone within 160 s.
A move is turned back for its newcomer's silence only when a majority of the replicas tell each other that for 10 s they have not heard it, or it has been stranded. Time in which a replica stood still or was stranded itself does not count. A node that is far from the system range refers its operators' changes too.

Between two folders of one node the joint step is made twice, and a joint generation may come to need only one of its sets (R19).

A split or a merge is a new
generation on the same nodes. A range stays whole until its split is retired, and is whole from the
start of its merge, so all open generations over a key belong to one range.

- **R9 At most two generations of a key are open, and they share a set.** A quorum of either has a majority of that
  set, so any two intersect, and R5 holds between attempts of different generations as it does within one.
- **R10 Fence and settle.** After a short grace, in which attempts stamped with it still commit, a
  closing generation is fenced whole. It is *settled* when a quorum of its successor has forgotten it
  whole, which by R12 covers the other ranges of its attempts too (**H1**). That quorum votes above all
  its timestamps, so no later generation can be ordered before it. Nothing waits on a fence, so
  traffic never stops: a stale coordinator is refused, gets the map with the refusal, and tries again.
- **R11 A replica executes only when it has the rows and the effects of every retired generation. A copy
  only adds** (**H6**): the source must have applied all that the taker has, the taker applies nothing
  meanwhile, and one journal entry switches it over. It keeps its own votes, promises and fences. Others have
  forgotten things on its word that it had applied them, so a copy that undid any could leave them on a minority.

A replica whose store has lost rows no longer has them in the sense of R11 (`replica/catch_up/rows.rs`). The node learns of that only as it starts, and at every
start until a copy has replaced them. Its promises are in the journal, so it goes on voting. It keeps its floors and the effects that it remembers, so
its source must still have applied all that it had, and it can hand those effects to a source that has not. It is reported as damaged until no crash can undo the copy.

A row that fails its own checksum is lost like those of a bad block, and is never served or copied.
The lost spans are *holes*, and its other rows are still what its floors and effects say. So two replicas with different holes can give each other a *patch*, which is a copy of
one hole or of a part of it. That is allowed if each has reached all that the other has forgotten, and works as the copy of a half does, below. During a merge the source may be behind in the half in which the patch does not lie. A damaged replica that every holder has long refused is stranded, so new attempts on the range are refused.

A source that is behind may still have the right rows. Whoever forgets what a holder lacks, even a lost one with a reprieve, journals where those effects wrote, as at most 64 stretches of keys, and from which floors on (`missed.rs`).
A source that has reached those floors has every forgotten write outside the stretches, and so may patch a hole there.
That holds across splits, merges and moves. The note goes on when a generation retires, and a copy brings its source's along. A replica that has missed a generation journals the *frontier* of its stale rows: for each span, the generation
and the floors at which they stopped (`frontier.rs`). It gives patches from them, but never the whole range. For the other holes, a node that starts with lost rows reads back the backlog of its earlier lives.
It uses only runs of which no block is missing. The straggler replays them, even if it has holes of its own, and is then as good a source as any.
A hole is given every write that the rest is. So a store that can read the rows again, and lays those writes over them, simply stops reporting the hole at its next start.

The halves of a merge forgot on their own, so two replicas may each be behind the other, or hold only one half. One then copies
a single half (`replica/catch_up/halves.rs`). That is allowed if, for each half, the one whose rows will last has reached all that the other
has forgotten. Whatever else only one of them has applied is still remembered, and is laid over the other's rows, so this too only adds.

A copy is one pass over the rows, with every write applied meanwhile laid on top. Writes are absolute, so the result is
the source's rows as they were when the pass ended, and it comes with that moment's floors and effects. The holders may have forgotten more by the time that it is
installed. So the source keeps those blocks in memory too, up to 64 MiB, until the taker has replayed them or has not asked for 10 s, and a copy needs no backlog (`replica/catch_up/sequel.rs`).

A taker whose copies have broken off three times asks for a *bookmark* after each chunk, which says what the source had applied by then. It stages nothing beyond the last one. After a restart the source goes on from there,
if it has applied all that the bookmark names, has forgotten nothing later, and the range is unchanged. The later effects begin the new tail (`replica/catch_up/bookmark.rs`).
A patch or a half of a merge has bookmarks too, and a source with stale rows goes on only if their frontier is still the bookmark's. A bookmark does not outlast a restart of the taker.
So while a holder is silent, a replica with at most 16 holes asks for patches first, each of which lasts once it is installed.

**A newcomer copies the replica that it replaces**, so a move gives no replica's rows a second vote, and drops nobody's. That matters if one has a wrong row that no checksum shows.
It turns to another only if the leaver is lost, damaged, lagging or slow, has been silent or has refused for 10 s, has broken off three copies, or has been outrun by the writers while neither the rate limit nor the newcomer's disk held it back.
A newcomer that has copied a replica which stays first has the voters compare the whole range, page by page (`replica/catch_up/vetting.rs`). If they outvote its source, it is outvoted too, and takes another copy.
It skips this while a replica is down, lost or being replaced as damaged, and gives it up if no majority bears out one page within 30 s.

The taker's disk sets the pace, and **writers are never slowed for a copy**. The writes go first, and the rows get what is left, within a rate limit that a
node's copies share equally. Rows travel in pieces of 32 KiB. A node's copies, in and out, together have only as many on the link as an empty path holds at that
limit, so a vote never waits behind much (`replica/catch_up/window.rs`). A source that is far too slow is left, once (`replica/catch_up/source.rs`).
One whose rows stop coming is left after 10 s, and after twice as long each further time. The copy is given up if the taker
runs short of room twice in the same quarter of the range, if 64 MiB of writes pile up for it beyond those of its largest transaction, or if the pass has read twice what the range was known to hold,
while the writes have come to 256 MiB more than that. A newcomer then has its move turned back. The range
remembers that (`map/src/setback.rs`), and the planner tries each other node before it begins again, after a pause that doubles. A voter in that state asks the autopilot to replace it.
Once a source's copy has been outrun, or a move has been turned back for that, later copies of that range may pass the rate limit, by as much as makes their rows twice their writes. So the limit alone keeps no range from moving.

## Cuts

`backup.rs`, `backup/`, `replica/resolution.rs`, and the crate `changelog`

The *cut* at a time is every transaction with a lower timestamp. Conflicting transactions run in the order of their versions, so a cut is what running them one at a time leaves, and none is half in it.
It is no prefix in real time: of two transactions that share no key, the one that was answered first may have the higher timestamp.
While the map names an [archive](../../docs/backup.md), each node appends its store's writes to a *change log*, and ships that. Rules marked **C** carry the archive's safety. [The journal](cuts.md) has the alternatives.

- **C1 A filled replica is *resolved* up to the least floor or exception of its open generations.** A timestamp is never below its id, so every write below that is applied here, and a later generation votes above the fence.
  The replica *marks* a time in the log once a quorum has reported it, and no dispute is open. So its writes have been compared (W1).
- **C2 Fences also follow the clock.** Each holder fences its ranges at the last whole *tick* that is 250 ms old, by the median of the clocks. Such a fence takes the place of none that a range raises for its attempts.
  A replica whose log is 250 ms old also fences past the start of that log, which the clocks may not reach for long.
  While timestamps lead that median by over 3 s, which no one failure domain can cause, ticks and the archive's lag go by the timestamps. A node that learns of the lead from its replicas tells all members, and each that knows tells a random peer every 250 ms or tick.
  An idle range with a straggler forgets only once in 64 ticks, since each time leaves a block to replay.
- **C3 "Now" comes from quorums.** A current holder of each range probes as for a read (R7), and names a time above all that it knows of. The cut at the highest of those has all that was answered or read before the question.
  If that is over a second ahead of the clocks, all holders are told to fence there.
- **C4 A log is whole only where its own marks say so.** A span's first mark names a time above every write so far, and the log counts from there up to the last mark. A copy, a patch, the clearing of the rows or the resumption of a halted range ends that stretch, and the next mark begins another.
  So any end of a log is a sound log. It is synced before the journal is trimmed, and is dropped at a start unless the journal's hash shows that the replay goes on from its last batch.
  Files that an unresolved span holds back beyond half the log's budget are *parked* in the archive. The system range's writes are never logged, so no seal goes with them.
- **C5 A *slice* is every write to some keys in some times, with the values that they have in the order of versions.** The sums of tallies that passed one another are put right from their deltas (Q4). Any two replicas thus make the same slice, and a repeat does no harm.
  Each holder ships what it does not know to be archived, and tells the others. It leaves the latest times to a holder that ranks before it, until that one is down, lags, or has shipped nothing for a tick and half a second.
  A replica in quarantine ships nothing, and when it gives up its rows, all that it has logged of them is void.
- **C6 A *base* is rows that are read with no snapshot.** Each chunk has all that was resolved before it was read, and nothing above what its replica knows of afterwards. The slices between those times are laid over it.
  It is refused unless the replica was current before and after, with the same rows.
- **C7 A restored cluster begins with a cut's rows, versions and outcomes.** Founders load them into sealed copies while they are candidates, and each one's first batch installs those. A founder that has none is not filled, and takes a copy.
  Every map names the cut. Each replica votes above its time, and ids that are older than the highest horizon of its base are refused, so no id of the cut runs again.

No writer waits for the log. It drops its oldest files once they are archived, beyond 8 GiB, after an error, and while less than one and a half times the disk's reserve is free.
A copy brings no log. Instead a leaver keeps its own and ships it, and a newcomer gets its vote only once a quorum is resolved up to the start of its log, or after a tick and 10 s.
The archive has a *gap* only where no log that had those writes is left, and at each resumption.

## Disks and clocks that lie

`trust/boot.rs`, `applicant.rs`, `member/boots.rs`, `member/arrivals.rs`, `member/set_back.rs`, `replica/restart/recollection.rs`, `trust/marks.rs`, `clock.rs`

- **R14 A node that may have lost a promise does not vote until it is bound by that promise again, or is a new member.**
  R3 counts on a disk to keep what it has synced. These things stand in where it has not, and
  [promises.md](../../docs/promises.md#8-a-node-with-a-bad-disk-does-not-vote-r14) has the cases that are left.
  - *Vouching.* Each start adds a random boot to a chain. Peers sync the boot, and remember how far its journal came.
    A replica does nothing until a majority of each of its sets has vouched for the chain, and that includes a set that it enters later. Until then it ends its stream, so that its echoes serve no read. A node whose journal is empty,
    corrupt, or older than a peer remembers, joins as a new member and is filled by ordinary moves.
  - *Recollection* repairs a rollback too short for anyone to prove. A starting replica asks the other holders for their
    votes, accepts, promises and fences, and does likewise, as if those requests had reached it late. Any replica may do that,
    and every quorum that it was in has one of the others in it. It waits for ever for a majority and for whoever is up, and for the rest until a second after it had that majority.
    That last is so only for a disk that is whole, as the next point says. A newcomer
    that is no voter waits only for a quorum that is not recollecting too, which would know of a step that had made it one.
    It waits for the body of each attempt that it owes a vote; those of undecided attempts, which may have only one voter, come with the answer.
    A lost vote may have completed the fast path, so it votes for the id if it may have done so before, and every voter that answered has or may have. That is told by a
    replica's *marks*, which say for each cell what its journal shows it to have witnessed. They miss nothing, so a vote for an id above them breaks no promise. And whatever it
    lost, it had voted above them, so an id that is not above them never took the fast path. They are journaled at the start, and outlast further starts.
    A decision that it takes on is journaled too, with the ruling, since it may have accepted or applied the attempt and said so (R13). For the same
    reason every replica remembers an invalid attempt for as long as a committed one.
    A lost *fence* may have shown a holder that the attempt is invalid. So if a peer has fenced it without voting, the replica
    *abstains*: the attempt goes into its stream, as if a vote had been lost, but no proposer may count that as a vote.
  - *The anchor* (`anchor.rs` in `crates/node`) is the node's own sighting of itself, in memory outside the disk. It is raised after each sync, before anything reports that sync. A disk is *whole* if its last boot
    is the anchor's and reaches its position, *suspect* if it is short of the anchor or a copy, and otherwise *unproven*. A voter whose disk is not whole ends its recollection only when whole peers that meet every majority of
    each set have answered, or all voters have; if it is suspect, those that are not must meet every majority. The doubt belongs to each replica, is journaled with the boot, and outlasts starts, so that a life which was unproven launders nothing.
    A replica that is made after the start is suspect, since an old disk does not know all its ranges. A voter is not needed if the doubted disk's own map has it as lost: whoever read a later word of this node had that map, and had discounted the lost one.
    That does not hold if the lost one has a reprieve (R18). It may have run since, even while its heir did, if their address [has led to two machines](../bugs/one-address-two-machines.md).
    A doubt that spans several starts excuses a voter only if each does.
    A replica that is no voter under a map can have lost only later votes, so it goes by that map, however old its doubt is.
  - *A clean stop* leaves a *token* as the last fact of its journal (`trust/token.rs`), from cluster version 8 on. The next start *uses it up* by a guarded write to its member's row in the system range, and then needs no anchor.
    A start that finds it used by a boot which its disk lacks is suspect. Until it is used up, every start from that disk needs its witnesses, even with its anchor or the word for reboots, so that a snapshot which uses it later is exposed.
    The stop first announces it in a batch that the anchor covers, which binds in the same way and proves nothing. The next start is an arrival. A life that is unproven, or has an unused token, leaves none.
    A disk journals the tokens that it has used. If a witness later shows another start from one of those stops, the disk is set aside, but no range in which tokens count halts, since that start cannot have voted unseen.
    Tokens count only in ranges of clients' keys that have a set of at most three. [The journal](clean-stops.md) has the argument.
  - *Arrivals.* An anchor says nothing of a life on another machine. So a start that is not whole is an *arrival*, which every node journals and passes on, whoever has met it. A life that hears of one which its disk has missed
    is suspect from then on, and all its replicas recollect again. A replica that has taken the place of a witness thus keeps a folder that was left behind from voting.
    An arrival that only a removed node has told of is withheld during the quarantine, and dropped once a quorum without its member has been heard.
    A disk whose own arrival has the highest rank, which only a lie can bring about, is suspect at every start.
  - *A machine that is set back with its memory* goes on in the same boot. So a node journals in which batch it last heard each peer, and that peer keeps the number with its sighting. Only the peer's own letters raise it, so the first of them shows a set-back,
    however long the journal has grown. The node then halts each range in which it makes a quorum without such a witness, and sets its disk aside.
    A peer that it had not heard shows it by *postmarks* (`trust/trail.rs`): the number and the time of the last letter in each unbroken run that it has had. The node keeps those of its own unanswered letters, and both journal them with their sightings.
    Such a peer may have read both histories, so it spares no range the halt.
  - *A restore that the hypervisor reports* counts as a reboot (`node/src/vmclock.rs`). Each thread reads the machine's generation counter after it has made its output, and before that goes to a peer, a client or the journal.
    If the counter has changed, the process ends without a sync. The anchor holds the counter, and proves nothing under another value. No real device was tried.
  - *One life at a time.* A peer adopts a restarted node's boot only from a letter which says that this boot has heard from it, and so runs at the member's address. It holds earlier letters until then.
    A member may start at a new address (`member/addresses.rs`). A peer reads its letters, and answers there, only once it has probed the old one for a second and finds that member down.
    An operator's word of trust names a life, and no other life obeys it. A word that names none is refused.
    An operator can take back a disk that a witness had set aside. That is a ruling of its own, which names the life that set the disk aside, so it holds only once. Its next boot then leaps ahead in number, and peers hold no earlier boot against it.
  - *Discounting.* Recollection binds a replica by what its peers had done until then, and no more. So what it said before the
    restart must not make a quorum with what they say afterwards. Letters name the boots that their sender has met, and whoever
    learns of a new one stops counting that node's earlier answers, notices and floors, and gives up the fast path of attempts in flight there.
    A node may have lost having met a boot, so while it recollects it takes on those that it is told of.
  - *Halting* (`replica/restart/standing.rs`) is for a rollback that a witness shows only after the replica has gone on without it. The node tells the
    range's other holders before it sets its disk aside, and they do nothing more until an operator has the range resume. So does a replica that hears two decisions for one attempt.
    An attempt that such a range has lost may be committed in others, and wait there for its part. These *orphans* are reported, and the operator's command ends them with no effect.
- **R16 Nothing automatic gives up a disk that a majority needs** (`map/src/change/majority.rs`). A node on an empty folder, `tessera check`
  and a move that only removes a replica all take a vote from some ranges. The node that writes such a change first asks those ranges' other
  replicas, and makes it only if a majority of each set has just said that it holds its rows and may vote.
- **R17 Old data makes way only if a majority without it holds it** (`member/room.rs`). A node that is short of room asks the other holders which ranges they
  have in full and keep up with, and for their floors. A range is *held elsewhere* if a quorum of each open generation has answered within two seconds, and has reached all that this
  node has reached and all that any of them knows to be forgotten. A voter whose copy has twice found no room then drops its rows, and goes on as one that has missed a generation (R11).
  One with holes does so only if the copy would fit in their place. While it asks, it tells nobody that it holds them. The files of a damaged store, and the disks that were set aside, go when that is so of every range whose rows the node lacks, and of every range of its former selves.
- **R18 A disk that was given up can come back for as long as its member holds a range** (`member/reprieve.rs`). Being lost takes no vote away; only moves do. So a lost member with a *reprieve*
  is only a replica that was down, and R14 judges its disk, for which its peers keep what they saw of it. They hear it once it has a map that shows the loss, and write to it only then. They skip a letter's number when they do, since it may have run all along, and must see that its streams are broken (R5). It needs no change of the map to vote, since the system range may be
  what waits for it. It asks for its name back, and its heir then gets a reprieve in its turn. A disk that an operator has condemned may have wrong rows, so it is set aside, and comes back only at an operator's word. There is no reprieve after
  `tessera node disown --force`, or once the name is removed. A system range of three is never the first range to pass to an heir.
- **R19 Nothing needs two folders of one node at once** (`map/src/change/ranges.rs`, `replica/chase.rs`). Only one of them can run, so with another replica dead, whatever needed both would wait for ever.
  - *A joint generation spares a set once the map has ruled that set out.* The voters stay the same, so R1 and R4 hold. A node with an older map asks for both sets, so every quorum that anyone counts has a majority of the set that is left (R9).
  - *Back.* A joint step that is turned back spares the new set, which will never vote alone. Between two folders, the planner turns it back if the node has returned to the first, or if another replica is lost and the rest are no quorum.
    Once the node has returned, the map lets the step end in no other way.
  - *Forward.* The old set cannot simply be spared in the last step. The new set may have voted for an attempt before it heard of a later write of the old generation, and those votes alone would commit it below that write.
    So a move between two folders makes the joint step twice. The second joint generation begins when the old one is settled, and then every majority of the new set votes above that (R10). It spares the old set in the last step.
  - *An attempt whose ranges need different folders is finished in turns.* A quorum of one generation that was complete before a node with two folders restarted is not discounted, whether it has answered a recovery or has applied the attempt: the node recollects from the rest of it (R14).
    While a range of the attempt waits for a folder, its recovery is left to a voter that has only one, and is not outbid for as long as it repeats its request, which it sends even to those that have answered. A holder that has finished the attempt says so to fellow holders that ask, since one folder never hears from the other.

  A system range of three that is in its own joint step cannot be turned back, since that is a change of the map. So it passes to a node with one folder instead of the heir, if one is up and crowds no zone.
- **R15 A node never answers for a retired generation**, even if the range returns to it (**H7**). Its empty memory would pass
  for "never voted", and R4 would make a committed attempt invalid. So it says "gone", and the
  map that retires the generation is in the journal before the rows are deleted.
- Clocks affect speed and retention, never order. Each *failure domain* has one vote on the time: each zone, or with fewer than
  three zones each host, or on a single host each node. A node believes its own clock if that is within 2 s of the median vote, and otherwise the median.
  Of two votes the lower wins, since a refusal tells a slow node how far to go, while a fast one would drag all along. A node that has heard no other domain
  since it started believes no clock, and goes by the horizon and the timestamps that it sees. It takes no time from letters that have piled up,
  unless it has no other. If most clocks were ahead and have been set right, timestamps run an eighth slower until the clocks have caught up.

## Overload and slowness

`flow/admission.rs`, which lists the whole policy, `flow/`, `timing/admission.rs`, `timing/lag.rs`, `peers/liveness.rs`, `context/peers.rs` and `context/lag.rs`

Nothing here carries safety. Each measure delays a request, refuses it before it has an attempt, withholds a vote, or
drops a letter, and a slow network could do as much. They are there because an attempt, once voted for, holds up its keys
until it is seen through. [The journal](overload.md) has what went wrong without them.

**Windows and lines.** A coordinator bounds its calls under way by a *window*, and further requests wait in a *line*. It always has one for its own node, and one for a range or a key while that is crowded.
Each answer that took longer than a target shrinks the window by up to a quarter of a call, and each that took less widens it. [The journal](windows-and-lines.md) has the measurements.

| window for | exists | target | least size |
|---|---|---|---|
| the node | always | 50 ms while its letters wait on average over 1 ms and a fifth of a round, and otherwise 125 ms | 64, and otherwise 512 |
| a range | once its quorum lags and an answer is late, or a call has lacked its votes for 80 ms and two round trips | 80 ms, while its quorum lags | 64 at its replicas, and 1 elsewhere |
| a key's writers | once an exact writer's answer is late, or a replica has refused one | 50 ms, plus twice what the call took to be decided | 1 |

For a call with a timeout, the target of a node or a range is at least an eighth of that, up to 250 ms.

A line goes in order. Once its oldest has waited 250 ms, and for 250 ms after it has refused a request, it serves its newest first. Timeouts over a second, shorter ones, and requests without one take turns.
A request that has had its turn in one line keeps that while it waits in another. One with more than three ranges waits for room in only one of them, and counts there as having a timeout of 5 s if it names none.

**Refusals.**

| where | when | what happens |
|---|---|---|
| a line | an eighth of the request's timeout is left, or less than calls now take there. At the node that is twice the mean, if 64 are under way | the request is refused |
| a line | a request without a timeout has waited 500 ms for the node, or 40 ms if another was refused within 250 ms, or 40 ms for a range or key | it is refused |
| server | a request without a timeout has waited 500 ms for room for its answer, when the node refuses another such of its connection as overload | it is refused |
| a line | 4,096 wait for the node, or 2,048 for all ranges and keys together | the oldest of the longest line is refused |
| a line | 128 calls have stalled on a range or key since its last answer | one request a second is let through |
| coordinator | the request resends a transaction that has an attempt here, or asks for its outcome (`coordinator/repeats.rs`) | up to four such wait for that outcome, even without room. If the first call fails, or after 500 ms, each goes on by itself |
| coordinator | 8,192 calls are inside, with those that have stalled | the request is refused |
| coordinator | the request takes over 4 KiB, and those that are moving take 20 MiB, or 40 MiB with those that have stalled | the request is refused |
| coordinator | its own replica of the range is catching up, and the others can serve | the client is sent to another node |
| coordinator | a range has no quorum that answers and is not stranded, or the quorum's letters have piled up | the request is refused, in the second case after up to 250 ms |
| coordinator | the request scans, and at each node that would read a range for it, 16 scans have been at the store for 10 ms. Every letter says whether that is so at its sender | the request is refused. One that also writes is refused only from 256 such scans |
| coordinator | the request scans and does not write, and such requests have half of the room for moving ones | the request is refused |
| coordinator | the voters that have said that their disks have room for such a share are no quorum | the request is refused, except in the system range |
| coordinator | the attempt reaches many ranges, and the shares of others that do have taken 128 MiB. Each keeps its part for twice as long again as it took, and at least 250 ms | the request is refused. A scan that is being widened waits |
| replica | a key's queue is 2 s deep, or is long and has served no writer for 250 ms, or the attempt would lengthen a chain through several cells or scans | no vote |
| replica | the coordinator's round trip is over half a second, a quorum's is under a quarter of that, and it has an undecided attempt here | no vote, except in the system range |
| replica | the node's memory for attempts is full, or its store is far behind | no vote, except in the system range. A node whose memory is full keeps four places in each range, and eight more for attempts of several ranges that have won the draw below |
| replica | the share takes over 4 KiB, the replica remembers another such of the same or a later period of two fences, and the node's records, unstored writes, unsent results and blocks on their way to the backlog together take over 160 MiB (`flow/admission/bulk.rs`) | the same. In each period one more share is let in, whose attempt has several ranges and whose route was drawn by lot, alike at all replicas |
| replica | the share takes over 1 KiB and up to 4 KiB, the replica has taken 40 KiB of such in this period, and that sum is over 200 MiB | the same, with the same draw |
| replica | the share is smaller, the replica has taken 32 KiB of such in this period, and that sum is over 320 MiB | the same, without a draw |
| replica | its disk is busy, it is catching up or outpaced, and the others are a quorum | the same |
| replica | its disk has under half of its reserve left, and the share may grow a key; or under a quarter, and it writes at all | the same, and in silence if the others have room. It then fetches no body either. It replays no block, and falls behind until it has room (`replica/room.rs`) |
| node | a sync has not finished for a second, or its disk is full | it neither reads letters nor writes any, seems dead, and catches up later |

What an attempt loads, computes and sends shows only after its votes, so that is paced and not refused (`flow/admission/weight.rs`). A share is *heavy* if it reads over 2 KiB divided by its attempt's ranges, and over 512 bytes.
It waits at the front of its queues while 16 MiB of heavy writes have yet to reach the store, 16 MiB of results wait for its coordinator, or 16 MiB of rows are being loaded a second time.
Heavy writes also slow down as the records take more memory, in which such writes count three times, and ranges take turns at them. A heavy attempt keeps only its part while it waits for its other ranges, and is then evaluated again.
A node keeps 64 MiB of rows that its store has, whether it loaded or wrote them, and of any others remembers only the size until their attempt is ready. Large results and fetched bodies leave for a peer 8 MiB at a time,
and the next go when it has echoed a probe (`context/window.rs`). None of these waits for another attempt, and light attempts wait for none of them.

A replica is *stranded* while it waits for an absent witness, its range has halted, it is in quarantine, it has no room for what it has missed, or it has heard no quorum of the range for 2 s (`replica/stranded.rs`).
Each letter lists the ranges in which its sender is stranded, and coordinators do not count on its vote there. It also refuses to vote for any attempt over several ranges,
which would otherwise stay in doubt, and hold its keys in the healthy ones.
A replica that only hears no quorum, but hears a voter that is not stranded, is *carried*, and its vote does count. That voter executes, and the carried one replays
what it has reached, and forgets what it has forgotten. So a majority of five works as long as one of them hears the others.

A scan that has waited for 5 s is fenced, and then holds up no more writers (R6).
Time alone would not do, since a coordinator that was paused might still take results from a replica that has meanwhile replayed later writes.

A call has *stalled* when it is 250 ms old and its peers' round trips do not explain that. It then takes no room from
requests for other ranges and keys, so [trouble in one place stays there](bystanders.md).

A message that no sound node writes, such as one with a timestamp at the end of time, counts as lost with the rest of its letter (`format/message/possible.rs`). A copy is given up if it has a row without a version, or an outcome that does not decode. Maps that decode are not checked.

A node's *lag* is the least that the oldest letter of any turn has waited in the last 10 to 20 ms. Under 10 ms it counts as none, and over a second as one second. A node is *crowded* for 250 ms after a lag of 20 ms.
From cluster version 8 on, every letter of a node that lags says so. [Lag explains lateness](lag.md):

- A replica leaves an attempt alone for 16 times the lag of its own node, or of the slowest quorum that it deals with. While one of those nodes is crowded, it leaves one that holds up nobody for 250 ms.
  Neither holds in the system range, or once the coordinator's connection has broken.
- With the shares, a coordinator tells an attempt's other ranges of the one whose quorum lags most. That counts for this attempt alone, for two seconds, and only until a quorum of that range is heard.
- A replica's own fences stay twice its node's lag behind the clock, so that it still votes for the attempts that wait to be read.
- A peer may be silent for four times the two nodes' lags together, up to a second.
- A block is awaited for a second, plus twice those lags or twice the round trip.
- While either is crowded, the probes for late attempts back off, unless either has a stranded replica. No other probe does.

A node also measures its *round*, which is how long a quorum's votes usually take, up to 40 ms. It waits at least one round for the last vote, and three for a delegate or a silent peer.
It leaves an attempt that holds up nobody alone for eight. [The journal](../measurements/peak-on-separate-machines.md) has what that gains on a slow network.

There are no heartbeats. Whoever waits for a peer probes it, and the peer is as silent as that probe is old.
