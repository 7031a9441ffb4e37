# A node that started during a renewal stayed down

Status: fixed.

**Found by** an independent, model-run check of every promise, once, in a recorded run.

**How it showed.** A node restarted just as `tessera cert node` renewed its folder, and read a key and a certificate that did not belong together. It exited with 78, after which the systemd unit never restarts it, although its next start would have worked.

**Cause.** A renewal replaces the files one after the other. A running node keeps its old files meanwhile, but a starting one has none, and took the mismatch for a mistake of configuration.

**Fix.** A key that does not fit its certificate gives exit code 72, as [a wrong clock](wrong-clock-under-tls.md) does, and the unit starts the node again.

**That was not enough.** An independent, model-run test of the operator's tools raced starts with the manual's own renewal, `tar -x && chown -R`. About one in twelve still ended with 78, because a file was missing, empty or not yet the node's. So a node or feed server now reads unusable files again for two seconds before it gives up.

**Cost.** A node whose key really is wrong is restarted every two seconds, with the same error each time. Other mistakes in a server's files are reported two seconds later. A renewal that leaves a file unusable for longer than that still gives 78, and other commands do not wait.

**Tests.** `a_server_that_starts_during_a_renewal_reads_its_files_again` and the second half of `a_node_whose_certificate_may_soon_do_is_started_again` in `crates/tessera/tests/commands/certificates.rs`, and [the script](../../testing/reproductions/guards/a-start-during-the-manuals-renewal-exits-for-good.py).
