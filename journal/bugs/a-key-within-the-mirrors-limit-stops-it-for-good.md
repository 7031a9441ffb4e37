# A key within the mirror's limit stopped it for good

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-key-within-the-mirrors-limit-stops-it-for-good.py`.

## How it showed

One key of 2,700 bytes ended the follower at every start. The mirror also crashed on a database in SQL_ASCII.

## Cause

An entry of PostgreSQL's B-tree holds 2,692 bytes of key, and Tessera takes 4,096. The connection took the database's
encoding.

## Fix

Keys are unique by their SHA-256, and found through a hash index. A follower converts an older table when it starts. The
connection always speaks UTF-8.

## Cost

No index gives the keys in order any more, so an application that reads spans should make one that suits its keys.
Followers of the older script fail once the table is converted.

## Test

`test_escapes_long_keys_and_a_second_load_in_a_database_without_an_encoding`, in `test_mirror.py`, and
`test_a_table_with_a_primary_key_is_converted`.
