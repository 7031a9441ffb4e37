# A denied call takes gigabytes

Status: fixed.

**Who found it.** An independent, model-run test of a month's end under TLS, on `ec2cf762`.

**How it showed.** One `Admin/Mend` of 64 MiB from a read-only or revoked certificate was denied, and grew the node by 3.6 GiB.

**Cause.** The gate decoded the message for the words of the audit log before it checked the role. An empty row has two bytes on the wire and
about a hundred in memory. `Load` had been given a cure of its own, and `Change`, `Found` and `Testify` had none.

**Fix.** For every admin action, the gate checks the role before it decodes a message of over 1 KiB.

**What failed.** The first fix decoded nothing of a denied call. The log then no longer said what a stranger had tried, such as
`range split acct/7`, and an older test rightly failed. A message of 1 KiB decodes into at most 50 KiB.

**Cost.** The line for a large denied call names only its method.

**Test.** `gate::a_denied_call_is_not_decoded`. Without the fix, a call of 16 MiB takes the node from 70 to 1,030 MiB.
