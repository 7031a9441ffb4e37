# One failed read made a restore drop all later payments

Status: fixed.

An independent, model-run test of the code against its libraries and services found it, with
`one-failed-read-makes-a-restore-drop-all-later-payments.py`. One EIO, one gateway's 404 or one error document under
status 200 made `init --restore` exit with 0, with 2 payments of 10.

**Cause.** `object_store` drops a folder's entry whose `stat` fails, and reads any XML as an empty listing. We took any
404 for a pruned object. The restore then took its time from one survey and its gaps from a second, which saw the object
and so found no gap.

**Fix.** Only the bucket itself can say that an object is absent. Folders are listed by our own code, which fails on any
error, and if the label has gone. A 404 must carry S3's code, and a listing must be one. `Archive::end` takes the time
and the gaps from one survey, and `export` uses it too.

**Cost.** One more `stat` for each listing of a folder, and a GET after each HEAD that finds nothing. A well-formed
listing that silently lacks the very last objects still passes for the end; the restore then says that the archive was
not closed.

**Test.** `restoring::newest::one_failed_stat_does_not_pass_for_the_end`, and
`gateways::no_false_answer_passes_for_the_end_of_the_archive_or_for_a_lost_cursor`, which spoils each request in turn.
