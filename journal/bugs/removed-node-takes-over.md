# A removed node took the cluster over through a newcomer

Status: fixed.

**How it showed.** Under TLS, whoever had the key of a removed node dialled any node that had just started with an empty disk. It read that node's
token with `Identify`, and sent it an invitation with a forged map, a thousand epochs ahead. The newcomer joined that map and passed it on under its own good
certificate. Every member adopted it, and the removal was undone.

**Cause.** A node without a map trusted every node's certificate, and showed its token to all of them. A member took any map with a higher epoch.

**Fix.** There are three parts.
- A node without a map hears only the nodes that it has dialled itself, which are its seeds (`node/src/peers/gate.rs`). That one rule covers invitations,
  offers that would keep it out for good, and the letter that would make it send its token to a stranger. A process that sets its disk aside also hears the members of its last
  map, whom it trusted a moment before, and goes on refusing the names that this map had removed.
- `Identify` shows the token to an admin alone.
- A removal under TLS writes a random *seal* into the map, and a member takes no map that lacks a seal that it knows. The seal is part of the map's hash, so a forged delta fits
  nowhere either. The check of a peer's name now comes before each write too, so that no message with the seal leaves on a connection that was already open. A sealed name never joins again, or the removed node could have its application passed on.
  This contains the harm when the removed node does deceive someone: a node that was away during the removal, or one that still has it among its seeds.

**Tests.** `revocation.rs` in `crates/tessera/tests/commands` has the newcomer, and the forged map that a member passes on.
`without_a_map_only_seeds_and_former_fellows_have_their_frames_decoded` in `node/src/peers/tests.rs` has the rule, and
`only_a_name_that_was_removed_without_tls_is_used_again` in `crates/map/tests/placement/stories.rs` the name.

**Fixes that would not do.**
- Keeping the token secret is not enough. A node that returns on an empty disk answers whoever writes to its address, and the answer holds the token.
- Refusing only maps that drop a removed name is not enough, since the forger can write its own removal into the map. Hence the random number.
- Waiting for two different members to write would fail against two removed nodes.

**What is left.** A node that does not know of the removal takes the removed node for a member, which can then [lie to it](absent-node-trusts-a-removed-one.md). Only signed maps, with a key that a newcomer knows
beforehand, could tell it better, and even those could not show that a map is the latest. `docs/security.md` says what an operator must do.

**Cost.** Under TLS, a wiped node whose seeds are all down or gone waits, where a member's letter used to lead it back. So does a founder that missed `tessera init`'s call and has no seed.
A name that was removed under TLS stays spent if TLS is turned off. A removal in the map is up to 11 bytes longer, which changes the formats of the wire and the journal.
