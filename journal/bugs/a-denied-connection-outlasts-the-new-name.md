# A connection that was denied outlasted the client's new name

Status: fixed.

**Found by** an independent, model-run test of the clients. Release 0.8.0's nodes show it too.

**How it showed.** A name was revoked, its application kept calling, and its folder then got a new name. The Go, Java and Rust clients failed every call until they were restarted. Rust could also get there in the manual's order, if a slow node had left it with a handshake half done under the old name.

**Cause.** A node lets a revoked name connect, so that it can say why it refuses. Neither side ever ended that connection, and these clients show a new certificate only on a new one.

**Fix.** The node ends such a connection a second after its first call, in the orderly way in which it ends all when it stops. No client had to change.

**Cost.** A client that stays revoked connects again every second. A call that meets the end of a connection may end as unknown instead of rejected, as 25 of 77,000 did. Calls can still be denied for a second after the new files are there, or after the first use of a handshake that was left half done.

**Tests.** `test_a_new_certificate_is_taken_up_after_the_old_was_denied` in `testing/acceptance/conformance/test_recovery.py`, in every client, and [the script](../../testing/reproductions/clients/a-denied-connection-outlasts-the-new-name.py).
