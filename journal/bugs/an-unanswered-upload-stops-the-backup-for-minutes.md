# An upload that was never answered stopped the backup for minutes

Status: fixed.

An independent, model-run test found it. It was the stated cost of [giving uploads time by their size](a-slow-link-to-the-bucket-never-stores-a-base.md): four minutes for 4 MB, and eight for a piece of a base.

**Fix.** A second try starts beside the first, and whichever is stored counts. That happens after the usual 30 s, or four times as long as the last large upload's speed would take, if that is longer. A process's first large upload knows no speed, and waits 60 s. Objects are named by their hashes, so two that race are equal.

**Not taken.** A limit on the time without progress cannot see past the socket's buffers, which hold megabytes. A limit that starts short and doubles would throw away the first tries on a slow link, and a base with them.

**Cost.** On a link below about 1 Mbit/s, the first large upload shares it with its own second try.

**Test.** `a_large_upload_that_is_never_answered_is_sent_again`, in the archive's tests.
