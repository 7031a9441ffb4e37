# Writes to one long key filled every replica's memory

Status: fixed.

An independent, model-run stress test found this. After 120,000 adds to a counter whose key had 4,096 bytes, a node that
was restarted and left idle took 550 MiB.

## Cause

An outcome is stored under its whole home key and then its UUID. One such key fills a block of 4 KiB, so each outcome got
its own entry in the table's index. Neighbours differ only at their ends, so that entry could not be shortened, and
indexes stay in memory. Rows whose long keys differ only at their ends did the same.

## Fix

A block now ends only where it is at least 64 times as long as the key that the index would get for it
(`crates/store/src/tables/block_ends.rs`). That holds for the tables of drains, compactions and copies. Blocks whose index
keys have up to 64 bytes end where they did. The node in the reproduction now takes 91 MiB, of which the tables'
indexes, filters and summaries take 4.

A paged index was weighed and not built. The mending of bad blocks reads only a plain one, in this build and in 0.8.0,
to which a node may go back. Longer blocks need no new format.

## Cost

A read among such keys reads a block of up to 256 KiB, or 512 KiB among the outcomes of a home key of zeros, and one bad
sector there costs more rows. Writing a table copies each key once more. Neither cost was measured. Tables of earlier
builds keep their large indexes until they are compacted or expire. The index is bounded by the blocks' size before
compression, so it can be over 2% of files that compress well.

## Tests

`crates/store/tests/long_keys.rs`, and `testing/reproductions/exhaustion/writes-to-one-long-key-fill-every-replicas-memory.py`.
