# A Java feed talked to a server of any role

Status: fixed.

**Who found it.** The conformance test that was written for [the same bug in Python](the-python-client-takes-a-feeds-certificate-for-a-node.md).

**How it showed.** A server with a client's role, whose certificate may also serve, was sent a feed's request with its cursor and prefixes. By the code, its refusal would have ended the feed. No batch of such a server was believed, and no payment went to one.

**Cause.** The role was checked only when a batch came, or a stream was ready.

**Fix.** It is checked in the handshake, for nodes and feeds alike. That costs nothing.

**Test.** `conformance/test_roles.py`.
