# Whoever may still listen to a thief is given up

Status: current.

**Problem.** A member that has missed a removal believes the removed node's key. The quarantine holds back some of what it is told, but a made-up halt, fence or timestamp is always passed on, as the expected failures in `lies.rs` show.

**Options.** A rule for each kind of lie has no end. A lease from the system range would stop every range while that one is out. Signed maps stop no false vote.
So `tessera node remove --stolen` gives up the disk of every member that does not confirm, and nobody reads its letters again. The quarantine stays, for plain removals.

**What a confirmation is.** A plain removal accepts any epoch that is high enough, which a forged map has. Comparing the members' newest hashes would never end while ranges move.
So the command names an epoch, and the member answers with its number and its hash for that epoch. A thief cannot know that hash, which depends on the seal. The member answers only once every map that shuts a node out is synced.
A map that only adds a seal, as for a node that was disowned first, used to wait for another sync, and now starts one.

**No new change of the map.** `Condemn` is refused if a range needs the disk, but leaves a way back. `Disown` leaves none, but checks nothing. One after the other they do both, so the command needs no new cluster version.
It first checks all the silent members together, so that it spends no disk on a removal that must fail. A member of the older build cannot confirm, and the command then fails without giving it up. That was tried with the older binary.

**Two things that the first plan lacked.** A lost member that may still come back has missed the removal too, so it is asked like the rest.
And a command used to take any newer map from any member, which could be the forged one. It now takes only maps that keep the seals that it has seen.

**Cost.** Nothing on a transfer's path. On 12 nodes under TLS the command took 0.06 s with all members up. A silent member costs 10 s and a refill.
With a paused member that shared a range with the node that had just been disowned, it failed after 21 s and gave up nothing.

**Tests.** In the simulator, a member that is given up passes on no vote, restart, arrival, row, fence, time or halt, and a confirmation outlasts a power cut (the mutants `stolen-*`).
On real processes, the hash's comparison, the repetition and the check of majorities were taken out, and a test in `stolen.rs` failed for each. Without the last, the cluster's own check still refused the disk.

**What is left.** The thief's deeds before the command ends, a deceived node's own clients, and a newcomer that has the thief among its seeds. The command also believes the first map that it is given, so `--addr` must not name a deceived node.
