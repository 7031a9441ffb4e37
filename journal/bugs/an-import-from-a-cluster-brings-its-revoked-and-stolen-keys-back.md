# An import from a cluster brings its revoked and stolen keys back

Status: fixed.

An independent, model-run test of the fixes to revocation and certificates found this in a build between `9552655c` and
the next release, with `an-import-from-a-cluster-brings-its-revoked-and-stolen-keys-back.py`.

## How it showed

A cluster was moved with `import --from-cluster` and `init --restore`, under the same authority. Its revoked admin read
rows in the new one, and a stolen key joined. `9552655c` does the same.

## Cause

An import stores rows only. It reads them as a client, since it must also work with clusters whose maps this build
cannot decode.

## Fix

The command also reads the newest map that any member has, and stores the same note of settings as a backup does, before
any row. A restore of an import takes only the revoked and removed names from it, so it still gets the usual settings.

A map from before format 7 cannot be decoded. Such a cluster could revoke no client, but could remove a node, so the
command says that the new cluster needs a new authority. The same holds for an import of lines, which name nobody.

## Cost

The import fails if no node gives its map. No format changed.

## Tests

The script, and `an_import_from_a_cluster_keeps_its_revoked_names` in `commands/revoked_clients.rs`.
