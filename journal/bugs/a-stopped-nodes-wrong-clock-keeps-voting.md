# A stopped node's wrong clock kept voting

Status: fixed.

**Found by** an independent, model-run test of the core. `9552655c` has it too.

**How it showed.** A node was stopped while its clock was an hour ahead. Later another's clock was ahead for three seconds. Timestamps jumped by an hour, and every payment with a deadline was declined.

**Cause.** A sample that dissents is taken again, but a stopped node never answers. Its last sample stayed, and made a majority with the next wrong clock.

**Fix.** A sample that is ahead of the median is dropped once it is three seconds old. Samples that agree stay, since they hold back the next wrong clock.

**Cost.** If the silent node was the only right one, its vote is lost too. It was already outvoted.

**What it missed.** An independent, model-run test of this fix showed two variations, which [a later rule](clocks-that-are-wrong-in-turn-make-a-majority.md) ends.

**Test.** `a_stopped_nodes_wrong_clock_does_not_side_with_the_next_one`, and the script `a-stopped-nodes-wrong-clock-lets-the-next-one-end-every-hold.py`.
