# The Java client reached no name with an underscore

Status: fixed.

**Found by** the test of [the same bug in Python](python-refuses-an-underscore-under-a-wildcard.md), when it was first run against every client.

**How it showed.** `Client.connect` to `db_1.tessera.test` ended with `NotAppliedException`, and named an illegal character. The other three clients connected.

**Cause.** gRPC makes a `java.net.URI` of the host's name, and that allows no underscore. Nor does the JDK's check of a certificate's names.

**Fix.** gRPC gets a bare IP address to dial. For a name with an underscore, the JDK checks the certificate's chain, and the client compares the name itself. A wildcard stands for one whole label.

**Cost.** None for other names.

**Test.** `test_a_server_must_have_the_name_that_was_dialled` in `conformance/test_roles.py`, which now has Java in every case, and two such names that must be refused.
