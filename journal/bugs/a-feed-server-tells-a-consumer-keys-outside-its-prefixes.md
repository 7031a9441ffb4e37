# A feed server told a consumer keys outside its prefixes

Status: fixed.

**Found by** an independent, model-run test of access control.

**How it showed.** A consumer of `acct/` asked for a time at which the first base was half written. The refusal quoted a key under `patients/`, and other times gave other keys.

**Cause.** A base is cut into parts at whichever row comes next. An error names the region that lacks a part by its keys, and the server sent that text to any caller, both as a status and as a batch's `obstacle`.

**Fix.** `Error::hide_keys` takes the keys out of an archive's error, and matches exhaustively, so a new kind of error must say whether it has any. The server applies it for everyone who may not read all keys, and logs the whole text. The same texts reached the role `watch` through a node's report of a failing backup, so that report has no keys now either. The cost is that an admin too must read the node's log, or run `backup verify`, to learn them.

**Test.** `neither_an_obstacle_nor_an_error_tells_a_consumer_the_keys_of_others` in `crates/tessera/tests/commands/feeds.rs`, and the script of this name in `testing/reproductions/guards`.
