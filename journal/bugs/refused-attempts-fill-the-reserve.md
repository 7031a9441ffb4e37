# Refused attempts took all the room that a full node keeps for each range

Status: fixed.

**How it showed.** `tessera-sim trace 600082057` ends in "a request never ends", at `dc6d3aa`. One node of three is dead, the records may take 8 KiB, and twelve clients keep resending reads of several ranges.
They are refused as overloaded for 58 s. No answer is wrong. The seed passes with a limit of 16 KiB.

**Cause.** A node whose records are over their limit still has room for four bodies in each range (`admission/votes.rs`). An attempt that finds room in only some of its ranges is refused, but keeps those places until it is forgotten.
With a replica dead, that takes the wait for a straggler, and an attempt needs room on both of the others. The next attempt takes each place as it comes free, so those of all ranges are never free at once.
With so small a limit, the refused attempts also keep the records over it.

**How far it reaches.** In a script, clients sent 50 reads of four ranges a second, with one node dead. Of the last 500, none was answered with a limit of 8 KiB, 83 with 64 KiB, and all with 1 MiB. The limit that ships is 1 GiB.
So a real node must be kept full by something else, or by large bodies, which use the same four places. That has not been tried on real processes.

**Fix.** A full node uses [the draw that large shares have](wide-requests-lose-to-streams.md). The routes that ask in one period draw lots, which come out the same in every range, and the winner has a place in each of them in the next.
A range keeps eight more places for those winners. An invalid attempt could instead give up its place, but then its body must go too, and nothing shows that no replica will ask for it.

**What a second reader found.** At first the winners also counted against the four places of all other attempts, and an attempt of one range is in no draw. With one node dead and 150 ms for each sync, two wide reads a second kept more than four
bodies in every range, and two writes in 1,500 to a single range got through, where 46 had without the draw. The winners' places are now their own. Four of them were too few, since the wide reads then fell from 20 in ten seconds to about 5, and one place for all others let only 12 writes through. With places of their own, 41 do.
`the_winners_of_draws_leave_room_for_writers_of_one_range` shows it, with the mutant `bug-winners-places`.

**Cost.** A full node can hold twelve bodies in each range, where it held four. Attempts over several ranges still get through only about twice a second while it is full. No format changes.

**Test.** `a_node_whose_records_are_full_still_answers_some_reads_of_several_ranges` in `testing/sim/tests/schedules/bystanders.rs`, with the mutant `bug-full-draw`. Seed 600082057 now passes. The bug was never seen on real processes.

**A later reader** tried to leave the winners' places taken for good, in 100 random scripts that flooded one key, and sent requests over several ranges, while nodes were killed and paused. In about half of them every node was full. Writes got through again afterwards in all, and no answer was wrong.
