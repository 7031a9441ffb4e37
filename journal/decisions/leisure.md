# A quiet range is in no hurry to forget

Status: current.

**Problem.** On 1,000 nodes a transfer cost 52 letters, of which about a dozen carry it. The rest are its range's round of forgetting:
probes, fences, and two reports of floors from each replica to each, with three syncs on each replica. A busy range shares a round among
hundreds of transfers. At Larkspur's size a range has ten a second, and on our test of 3,000 ranges less than one.

**Options.**

- *A longer fence period for all.* A busy range would remember twelve times as much, and a move waits for rounds.
- *Rounds for a whole node, or a pair of nodes.* The floors would still be each range's, and replica sets differ. Not built.
- **A longer period only where it is free.** A range with under 32 records waits three seconds more. It does not if it is moving, if a
  stream is broken or a straggler waited for, or if the node is short of memory. It also skips the probes of a round in which it fenced,
  since the answers to a fence show a lost letter just as well.

The condition is looked at after every turn, so a range that becomes busy has its round at once.

**Price.** A lone transfer is forgotten after about seven seconds instead of one. Nothing waits for that.

**What it gave.** With 250 nodes at 0.7 transfers a second on each range, a node sent 72 to 85 letters a second instead of 160, and synced 19 times
instead of 33. Other changes of that day share in it. **It did nothing for the figure that set us off**: those 52 letters were counted at one transfer in
15 s on each range, so each still has a round to itself, and they are now 56.

**What it cost the simulator.** A storm lasts 3 to 19 rounds, counted without leisure, and seeds have few attempts. So in the seeds that drew
a long leisure, little was forgotten while faults lasted, and forgetting is where the deep bugs were. Stretching those storms would thin out
their attempts and faults, or, at the same density, take about eight times as long. Instead such a seed is run a second time without
leisure. That is no easier by construction, and a seed takes 48 ms instead of 33. The lopsided merge, which waits for forgetting, now allows for leisure.
