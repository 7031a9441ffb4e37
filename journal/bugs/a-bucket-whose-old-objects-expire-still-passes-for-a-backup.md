# A bucket whose old objects expired still passed for a backup

Status: fixed.

An independent, model-run test of the code against its libraries and services found it, with
`a-bucket-whose-old-objects-expire-still-passes-for-a-backup.py`. A lifecycle rule deleted the label and the base.
`status` stayed content, and even `backup now --base` printed a time that could not be exported.

**Cause.** The commands and the alarms went by what the nodes remembered having stored. Nothing ever asked the archive.

**Fix.** `backup start`, `now` and `stop` have a node plan the cut as a restore does, and each node repeats that for the
ranges that it ships. If objects have gone, it raises an alarm, gives a bucket its label back, and writes new bases.

**Cost.** The commands read the index of every object since the base. So does each node, every ten ticks for each
member, but for at most a fiftieth of its time. Damage inside an object is still found only by `verify`.

**Test.** `losses::the_nodes_mend_a_bucket_whose_old_objects_have_expired` and
`losses::backup_now_names_only_a_time_that_the_archive_has`.
