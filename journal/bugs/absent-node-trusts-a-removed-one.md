# A node that was away during a removal still trusts the removed node's key

Status: fixed in part.

The removed node can no longer stop the other members by a fork, or have them change the map. Nor do its lies reach them, if they can do without the member that it deceived until that has [fresh copies](absent-node-passes-on-lies.md). The rest of this bug is open.

**How it showed.** Under TLS, n3 is down while n4 is removed. Whoever has the key of n4 reaches n3 before any member does, and gives it a forged map.
- If that map makes n3 the only replica of a range, n3 answers a client with a balance that was spent while it was away.
- If the map has an epoch that the others have had too, they take it for a fork, and all that hear from n3 stop until it is stopped.

By reading, the removed node could also vote, propose and ask for changes of the map through n3, as a member that lies could. It cannot give the others a map, or undo its removal.
A removed node that runs Tessera's own code does none of this.

**Cause.** Members trust each other, and n3 takes n4 for one.

**Why no check of n3's can mend it.** Take a range on n1, n3 and n4. In one history n1 is dead, nobody was removed, and n3 restarts beside n4: they are a majority, and must serve.
In the other, n4 was replaced and removed while n3 was down, and sends n3 the same bytes while n1 is slow. Nothing that n3 sees differs, so it serves in both or in neither.

**Fixes that would not do.** These were thought through, and not built.
- Having a restarted node wait for two peers, or for the system range, would stop a range whenever one node restarts beside a dead one. It would not help a node that was only cut off.
- A lease on the map would let time decide answers, and stop all ranges when the system range is out.
- Refusing a removal while a member is away would leave the stolen key good everywhere.
- Maps signed by a majority would stop the forged map, but not false votes and rows. That takes a protocol that tolerates members who lie.

**What was done.**
- Every letter shows the seals of its sender's map: their sum, or all of them to a peer that has lacked one. A letter that does not show all the reader's seals is not read, and is no evidence of a fork (`member/lineage.rs`).
  So nothing that n3 says under a forged map reaches the members that know of the removal, and nor does what it says under its old one.
- n3 stops when it hears from one of them, and raises the alarm for a fork. It is told so if its map contradicts theirs. If its epoch is as high as theirs it sees that for itself, since no later map lacks a seal.
  It does not give up its disk by itself, because in a true fork its branch may be the one with the confirmed writes.
- A node that learns of a sealed removal drops the changes that peers have asked it to write. It used to draft them again on the true map, so n4 could have had any node disowned.
- `tessera node remove` names the members that have not confirmed the removal, and says to replace the authority before they return.
- Two other ways were closed: the removed node could [learn its seal](seal-leaks-to-a-waiting-call.md), and [fill a starting node's memory](unheard-frames-fill-memory.md).

**Cost.** A letter has 2 more bytes, or 11 once a node has been removed under TLS. The letters that are on their way when such a removal spreads are lost, which costs their attempts a resend. The command can take four seconds longer while a member is frozen.
In a true fork, a branch that has a seal which the other lacks goes on, and only the other stops. If each has one, neither stops, and each shows the other's nodes as down.

**What is left.** Until n3 hears from a member, it can be made to give wrong answers, as proved above. A forged map that has a seal of its own, or lacks the others, keeps n3 from ever stopping, though nobody listens to it.

n4 can also leave n3's map alone, and tell it false rows, decisions or restarts. n3 used to pass those on once it had the true map, and still does if its ranges need it. No rule can mend all of that while votes are not signed, clocks decide nothing, and a range commits with any majority that its coordinator reaches.
Take a range on n1, n2 and n3, with the system range on other nodes, in which n2 hears nothing for a while, and n3 hears only n4. In one history n4 has a write decided by n1 and n3, and confirms it. Then n4 is removed, and the disk of n1 dies.
In the other, that disk dies and n4 is removed first, and whoever has its key sends n3 the same bytes. In both, n1 is heard by n4 alone. When n2 and n3 meet again, they know the same in both histories. They must serve, and keep the write, in the first, so they keep it in the second.
The same holds for rows that n4 gave as the last replica to have them, and for a restart of which n4 was the only witness. Signed votes would expose a decision that was made up, but not false rows, or a false vote of n4's own.

A second reader found that this argument holds, once it names its third premise, and that it proves less than it first claimed. Two designs need neither signatures nor clocks, and each gives up some of [promise 7](../../docs/promises.md#7-progress-with-a-majority-refusal-without).
Replicas could tell each other their votes before a write is confirmed, which costs a round, and stops a bare majority that has a broken link. Or n2 and n3 could wait for an operator whenever something rests on the word of a removed node alone.
Nor does the argument cover the case in which n1 and n2 both live, and could be asked. That case [has been mended](absent-node-passes-on-lies.md).

Another mend would be for n3 to give up its disk if it has heard from n4 since the removal. But n3 cannot tell when it heard, except by a clock, and an honest n4 that returns unaware would cost the disk of every such member,
perhaps of a range's majority. That would risk confirmed writes in a run with no intruder, so it was not built. Replacing the authority before n3 returns closes all of this.

**Tests.** In `crates/tessera/tests/commands/revocation.rs`, `a_removed_node_does_not_stop_the_cluster_through_one_that_was_away` and `a_node_that_was_given_a_map_far_ahead_stops…` pass, and
`a_removed_node_makes_one_that_was_away_give_a_stale_answer` is expected to fail. `testing/sim/tests/schedules/forks.rs` has the scripts for the four mutants `seal-…`.

**A second reader's verdict.** The rule stands, with two mends: [an old disk could be shut out](old-disk-never-gets-the-seal.md), and [a forged map could come by the seal](forged-hash-gets-the-seal.md).
A node that has missed three removals returns on a sound, an old and an empty disk, though its first answers are lost.
The simulator can now seal its removals (`testing/sim/tests/seals.rs`). A machine whose name is refused as spent takes a new one, as an operator would give it. With only that change, seeds 0 to 999 pass with sealed removals,
so a spent name explains the failures of an earlier trial. So do 2,000 seeds with many more drains and joins, which sealed about 10,000 removals.

**A forged map with a seal of its own.** `a_node_whose_forged_map_has_a_seal_of_its_own_stops_when_it_hears_from_a_member` in `forks.rs` is expected to fail, and no rule can make it pass. Its two clusters are both true runs,
which differ in the node that they removed, and only the test calls one of them forged. A rule that stops the reader in one, and not in the other, fails the same test with the names exchanged.
Nor does it help to count the members that n3 hears on each side. The forged map may remove every true member under a seal. n3 then sees exactly what it would in a true history in which those nodes were removed
and their keys were stolen, and there it must refuse them, however many they are.
`a_node_whose_forged_map_has_removed_members_stops_when_it_hears_from_them` in `forged_maps.rs` plays such a map, and is expected to fail.

**A newcomer with the removed node among its seeds.** It has no map, so it takes whichever that seed gives it. On real processes, a map that made it the only replica of a range had it tell a client that a key was absent.
`a_removed_node_makes_a_newcomer_that_has_it_as_a_seed_give_a_wrong_answer` in `revocation.rs` is expected to fail. While it hears no other seed, the newcomer sees what it would if n4 were still a member.
To wait for a second seed would keep a node out whenever only one is up, and would [fail against two removed nodes](removed-node-takes-over.md), so that was not built.
