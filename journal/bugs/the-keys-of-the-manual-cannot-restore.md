# Nodes with the keys that the manual names could not restore

Status: fixed.

An independent, model-run test of the operator's tools found it, with `nodes-with-the-keys-that-the-manual-names-cannot-restore.py`.
The new nodes could only get objects, which was enough for release 0.8.0. Every restore failed.

**Cause.** The check that keeps a revoked admin from restoring lists the archive's settings. It did so without TLS too, where nobody used the result.

**Fix.** Nodes list only if the order came with a certificate.

**Cost.** Under TLS the keys must still allow a listing, since a revoked admin could otherwise name an old note. The manual and the changelog now say so.

**Test.** The script.
