# Copies that never slow a writer

Status: current.

**Problem.** A copy was made to end by refusing a share of its range's writes. On separate machines, with 2 MB/s of writes, a newcomer's
link of 12.5 MB/s cost 11% of the transfers, and one of 6 MB/s cost 63%, for a move that nobody needed. Each case that the brake got wrong had
been given a rule of its own: for a link that only faltered, for writers that wanted most of it, for a straggler, for turns at the rate limit.

**The choice.** A node that cannot take a range's writes during the copy could not take them as a replica either. So there is nothing
to gain by slowing the writers, even for a repair. The writes now go first, the rows get what is left, and a copy that cannot end is given up.

| on one busy machine, one run each | with the brake | now |
|---|---|---|
| 5,000 transfers/s beside a copy at 3 MiB/s | 468 a second commit | 4,991 |
| a newcomer without room, at 1,000 transfers/s | 20 seconds in which under a tenth commit | none; turned back, saying why |
| `--copy-rate 64`, corrected three seconds later | the copy stands for hours | it goes on at once |
| the drain of a node whose disk is failing | 17 minutes to go | 33 ranges in 6.7 s, against 16 in 3.1 s from a healthy node |

**When a copy cannot end.** Either 64 MiB of writes wait at the source, which bounds its memory, or the writes have come to twice the rows and
256 MiB. At first "the rows" were the store's estimate of the range. The simulator's estimate leaves out what is not flushed, and moves that would have ended
in a few seconds were turned back. A real estimate can be far off too, so the rows that have really been read now count if they are more.

**The taker decides.** The source could propose the turning back itself, but a voter that cannot catch up needs the same verdict, and so does a
taker without room. So the source only tells the taker that it was outrun, and the taker has one field for why it is no good. A newcomer turns
its move back with that, and a voter asks to be replaced. A taker that loses its place in the backlog straight after a copy is too slow as well.
A newcomer used to be made a voter ten seconds after its copy even if it was still behind. Now it must at least be level with what the others have forgotten.

**Who is tried next.** Remembering only the last failure would alternate between two bad nodes beside a good one. The range keeps a short list in the map,
so `status` and `range move` can say why, and any planner skips those nodes. When none is left the range rests, an alert is raised, and a new round begins after ten
seconds, then twenty, up to ten minutes. We considered having the newcomer wait before its copy, which needs no timer in the planner. But the range
would be busy with that move meanwhile, and could be neither repaired nor given to a new node. The list also made one rule needless: the planner
used to pass over its best target one time in eight, lest that be dead.

**A slow source.** Three ways were weighed, and only the last was built.

1. Ask two sources, and keep the one whose first pieces come first. That sends more when things are late, and a first chunk from the cache proves little.
2. Leave a source whenever under a sixteenth has come in two seconds. That needs no figure in bytes, but in a drain among four nodes on cloud volumes
   a healthy source gives each of its copies about 12 MB/s, so every copy of a gigabyte would be begun three times.
3. Leave it if all its copies together get under a thirty-second of the rate limit, while the taker's disk is idle. Each piece says how many copies
   share the source, which keeps one that is merely busy from being left. No source is left twice, and after that the fastest is taken.

**Not built: resuming a copy.** Another source's writes would not join up with the first one's, and what a newcomer has staged is not durable. A
broken copy begins again. A broken *connection* no longer breaks it, and a newcomer's restart no longer ends the move.
