# Any certificate could fill the disk with the audit log

Status: fixed.

**How it showed.** A read-only caller that kept asking for changes wrote about 8 MB a second to the log.

**Cause.** An admin action was logged as `asked` and then as `failed`, before and after the check of the caller's role. Other refusals were logged once for each connection, but connections are cheap.

**Fix.** The role is checked first. All lines about refusals share a ration of 60 a minute for each name (`server/src/ration.rs`), their reasons are cut to 512 characters, and the next line that is written counts those left out.

**Tests.** `a_refused_caller_cannot_fill_the_log_on_one_connection_or_on_many` in `crates/tessera/tests/commands/audit.rs`, and the unit test in `ration.rs`.

**Fixes that would not do.** One ration for all callers would let a flood hide someone else's attempts.

**Cost.** Beyond its ration a caller's refusals are counted, not described, and the count appears only with its next refusal. An admin's own actions are never left out, so an admin can still write much.
