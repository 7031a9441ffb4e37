# An import through a cut-off node brings a revoked admin back

Status: fixed.

**Found by** an independent, model-run test of the fixes to imports.

**How it showed.** `import --from-cluster` runs through forwarded ports, and its first node is cut off. It gets the newest rows, but an old list of revoked names. The revoked admin can then write in the restored cluster.

**Cause.** `import/cluster.rs` goes on when `catch_up()` returns false. Release 0.8.0 kept no revoked names at all.

**Fix.** The import now needs a map that is known to be current, as does every command that changes the map (`cluster/currency.rs`). The command asks all members and all the addresses that it was given, and tunnels through the one that has the newest map. It exits with 3 unless a majority of the system range has answered.

That alone would have refused an operator who reaches one node that opens no tunnel, as no node of release 0.1 does. So the command then has that node compare one key of the system range, and takes its map on the same connection. A node reads no answer under an older map than its sender's, so that map is current too. This way takes an admin's certificate, and shows in the audit log as `check`.

An import is also the way out of a cluster whose system range is lost for good, so `--force` goes on without the proof.

**Test.** `old_maps.rs` among the tests of the commands, and the script of this name.
