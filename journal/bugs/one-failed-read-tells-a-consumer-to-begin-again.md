# One failed read told a consumer to begin again

Status: fixed.

An independent, model-run test of the code against its libraries and services found it, with
`one-failed-read-tells-a-consumer-to-begin-again.py`. After one plain 404 from a gateway, the feed refused a good cursor
with OUT_OF_RANGE.

**Cause.** The 404 counted as a base that was pruned, so `Archive::follow` found no base before the cursor.

**Fix.** A 404 without S3's code is a failed request, which is repeated. See [the same mistake in a
restore](one-failed-read-makes-a-restore-drop-all-later-payments.md).

**Cost.** None of its own.

**Test.** `gateways::no_false_answer_passes_for_the_end_of_the_archive_or_for_a_lost_cursor`.
