# The Java client took up a certificate without its key

Status: fixed.

**Found by** an independent, model-run check of every promise, with all clients under TLS.

**How it showed.** A renewal had replaced `tls.crt`, but not yet `tls.key`. Each new connection of a running Java client failed with `decrypt_error`, although its old pair was still valid. The other clients, on the same folder, had no error. No answer was wrong.

**Cause.** The client kept its old files only if the new ones could not be parsed. Unlike the other languages' TLS libraries, the JDK does not check that a key belongs to its certificate.

**Fix.** The client signs a byte with the key and verifies it with the certificate, before it takes up the pair. Two first attempts refused sound pairs: the JDK's Ed25519 verifies no empty message, and its ECDSA does not take Bouncy Castle's form of a key. The test caught both, as it tries each kind of key.

**Cost.** Each connection takes one more signature. A client that is made from files that do not fit now fails at once, as the other clients do.

**Tests.** `CertificatesTest` in `clients/java`, and [the script](../../testing/reproductions/clients/java-takes-up-a-half-done-renewal.py).
