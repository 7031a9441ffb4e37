# The audit log had only the first denied call of a connection

Status: fixed.

**Found by** an independent, model-run test of access control.

**How it showed.** Seven calls on one connection were denied, a second apart. The log had the harmless first, and no count of the rest.

**Cause.** A flag on the connection let one denial through, to spare the log a stream that brings a million a second. The ration for each name, which counts what it omits, was never asked about the others.

**Fix.** The flag is gone, and every denial asks the ration. A denied admin's action is now one line, `denied`, with the action; it was a `failed` line, after a `denied` without the action. A denied request costs one more lock.

**Test.** `each_call_is_denied_to_other_roles_and_each_denial_is_logged` in `crates/tessera/tests/commands/gate.rs`, and the script of this name in `testing/reproductions/guards`.
