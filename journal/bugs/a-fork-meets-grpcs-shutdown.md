# A fork met gRPC's shutdown

Status: fixed.

**Found by** `test_a_forked_child_connects_too`, which hung once on a crowded machine.

**How it showed.** A Python program closed its only client, and forked. In 6 of 800 runs under load, the child hung or failed.

**Cause.** By all appearances, gRPC shuts down in the background when its last channel closes, and the fork copied that half done.

**A fix that failed.** The first stacks showed handshakes, which suggested one of OpenSSL's locks. With forks waiting for each step of a handshake, 4 of 1,156 runs still failed.

**Fix.** The process keeps one channel that never connects. None of 1,391 runs failed.

**Cost.** gRPC's threads stay after the last client has closed.

**Test.** The test above, which has to lose a race to fail.
