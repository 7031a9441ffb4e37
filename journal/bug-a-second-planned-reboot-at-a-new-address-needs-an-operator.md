# A second planned reboot at a new address needed an operator

**Found by** an independent, model-run test of the fixes for restarts and addresses. `9552655c` has it too.

**How it showed.** Beside a dead node, another rebooted cleanly twice within a second, the first time to a new address. A range then waited for `node trust`.

**Cause.** A clean stop leaves no token while the last one is unused, and peers follow a new address only after a second.

**Fix.** **This is still open,** and no fix was tried.

**Test.** The script of this name, which is expected to fail.
