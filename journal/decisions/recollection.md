# Repairing a short rollback, since it cannot be detected

Status: current.

**Problem.** R14 found an old disk by its witnesses, which journal what they have seen every 250 ms. So if all nodes lose
power and one disk comes back without its last syncs, or with its last group damaged, nobody can tell. A script showed it:
1 and 2 acknowledge a write, both restart, 2 a millisecond older, and a quorum of 2 and 3 misses the write. We had written this
down as a limit. But it takes only one bad disk and one power cut, and three replicas should bear that.

**Options.** Only the last was built.

- *Journal sightings in every batch.* This narrows the gap to one sync, and that sync is the one most likely to be lost.
  A vote that was lost looks exactly like one that was never cast, since its peers sync at the same time as it does.
- *Answer only when a peer has synced the sighting.* That closes it, for another sync and another hop in every transaction.
- *Do not count a restarted node in quorums for old attempts.* After a power cut that leaves no quorum, and it needs a second set
  of rules for recovery, streams and floors.
- **Recollect.** A replica that starts takes on its peers' votes, accepts, promises and fences, as if the requests had come late.
  Any replica may do that, so it adds no case to the other rules. It costs a round trip at each start and nothing afterwards.

Two things do not follow from "as if they had come late":

- A lost vote may have completed the fast path, and a late vote would be higher. So if a quorum of the other voters voted for the id,
  so does the replica. They are a quorum without it, so nothing is ordered wrongly. (This rule has [since changed](marks.md).)
- A coordinator may hold an answer from before the restart, and add to it one that a peer gives after the recollection. So letters
  name the boots that their sender has met, and answers from earlier boots are discounted. This is the *crash vector* of Michael,
  Ports, Sharma and Szekeres, "Recovering shared objects without stable storage".

**How we know.** The simulator has a new fault, `relapse`: a disk loses up to one fence period while most or all other nodes
crash. Three scripts tell the cases above, each with a mutant.

**Wrong guess.** To keep the exchange small we first skipped attempts that a quorum of the others had *applied*. Seed 8229 lost
a write within 40,000 seeds: a replica can apply an attempt that it never voted for, and then its stream does not name it.
The others must have voted for it as well.

Review found three more, which seeds cannot, since a relapsed disk always finds its peers within reach. We asked that *all* others
had voted for the id, so one absent node of five had an attempt decided twice. We discounted answers but not notices, so an old
boot's notice completed a certificate. And bodies were asked for by the tick, 1,024 a second, while the range waited.

**A second wrong guess**, about the same shortcut: that such an attempt needs nothing at all from us, since every quorum of our range hears
of it. But a recoverer in *another* range needs only one replica of ours to say that it never voted. Seed 40325131, one in a million, called an
answered transaction invalid. The replica now takes on the decision, which needs no body.

**Noticed.** Recollection also covers H8, since any majority holds the timestamp that a crash would take from a witness. The
journal entry that H8 asks for is kept all the same.

**A third wrong guess** was that a witness which goes down after its answer is as good as one that never answered. It is not: the
replica then *knows* of a vote that may be all that is left of an acknowledged write. There were three ways to get the body.

- *Wait for the witness.* Safe, but the death of one node at the wrong moment would stop a range that has a majority.
- *Send every body with the answer.* A peer remembers some 2.5 s of attempts for a replica that is away, and nearly none of those
  bodies is needed. That would be paid at every restart, on the ranges that can least afford it.
- **Both, each where it is cheap.** A committed attempt has a voter in every majority, so waiting for its body holds up nothing
  unless a disk really lost it. Only undecided attempts can be known to one node alone. Those are few, and come with the answer, up to 1 MiB.

**A lost vote for the fast path, with one of three away.** The one peer voted for the id and cannot say whether all did. Voting higher
may move an acknowledged write; voting for the id may slip it under something that this replica has witnessed. For a while it voted for the id only if its disk showed
nothing as high, for fear that a slip in finer marks would give wrong answers after *ordinary* restarts. That left a known way to reorder a write, so it now has [exact marks](marks.md).

**"As if the requests had come late" was wrong too**, in one case. A late request meets the replica's fence, and if the disk has lost
that fence, a vote revives what a floor elsewhere has ruled out. Casting no vote is no better: had a vote been lost instead, an accept
that rests on it may be on its way, and the stream must name the attempt. The replica cannot tell which it lost, so it does what is right
in both: the attempt goes into its stream, and proposers are told that it has no vote.

**Seeds were too kind.** After a `relapse` the peers had time to settle every doubt among themselves before the old disk came back, and
then stayed up. The fault `ordeal` keeps them apart, lets each go once its answer has arrived, and pauses or restarts the victim. On
`c2e8757`, which had neither the abstention nor a wait that leaves out the node's own pauses, `--only ordeal,stalled-attempts` gave three
wrong answers in 30,000 seeds. With both it gave none in 60,000. That is still rare, so scripts remain the guard.

**How long to wait for a witness.** A fixed second was wrong: seed 100107188 lost a write to a witness that answered every probe and had one slow sync.

- *Infer the lost vote.* An accepted commit with no voter in sight shows that the replica must have voted. Not built: it covers only attempts
  that reached an accept, and with five replicas answers from different moments could raise it falsely.
- **Wait for whoever is up, and a second for the rest.** It has a price. With one of three restarted, a range made no commit for 1.1 to 1.4 s beside a frozen
  node, but for 3.4 to 6.5 s beside one that talks and cannot hear.

**What a witness must remember.** It used to drop an invalid attempt on reaching a floor over it, and so had nothing to tell a peer that had lost its accept.

- *Keep those that it accepted as invalid.* Tried first. A script then showed the same for a bare promise.
- *Keep those with any ballot.* That passed the scripts, but a replica that had only recollected the decision would be a poor witness in its turn.
- **Keep them all until they are forgotten**, like committed ones. Three of the next 2,000 seeds then stuck, because the records that refusals leave kept a
  full node full. Those without a body no longer count against its memory.

**What is left** takes an old disk and an absent replica at once, which is two failures of three, with nobody in reach who counted the lost vote.
