# Every epoch's hash is kept

Status: current.

**Problem.** A node judged a peer's map by the hashes in its own memory, at most 65,535. A peer on another branch that was further behind was read, and took the newer map with no alarm.
`a_fork_is_found_after_more_epochs_than_a_node_keeps_hashes_of` showed it as an expected failure. Those hashes also took up to 800 KB of each checkpoint and invitation.

**Options.**

| option | verdict |
|---|---|
| every node keeps every hash | about 12.5 bytes for each epoch in every checkpoint, for ever. Not built |
| a skip list | a branch may begin and end between two kept hashes. Not built |
| rows of the system range, read by a transaction | a node that returns would need that range's quorum, which may need that node. Not built |
| the same rows, appended to | each epoch would journal the whole row again. Not built |
| **one row for each epoch, read from any one replica's store** | built. A row never changes, so a stale replica is right or silent |

**Rule.** From cluster version 8 the transaction that writes an epoch puts the last map's hash under `\xffhash` and that epoch. A letter from an epoch that the reader does not remember waits, and the reader asks all holders of the system range.

My first draft believed the first answer. But a node that has found a fork reads no letters, so one wrong row would have stopped it for good, deaf to the four right answers. Now one match clears the peer, and a fork takes two replicas.
With only one replica up, a forked peer is shut out without an alarm.

**What was deleted.** Nodes keep 1,024 hashes of version 8. Epochs of version 7 have no rows, since the older build does not write them. Nodes keep those for 65,535 epochs as before, so the fields stay, and an upgraded cluster's checkpoints shrink only as those age.
Copying them into rows at `finalize` would have been one transaction of 65,535 writes, resting on one node's memory, for peers that have been away since before the upgrade. It was not built, so the old limit stays for such a peer.

**Cost.**

| | before | now |
|---|---|---|
| hashes in a checkpoint or invitation after 70,000 epochs | about 800 KB, calculated | 12 to 13.5 KB, held by a test |
| the system range, for each epoch | | one more write, with 21 bytes of key and value |
| a letter under the reader's own map | one comparison | the same |
| a node that is over 1,024 epochs behind | read at once | each peer asks each system replica, and waits for the first match |

The last row is a new wait: such a node does not serve while every replica of the system range is down. Its ranges' other replicas go on.

**Tests.** The expected failure passes with its story unchanged. It stays one at version 7. Four more scripts, three unit tests for the epochs before an upgrade, and the five mutants `map-hash-*`.
I had expected the older scripts to stay as sharp. But a lookup takes under 1 ms of simulated time, and found the fork for the mutants `map-fork-joined` and `seal-missed`, which survived. The scripts about other ways to find a fork now lose the lookups.
`map-hash-alone` survived at first too, because its script's own rule held back the wrong answer.
An expected failure in `revocation.rs` stopped showing its wrong answer, since the deceived newcomer had no hash for the removed node's epoch, and never read it. That closes nothing: a thief can send the hash along, as the test now does.
