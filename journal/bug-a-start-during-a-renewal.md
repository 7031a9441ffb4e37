# A node that started during a renewal stayed down

**Found by** an independent, model-run check of every promise, once, in a recorded run.

**How it showed.** A node restarted just as `tessera cert node` renewed its folder, and read a key and a certificate that did not belong together. It exited with 78, after which the systemd unit never restarts it, although its next start would have worked.

**Cause.** A renewal replaces the files one after the other. A running node keeps its old files meanwhile, but a starting one has none, and took the mismatch for a mistake of configuration.

**Fix.** A key that does not fit its certificate gives exit code 72, as [a wrong clock](bug-wrong-clock-under-tls.md) does, and the unit starts the node again.

**Cost.** A node whose key really is wrong is restarted every two seconds, with the same error each time. A file that is cut short at the very moment of the start still gives 78.

**Test.** The second half of `a_node_whose_certificate_may_soon_do_is_started_again` in `crates/tessera/tests/commands/certificates.rs`.
