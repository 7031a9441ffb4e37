# A second planned reboot at a new address needed an operator

Status: fixed.

**Found by** an independent, model-run test of the fixes for restarts and addresses. `9552655c` has it too.

**How it showed.** Beside a dead node, another rebooted cleanly twice within a second, the first time to a new address. A range then waited for `node trust`.

**Cause.** A clean stop leaves no token while the last one is unused, and peers follow a new address only after a second.

**Fix.** A node that is told to stop while it is still proving its disk by a token goes on until it has. It does so for at most four seconds after its start, and not if the system range's nodes refuse connections. The rules for tokens are as they were, and no form is new.

**Cost.** A stop just after a start can take up to four seconds. If the system range is silent for all that time, the second reboot still counts as a power cut.

**Tests.** The script of this name. In `clean_stops.rs`, `a_planned_reboot_may_follow_at_once_on_one_to_a_new_address` and `a_stop_does_not_wait_long_for_a_token_that_cannot_be_used`.
