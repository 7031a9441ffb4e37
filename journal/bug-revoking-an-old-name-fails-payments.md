# Revoking an old name fails payments under the new one

**This bug is open, and has no test yet.** It was found by an independent, model-run check of every promise.

**How it showed.** An application got a new name, and its old one was revoked. Now and then, 2 to 40 payments of Go and Rust clients ended as rejected or unknown.

**Cause, by reading.** These clients keep their connections under the old name. A node denies what it reads before it cuts such a connection, and they take that as final.

**Fix.** A draft answered UNAVAILABLE on such connections, and passed 60 revocations in each client. It was part of [the draft for starting zones](bug-a-zone-that-starts-together-lets-a-revoked-client-write.md), and was left out with it.
