# A disowned node did not join again

Status: fixed.

**How it showed.** `tessera node disown` says that the node is refilled when it runs. One without `--join` set its disk aside and then waited for ever.
And one that was down until the map had forgotten its old self ended with "this node was removed from the cluster", though nobody had removed it.

**Cause.** An empty node without seeds waits for a member to write to it, and nobody writes to a member that is lost. A node that did not find its name in a map took that for a removal.

**Fix.** A process that has set its disk aside also asks the members of the last map that it had. It asks as it would ask a member who had written to it, so only a cluster that knows its name
and address answers, and a map now knows those of a disowned node that it has forgotten. A node takes itself for removed only if the map says that its name was.

**Tests.** `a_running_node_that_is_disowned_returns_without_seeds` and `a_node_that_was_disowned_and_forgotten_while_down_returns_without_seeds_under_tls` in
`crates/tessera/tests/commands/nodes.rs`.

**Fixes that would not do.** Taking the old members for seeds would let the node join any cluster that has come to have one of their addresses.

**After a restart.** At first the addresses were kept in memory only. A process that was restarted after it had set its disk aside, and before it had a place, was an empty node like any other, and never joined without `--join`.
They are now also in the file `PEERS` of the data folder, beside the disks. It is written in the background whenever the members change, and waited for before a disk is set aside.
Under TLS a node hears whoever answers where it asks, and the file may be older than a removal. So a new process uses it only if it has no seeds, and a node that has seeds behaves as it did.
The tests are `a_disowned_node_that_is_restarted_before_it_has_a_place_returns_without_seeds`, its twin under TLS, and `the_folder_follows_the_members_of_the_map`.

**Cost.** One more small message for each application of such a node, and one small synced write on every node when the members change. The folder's format is the same, since earlier releases ignore the file.
A node without seeds whose `current/` is deleted by hand asks its former cluster for a place, so empty the whole folder to use it elsewhere. If the file could not be written, the node warns that it may need `--join`.

**What a second reader found.** On a full disk the file was tried only once more, although the setting aside then waits for room. It is now tried with each repeat of that step, as `the_peers_are_noted_once_there_is_room_to_set_a_disk_aside` shows.
The rest was judged by reading. The file is replaced by a rename, and one that cannot be read counts as empty and is written again from the next map. Another cluster at a listed address answers only if it knows a node of this name at this address.
A removed node at a listed address is heard by a node that missed the removal, as it would be by that node's old map, and `docs/security.md` now says so.
