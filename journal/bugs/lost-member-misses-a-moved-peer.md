# A lost member never found a peer that had moved

Status: fixed.

Seed 405 of `run --renumber` showed it. No release had it.

**How it shows.** A range needs a disk that was given up and has come back, and a replica that has a new address. The system range needs them too, so the map cannot change. The two never exchange a letter, and the range waits for ever.

**Cause.** Peers write to a lost member only once they have heard from it (R18). It wrote to the old address, and only a node that had itself moved asked where the others were.

**Fix.** A lost member asks too.

**Cost.** Two small questions in each gossip period, for as long as a lost member runs.

**Test.** `a_disk_that_was_given_up_finds_a_peer_that_has_moved_while_the_map_cannot_change`, with the mutant `R18-moved-peer`.
