# `txn` cut a key at a wide space, and overwrote another account

Status: fixed.

An independent, model-run test of the promises found this, with
`txn-cuts-a-key-at-a-wide-space-and-overwrites-another-account.py`. A key with an ideographic space was pasted from
`scan` into `txn 'put KEY 50'`. The command committed, and overwrote the key that ended before that space.

**Cause.** Steps were split and trimmed at all of Unicode's white space. That also dropped such spaces from the ends of
a value. No other command, nor any client, splits or trims a key or a value.

**Fix.** Only ASCII white space separates words, so a value keeps any other. A key that has such a space is refused,
and the error gives its escape.

**Not taken.** Reading the space as part of the key. Someone who types it between a key and its value, which used to
work, would then store an empty value under a new key, and be told that all is well.

**Cost.** Such a key needs an escape in `txn`, as one with a plain space does. A plain space that is pasted without its
escape still ends the key, since nothing tells it from a separator.

**Tests.** `unusual_spaces_are_kept_in_values_and_refused_in_keys` tries every such character, and
`data::a_wide_space_neither_ends_a_key_nor_is_dropped_from_a_value` runs the command.
