# What the simulator does to messages, and how we know that it can find bugs

Status: current.

**Problem.** The rules about forgetting and copying fail only when one range of a transaction stays
in doubt while another moves on. Loss and partitions seldom arrange that, since they slow both.

**What it does.** Each seed enables a random few of its faults, so that much still goes right. Besides
the faults of real networks, disks and clocks, it singles things out: one attempt, one range's share
of an attempt, one kind of message, or the next node to answer, sync or take a rare path. Every write
of every replica goes into one ledger, so a wrong value fails at the turn that wrote it.

**Options for singling out messages.**

1. *Take a message out and deliver it later.* Built first. A node ignores an envelope that others
   have overtaken, so this only lost the message. A rule that holds now stalls the link from there on.
2. *Take out any message but a notice, unseen.* 8 of 6,000 seeds then left a range joint for good. The
   one that was looked at had lost `Progress` messages at the end of its storm, with no gap to show
   it, which no transport can do. With option 3 there were none in 12,000.
3. *Take out only messages about an attempt; any other takes its envelope with it.* Chosen.

**Rules broken on purpose**, one line each, to see that seeds notice:

| broken | seeds that failed | how it showed |
|---|---|---|
| R1: a quorum takes the fast path | over 60 of 2,000 | an assertion, lost writes, two maps for one epoch |
| R3: replies do not wait for the sync | 5 of 2,000 | a skipped append, an assertion, an outcome written twice |
| R7: a read asks nobody | 80 of 2,000 | stale reads, an outcome that vanished, a cycle |
| R12: forget without the other ranges | 6 of 6,000 | a skipped append, a duplicated write, no progress |
| H6: a copy may undo | 14 of 6,000 | replicas that differ, a stale read, a cycle |

With nothing broken, 2 of those 6,000 seeds failed at the time, both by making no progress.

**A wrong guess.** Stalls of a whole attempt, for as long as any other fault, were thought enough. In
2,000 seeds they gave no wrong answer for R12 or H6. The last two rows were measured after adding
stalls of one range's share that last for much of a run. R3 and R12 are still caught only about once
in a thousand seeds, so they need scripts as well.

**Cost.** A seed takes about 13,000 steps and 2.4 s of simulated time. 60,000 seeds took 28 ms of CPU
each, on a machine that was busy with other work.

    cargo run --release -p tessera-sim -- run --seeds 0..100000
    cargo run --release -p tessera-sim -- trace 3185 --topic fault,map,client
