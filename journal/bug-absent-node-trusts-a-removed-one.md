# A node that was away during a removal still trusts the removed node's key

This bug is open.

**How it shows.** Under TLS, n3 is down while n4 is removed. Whoever has the key of n4 reaches n3 before any member does, and gives it a forged map.
- If that map makes n3 the only replica of a range, n3 answers a client with a balance that was spent while it was away.
- If the map has an epoch that the others have had too, they take it for a fork, and all that hear from n3 stop until it is stopped.

By reading, the removed node can also vote, propose and ask for changes of the map through n3, as a member that lies could. It cannot give the others a map, or undo its removal.
A removed node that runs Tessera's own code does none of this.

**Cause.** Members trust each other, and n3 takes n4 for one.

**Why no check of n3's can mend it.** Take a range on n1, n3 and n4. In one history n1 is dead, nobody was removed, and n3 restarts beside n4: they are a majority, and must serve.
In the other, n4 was replaced and removed while n3 was down, and sends n3 the same bytes while n1 is slow. Nothing that n3 sees differs, so it serves in both or in neither.

**Fixes that would not do.** These were thought through, and not built.
- Having a restarted node wait for two peers, or for the system range, would stop a range whenever one node restarts beside a dead one. It would not help a node that was only cut off.
- A lease on the map would let time decide answers, and stop all ranges when the system range is out.
- Refusing a removal while a member is away would leave the stolen key good everywhere.
- Maps signed by a majority would stop the forged map, but not false votes and rows. That takes a protocol that tolerates members who lie.

**What was done.** Under TLS, `tessera node remove` names the members that have not confirmed the removal, and says to replace the authority before they return. That can add four seconds to the command while a member is frozen.
Two ways in which the removed node could do more were closed: it could [learn its seal](bug-seal-leaks-to-a-waiting-call.md), and [fill a starting node's memory](bug-unheard-frames-fill-memory.md).

**Tests.** `a_removed_node_makes_one_that_was_away_give_a_stale_answer` and `a_removed_node_stops_the_cluster_through_one_that_was_away` in
`crates/tessera/tests/commands/revocation.rs` are expected to fail.
