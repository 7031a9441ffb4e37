# A mirror of a prefix with an escape silently stood still

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-mirror-of-a-prefix-with-an-escape-silently-stands-still.py`.

## How it showed

With `--prefix 'acct\x00'`, as the export had it, the mirror applied nothing while its resolved time kept up.

## Cause

`tessera export` reads escapes in a prefix, and the mirror took the characters as they stood.

## Fix

The mirror reads them as the command does, and refuses a lone backslash. One that has stood still must be loaded again,
which `load` now does in one transaction.

## Cost

None.

## Test

`test_escapes_long_keys_and_a_second_load_in_a_database_without_an_encoding`, in `test_mirror.py`.
