# Nodes and the Rust client trusted an authority that had expired

Status: fixed.

**How it showed.** A certificate that outlived its authority was still accepted, though OpenSSL, and so the Python client, refused it.

**Cause.** rustls takes a root for a name and a key, and never looks at its dates.

**Fix.** Each authority in `ca.crt` is also kept apart with its expiry (`access/src/credentials.rs`). Once any has expired, a connection's chain must verify under one that has not, after the handshake and while it stays open.
A folder whose own authority has expired is not loaded. The hourly warning and `tessera_certificate_expiry_timestamp_seconds` go by the authority's date if that is the sooner.

**Tests.** `crates/access/tests/authorities.rs`.

**Fixes that would not do.** Leaving expired roots out when the files are read misses the authority that expires while the node runs.

**Cost.** A cluster now stops when its authority expires, after 14 days of warnings. While an expired authority is left in `ca.crt`, each new connection is verified twice.
