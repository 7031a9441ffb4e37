# Admin actions ran though the audit log could not be written

Status: fixed.

**Found by** an independent, model-run test of access control.

**How it showed.** With the collector of the logs gone, `range split` was refused, but `backup now --base` wrote all rows to the archive and `init --restore` loaded them. No log told of either.

**Cause.** Each handler checked its own role and wrote its own line, in one of two ways. The lighter way, for actions of many calls, did not wait for its line.

**Fix.** Every call passes `crates/server/src/gate.rs`, whose table gives its role, its largest message and its words for the log. The handlers check nothing, and a call that is not in the table reaches none. Calls of one action share their lines only once the first is written. The table also showed that a revoked certificate could still use reflection and the health service, which it now cannot.

`Confirm` is the one admin's call without a line. It changes nothing, and a member that fails it during `node remove --stolen` loses its disk, which a stalled log must not cause. `check` and `backup now` turn to another node if one refuses, and exit with 4 if all do; they would have asked for ever. The cost is a wait for two lines in each action, and up to a second at a member under TLS that does not serve yet.

**Test.** `each_action_has_its_two_lines_and_none_runs_without_the_first` in `crates/tessera/tests/commands/gate.rs`, and the script of this name in `testing/reproductions/guards`. The test reads the list of calls from `admin.proto`, so it covers calls that are added later.
