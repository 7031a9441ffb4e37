# The audit log never said how a restore or check ended

Status: fixed.

**Found by** an independent, model-run test of access control.

**How it showed.** A refused restore left `asked`, without its URL, and nothing more, which the manual reads as "may have taken effect".

**Cause.** The way of logging an action of many calls had no second line.

**Fix.** [All actions are logged in one way](admin-actions-run-though-the-audit-log-cannot-be-written.md). A restore names its URL and time, and is `done` only when the node answers that all its ranges are loaded. A check is `done` after its first page, and a page that fails later has a line of its own.

**Test.** `the_log_says_from_where_a_restore_was_asked_for_and_how_it_ended` in `crates/tessera/tests/commands/gate.rs`, and the script of this name in `testing/reproductions/guards`.
