# A seed with an old map ended a replacement for good

Status: fixed.

An independent, model-run test of progress found this at `9552655c`, with
`a-seed-with-an-old-map-ends-a-replacement-for-good.py`.

## How it showed

A dead node was disowned, and started on an empty folder at a new address. The only seed that it reached was cut off, had
missed the `disown`, and said that the name was taken. The node exited with 77, after which nothing starts it again.

## Cause

A member refused by its own map, however old, and a refusal is final.

## Fix

A name is called taken only once a transaction on the system range has shown that the map is the newest, as was already done
for an operator's change. Until then the candidate gets no answer, and keeps asking. The same goes for a name that
is revoked, since that can be undone.

## Cost

While the system range is down, a node with a wrong name waits instead of exiting. No format changes.

## Tests

The script, and `a_seed_with_an_old_map_does_not_refuse_a_replacement`.
`an_empty_disk_at_a_new_address_is_refused_while_its_name_is_taken` shows that a true refusal still comes.
