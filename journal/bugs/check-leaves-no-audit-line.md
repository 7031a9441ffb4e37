# `tessera check --dry-run` left no line in the audit log

Status: fixed.

**How it showed.** An admin could compare every row, and be told keys, without a trace.

**Cause.** `Compare` checked the caller's role, but only calls that change something were logged.

**Fix.** A node logs `asked` with the action `check` at a connection's first page, and again each minute.

**Test.** `a_check_that_changes_nothing_is_logged` in `crates/tessera/tests/commands/audit.rs`.

**Fixes that would not do.** Two lines for each page would bury the rest of the log.

**Cost.** None.
