# An import through a cut-off node brings a revoked admin back

**Found by** an independent, model-run test of the fixes to imports.

**How it showed.** `import --from-cluster` runs through forwarded ports, and its first node is cut off. It gets the newest rows, but an old list of revoked names. The revoked admin can then write in the restored cluster.

**Cause.** `import/cluster.rs` goes on when `catch_up()` returns false. Release 0.8.0 kept no revoked names at all.

**Fix.** **This is still open,** and no fix was built.

**Test.** The script of this name, which is expected to fail.
