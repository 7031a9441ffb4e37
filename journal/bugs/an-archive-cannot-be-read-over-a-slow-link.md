# An archive could not be read over a slow link

Status: fixed.

An independent, model-run test of the fixes to the backup found it, with `an-archive-cannot-be-read-over-a-slow-link.py`. At 1.6 Mbit/s, an export of 8.5 MB failed before its first row.

**Cause.** [Uploads had been given time by their size](a-slow-link-to-the-bucket-never-stores-a-base.md), but a read kept the library's 30 s, body included. Four reads shared the link, and all timed out together.

**Fix.** For every request but a large upload, the 30 s now limit the time in which no byte comes.

**Cost.** A server that drips bytes can hold a reader for long.

**Test.** `s3::a_download_may_take_long_while_its_bytes_keep_coming` among the archive's tests.
