# A bucket that no restore could read passed for a backup

Status: fixed.

An independent, model-run test of the code against its libraries and services found it, with
`a-bucket-that-no-restore-can-read-passes-for-a-backup.py`. Behind a gateway that ignores `Range`, `backup start`
printed a time that no export could read.

**Cause.** The check read only whole objects, and every reader asks for ranges.

**Fix.** Each node's check reads a range, and the printed time is looked for with a restore's code.

**Cost.** One more read in `backup start`.

**Test.** `gateways::a_bucket_that_answers_no_range_fails_the_probe`.
