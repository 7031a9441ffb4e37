# A node had a map without the hashes of those before it, and missed a fork

Status: fixed.

This is what was left of [the forked map](forked-map.md). A part of it is still open.

**How it showed.** A node of the branch that is behind writes to one that is ahead. No alarm is raised, and it takes the newer map, if the node that is ahead
- has just joined, and has not yet been answered when it asked for the hashes;
- has taken a whole map from a letter whose messages it did not read, as when the writer had restarted meanwhile;
- or has restarted, and is over 1,024 epochs ahead. The horizon alone makes up to 256 epochs in each retention period.

**Cause.** The hashes travelled apart from the map, and a checkpoint kept few.

**Fix.** A whole map and the hashes that lead to it are taken in one step (`member/lineage.rs`). An invitation carries them, and they are in a newcomer's first checkpoint. Those in a letter are taken with its map, whether or not
the letter is read. A node keeps the hashes of 65,535 earlier epochs, in memory and in its checkpoint. They stay under a twentieth of the bytes after which a checkpoint is due, so a disk of under 1.5 GiB has fewer.
Asking remains for a node that still lacks some, 1,024 at a time. Only the hashes that came are journaled, and no longer the whole list.

**Cost.** There is one more kind of envelope, in wire version 8. The folder's format is the same. Once a cluster has had that many epochs, a node has 1 MiB of hashes in memory, or twice that with spare capacity, and about 800 KB in each checkpoint and each invitation.
A newcomer is answered each time that it applies, so on a slow link it is sent about ten invitations, and its first letters wait behind them.
On real processes at epoch 66,501, a join took 0.3 s on loopback, 0.5 s through a relay of 100 Mbit/s, 8 s at 10 Mbit/s and 60 s at 1 Mbit/s. Each was tried once.

**Tests.** `lineage.rs` with the mutants `map-fork-invited`, `map-fork-unread` and `map-fork-joined`, and `a_fork_is_found_after_a_thousand_epochs_and_a_restart` in `forks.rs`. Each was played only in the simulator.

**A second reader** brought four real nodes past 65,535 epochs. A newcomer then joined, was killed and started three times, and invited another with a quota of 256 MiB, which was killed five times. Each start took at most a third of a second,
and the whole cluster was resumed in 2 s. An invitation is far below the limit on a frame and the budget for strangers. The corpus of `frame` has three invitations of the new kind.

**What is left.** A peer that is further behind than the hashes reach is not checked. `a_fork_is_found_after_more_epochs_than_a_node_keeps_hashes_of` is expected to fail.

No bounded record of hashes can close that. The other branch may have left this one at any epoch, and have ended one epoch later. So the node that is ahead must tell the true map of every past epoch from another,
which takes at least a bit for each. These other ways were thought through, and not built.
- Keeping every hash would make memory and checkpoints grow for ever, by over a gigabyte a year at one move a second.
- Keeping every thousandth hash finds only a branch that is long enough to reach one.
- Stopping for a peer that cannot be checked would make a long absence need an operator. Giving up that peer's disk could lose confirmed writes in a run with no fork.
- Recording in the map each epoch that follows an operator's word would still grow, though slowly, and would miss a fork that began with no word, as after a machine was set back with its memory.
