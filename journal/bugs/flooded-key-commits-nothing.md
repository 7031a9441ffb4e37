# A flooded key commits nothing when its replicas are far apart

Status: fixed.

This is mended for one coordinator, and open for several. It costs progress, and no answer is wrong. It was seen only in the simulator.

**How it showed.** One key was sent 500 writes a second, with 70 ms for each hop or 200 ms for each sync. After the first 40 to 70, none was committed for seconds on end, and all were refused as overloaded. That was so with and without
[the smaller room for hot keys](resends-keep-slow-nodes-overloaded.md). With that room, the flood also took all of its 32 places. Another key that had been jammed for a moment then had half to two thirds of its 20 writes a second refused, for 5 s or more.

**Cause,** by reading. A queue whose front is older than 80 ms takes no more than nine writers. Each replica gives a place that comes free to the next attempt that reaches it. Under a flood that is another one at each replica, so no attempt has a quorum.
An attempt that is refused holds its one place until the decision comes, and the next is chosen in the same way.

**Fix.** A coordinator counts the writers of each hot key, and lets in only eight more than its answers have earned. That is about what the queue takes, so the replicas see the same few attempts, and the rest of the room is left to other hot keys.

**What is left.** Three coordinators still send three times as many, and each replica hears its own node first. With 100 ms for each hop and 100 writes a second through each replica, none is committed after the first 27,
with or without the bound above. With 70 ms, the bound lets a few through. The four places that [a full node](refused-attempts-fill-the-reserve.md) keeps for a range seem to be lost in the same way:
with one node dead and 30 ms for each hop, some scripts got no write through them, with or without the draw. A cure needs the replicas to choose alike, as by a lot that is drawn from the attempt's id, which was not built.

**Cost.** For 5 s after a jam, a coordinator whose answers take over an eighth of a second has about eight writers of that key under way. In one script with 40 ms for each hop, that committed about 60 writes a second.
Without any smaller room it had committed about 115, though unevenly. A call keeps a list of its hot keys. No format changes.

**Tests.** `a_flooded_key_on_slow_disks_still_commits` in `schedules/hold_ups.rs`, with the mutant `bug-flooded-key`. `a_key_that_is_flooded_through_all_its_distant_replicas_still_commits` is expected to fail.
So is `a_range_that_is_flooded_through_its_full_and_distant_replicas_still_commits` in `schedules/bystanders.rs`, for the four places. Of 500 writes a second to different keys, none commits in ten seconds. With all three replicas up, 12 do.

**A second reader** looked for a count of writers that is never given back, by reading and in 100 random scripts that flooded one key, and sent requests over several ranges, while nodes were killed and paused. In each, every coordinator could write the key again afterwards, and no answer was wrong.
