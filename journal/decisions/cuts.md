# Cuts: the cluster's half of a continuous backup

Status: current.

## The problem

[The archive's library](archive-library.md) could tile slices and bases, but nothing made them. A node has to know for which keys and times it has *every* write,
through moves, copies, restarts and damage, without a leader, and without a further message or sync for a transaction. [The protocol](../../docs/internals/moves.md#cuts) has the rules.

## Decisions

The options in the last column come from the first design, and were not built unless a figure is given.

| decision | why | instead of |
|---|---|---|
| The log's own marks say where it is whole | A mark names the time above all writes so far. So turning the log on, a copy, a trim, the budget, a full disk and damage are one case: the log begins later. Nothing is added to the journal | A start for each span, which each of those events must raise |
| A copy brings no log. A leaver ships its own, and a newcomer waits for its vote until the logs overlap | A log may be 8 GiB of all a node's ranges, and would have to be filtered into each copy, with its estimate, bookmarks and hash | A log that travels |
| A mark needs a quorum's reports | Reports follow the checks. With its own floors alone, a replica with a wrong row shipped what it computed from it (`C1-uncompared`) | The replica's own floors; or the forgotten ones, which wait one to two seconds for a dead node |
| A replay repeats no marks | It knows neither the holes nor the highest timestamp. So the log syncs a span's first and last mark by itself | A mark for each replayed floor |
| Sums are put right pair by pair, reading backwards | Only a tally whose row has a later version needs it. Its memory goes by the slice, even if a tally was stuck for an hour | Sorting all lines to the log's end by cell |
| A resumption is a real gap of at least a nanosecond | A merge joins two ranges' times of resumption, and replicas hear of one at different moments, so slices that carried it would disagree | That time in every slice |
| Each holder ships what it does not know to be archived | One rule covers the handover, leavers, lost letters and the times that the usual shipper lacks | A shipper, and a time after which others step in |
| Each chunk of a base stands alone | The protocol keeps no state between chunks, and the node chooses and paces the parts | Parts that the protocol begins, ends and abandons |
| The log is a crate over a trait of files | The simulator runs it, with its checksums and its recovery | A model of it in the simulator |

## What failed

- **A tick's fence starved a range's own rounds.** A round leaves its fence to a peer that has just raised one. With clocks behind the attempts, ticks raised a useless fence
  before every round, and nothing was forgotten: 16 of the first 600 seeds.
- **Asking for a cut dragged time ahead.** Marks were always rounded to ticks, so a cut ahead of the clocks was rounded up, and the next question began from there: 1 of 1,000 seeds.
  Floors that are ahead of the clocks are no longer rounded.
- **A wrong row was shipped.** The guess was that a quorum's reports imply compared checks. But a peer that seemed down was sent reports without checks, and counted them. A script showed it at its first run.
- **A jump of the clocks by 37 hours was shipped a tick at a time.** A slice now runs on to the next write.
- Without the newcomer's wait, six quick moves leave a gap (`C4-hasty-newcomer`).
- The simulator was wrong twice about gaps. It dropped the shipping under way when an epilogue began, and it took a first mark for logged that a crash had kept from the store.

## Figures

In 1,500 seeds with an archive, under all faults, 741,000 marks, 217,000 slices with 1.2 million writes, 80,000 chunks of bases and 48,000 cuts were all true.
So were 61,000 slices in 400 seeds with quiet adds. Each of 29 mutants fails the script that names it.

Of 4,347 checks at the end of a storm, in seeds with sound logs and no halt, 32 found a gap. Each ended where a voter's log began: when the archive was set, or after that voter's copy.
The second kind is the price of a log that does not travel. In one that was traced, all holders but one took copies within half a second, and that one died.
Those seeds often have no backlog, so that every straggler copies.

In simulated time, with a tick of a second, the archive of idle ranges lags by less than two seconds, and by less than three when any holder loses power.
[The backup's journal](shipping.md) has the figures of real processes. While no archive is set there is no timer, message or file. A turn looks at two empty lists, and a batch of the store takes one lock; that was not timed.

## A second reading of the simulator's checks

The check for gaps had been loosened three times after failing seeds, and the check that the archive catches up once. Someone who had written none of this judged each.

| loosened | verdict | now |
|---|---|---|
| A run with a halt may have any gap | The check was wrong, since a resumption is a gap on purpose. But the excuse was too wide | Only a gap that contains a resumption of its own keys is excused |
| A gap may end where any voter's log began | The gaps are real, and are the price of a log that does not travel. The excuse was wrong both ways. It went by time alone, which idle ranges share, and one copy was enough. And it failed 2 of 1,500 seeds. In the one that was traced, all three holders' disks were wiped while the archive was away | Two nodes that should have logged those keys must have copied them as voters since, or be gone with their disks. With fewer than three replicas, one is enough |
| A first mark counts only once it is logged | The check was wrong. A mark that a crash keeps from the log begins nothing | It stays |
| The archive need not reach a cut that is ahead of the clocks, if there may be a gap | **The system was wrong**, as below | The excuse is gone |

**Nothing fenced a range past the start of a new log but the clocks.** A new generation has only a tick's fence, so while timestamps are ahead of the clocks, an idle range was not resolved beyond a write of a retired generation.
Each newcomer then gave up waiting after 11 s. After four ordinary moves no log covered that write, with every disk and the archive sound. With right clocks and a tick of a minute, a second move waited for the next tick, 13 s in the script.
A replica now fences past the start of its own log (`C2-start-unfenced`), and that move takes under a second. It waits 250 ms first, as for any fence, so that no attempt under way is refused.

**`backup start` waited for the clocks too.** On real nodes whose clocks were set back by an hour, it had not ended after 100 s. That fence cures it on an idle cluster. But a busy range's base ends after the time that the command was given,
and only a question has the idle ranges fenced that far. So the command asks again every five seconds.

Without the excuse, 1 of 900 seeds still failed. The logs' budget had left a gap up to the very cut, which no replica knows, so nothing followed it. A question now has the ranges fenced just past its cut.
Both remedies were removed once [ticks followed the timestamps](ticks.md).

*Can one lost disk leave a gap?* None was found. A script loses each of a move's four disks at each of 16 moments, under load, with no backlog and the archive away.
*Can a gap open with no disk lost?* Yes. A stuck attempt holds the marks, and each copy or patch ends a log at its last mark. If all three replicas take one meanwhile, the gap stays. A script shows it, and two are harmless.

Two guesses were wrong. A replica that restarts between a wrong write and the comparison was outvoted in all nine stories, and shipped nothing wrong. And moves of a range with no write in them left no gap, since each log began exactly at the last fence.

## What is open

- What is archived is remembered only by running holders. After all have restarted, they ship what is left in their logs again.
- A wrong balance under adds that always pass one another is not compared, and so can be shipped. After a resumption, too, replicas may differ until they are compared, and a base has one's rows.
- A node that a removed one has deceived ships until its quarantine begins. Only the archive's readers can then find that slices differ. [What it has not shipped by then is void](parking.md#a-false-log-outlived-the-quarantine).
- A start reads the heads of the whole log, about 5 KB for each second of it at 100 ranges, and its last 64 MiB. That was not timed on a full log.
