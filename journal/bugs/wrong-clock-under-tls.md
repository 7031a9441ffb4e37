# Under TLS, a node that started on a wrong clock stayed down

Status: fixed.

**Found by** an independent, model-run check of every promise.

**How it showed.** A node restarted while its clock was two hours slow, soon after its certificate had been made. It exited with 78, because the certificate was not valid yet. The systemd unit never restarts after 78, so the node stayed down although its clock was right five seconds later. [A start during a renewal](a-start-during-a-renewal.md) did the same.

**Cause.** Every failure to load the certificates counted as a mistake of configuration, which only an operator can mend. A failure of dates can also be the clock's, and pass by itself.

**Fix.** Loading tells a failure of dates apart, for the holder's chain and for its authority, and also a key that does not fit. A node then exits with 72, after which the unit starts it again. Other commands keep 78. Waiting inside the process was not chosen, because somebody who starts a node with an expired certificate should get an error at once.

**Cost.** A node whose certificate has really expired is restarted every two seconds until it is renewed. The exit code is new, and the changelog says so.

**Tests.** `a_node_whose_certificate_may_soon_do_is_started_again` in `crates/tessera/tests/commands/certificates.rs`, and [the script](../../testing/reproductions/clocks/a-node-that-starts-on-a-wrong-clock-under-tls-stays-down.py), which plays systemd's part by the unit's settings.
