# Forgetting without a leader, and catching up

Status: current.

**Problem.** A replica must drop its records within a second or so, with a node dead, and while attempts are
stuck on some other range. Whoever missed them must catch up at the cost of what it missed.

**Floors.** We considered a round run by one replica, which asks for fences and reports and hands out the
result. That needs an owner, a takeover and lists of attempts. With [streams](streams.md) a fence is a notice, and
each holder works out its own floor. Closing a generation is the same fence with no bound, so a move needs no
mechanism of its own, and no driver.

We first meant a floor to cover whatever was applied, with records lingering until the other ranges were done.
That is two kinds of forgetting. Making a floor wait for the other ranges leaves one, and settling a generation
is then right by construction.

**Catching up.** Options:

1. *Read the journal.* It is shared by all ranges, so 300 ranges would each scan all of it.
2. *Keep a log of every write.* It doubles what a healthy node writes.
3. *Write a block only when forgetting something that a holder lacks* (chosen). A healthy cluster writes nothing.
   The blocks are scratch, never synced; if they are gone, the straggler takes a copy.

**Wrong guesses.**

- We proved that two replicas never each *forget* something that the other lacks, and thought that ruled out
  two survivors that cannot help each other. But a third can forget both things, tell them, and die. Both were
  then behind, and neither had written a block (seed 3185 of the first 20,000). A replica now makes a block on
  request from what it has reached and still remembers. Review then found that a replica without rows must not
  forget at all, since it cannot give a copy in place of its blocks.
- Blocks were in the order of application, which a restart does not preserve. Timestamp order needs no
  bookkeeping and is always right.
- Whatever was unfinished one round after a fence became an exception. Under overload that is thousands of
  attempts that are merely slow, and comparing the lists took 20 to 29% of the core thread, which made more
  of them slow. Now only an attempt that is stuck for a second is an exception, and the floor stops short of the rest.
