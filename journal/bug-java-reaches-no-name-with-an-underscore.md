# The Java client reaches no name with an underscore

**Found by** the test of [the same bug in Python](bug-python-refuses-an-underscore-under-a-wildcard.md), when it was first run against every client.

**How it showed.** `Client.connect` to `db_1.tessera.test` ends with `NotAppliedException`, and names an illegal character. The other three clients connect.

**Cause.** gRPC makes a `java.net.URI` of the host's name, and that allows no underscore.

**Fix.** None has been tried, and the bug is **open**. Giving gRPC a bare IP address should pass that check, but the JDK's TLS may refuse the name too.

**Test.** `test_java_reaches_a_name_with_an_underscore` in `conformance/test_roles.py`, which is expected to fail.
