# A quarantine ended though nobody needed its replica

Status: fixed.

These were found by a second reader of [the calls for a replica in quarantine](quarantine-ignores-a-need.md).

**How it showed.** n3 has a false row from a removed node, and is in [quarantine](absent-node-passes-on-lies.md) while it takes a copy. It went back to work, and a client read that row, if
- n1 and n2 were killed and started in turn, a few seconds apart;
- or n3 was cut off again for 5 s.

A pause of n3 for 15 s before its copy had begun ended the quarantine too.

**Cause.** A replica that starts asks every holder once, before it can have heard of the quarantine. All calls were counted together, so two such questions looked like one need that had lasted 2 s.
And n3 counted time in which it heard nobody, or stood still, as time in which the others were no quorum or could give no copy.

**Fix.** The calls of each recollection are timed by themselves, by its nonce (`replica/quarantine.rs`). The replica's patience begins anew after it has stood still for 2 s, and while its node hears nobody
and it is no quorum by itself. It could do nothing in that time anyway.

**Cost.** A replica in quarantine whose node has heard nobody comes back up to 2 s after the first other replica does, where it would have been back already. Its node is not ready meanwhile.

**Tests.** The three tests `a_quarantine_outlasts_…` in `lies.rs`, with the mutants `quarantine-starts`, `quarantine-cut-off` and `quarantine-paused`. Only the simulator can make up such rows.

**What else was read.** A voter with a whole disk does not wait for a replica in quarantine, and no fault was found in that. It learns of the quarantine only from a letter that has already been checked for a sighting or an arrival
that would expose its disk, and it still needs the answers of a majority. In a script with five replicas, a start that waited for a dead one did not end the quarantine.
A disk that an operator has trusted counts as whole, so it too goes on without that answer, as it would if the replica were absent.

**A later reader** looked for a quarantine that never ends, and found none. A replica in quarantine ticks all the time, so only a real standstill counts as one, and calls end the quarantine whatever its patience says.
`false_alarms.rs` now plays a replica that dies while n3 is cut off, and one that is dead while n3 keeps pausing.

**What is left.** Two refused requests that lie 2 to 10 s apart still count as a lasting need, since a client may retry that slowly. One that retries more slowly still is refused until the copy ends.
