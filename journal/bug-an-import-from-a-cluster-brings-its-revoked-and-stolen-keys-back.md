# An import from a cluster brings its revoked and stolen keys back

An independent, model-run test of the fixes to revocation and certificates found this in a build between `9552655c` and
the next release, with `an-import-from-a-cluster-brings-its-revoked-and-stolen-keys-back.py`.

## How it showed

A cluster was moved with `import --from-cluster` and `init --restore`, under the same authority. Its revoked admin read
rows in the new one, and a stolen key joined. `9552655c` does the same.

## Cause

An import stores rows only. It reads them as a client, since it must also work with clusters whose maps this build
cannot decode.

## Fix

**This is open,** and no fix has been tried. A move through a backup keeps the names. After an import, use a new
authority, or revoke the names again.

## Test

The script, which is an expected failure.
