# A word of trust that reached the wrong node left no audit line

Status: fixed.

**How it showed.** To a second reader of [the words that name a life](word-for-one-folder-trusts-another.md). A word that named another node than the one that it reached was refused with no line in the audit log. So was a ruling of an unknown kind.

**Cause.** The node refused them before it had looked at the caller's role or the cluster's name, and so before the step that writes that line.

**Fix.** All refusals of a ruling take the same way (`refuse_ruling` in `server/src/admin.rs`).

**Cost.** One line in the log for each such refusal.

**Test.** `a_word_that_reaches_the_wrong_node_is_in_its_audit_log` in `crates/tessera/tests/commands/late_words.rs`, on real processes.
