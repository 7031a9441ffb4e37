# A refused `backup start` made a node ship to its own disk

Status: fixed.

An independent, model-run test of the backups and the feed found it, with
`a-refused-backup-start-makes-a-node-ship-to-its-own-disk.py`. The command was refused since n1 lacked the mount.
Whenever the mount was absent after that, n1 shipped beneath it, and `backup now` printed times that the share could not
restore.

**Cause.** The first node began the archive before any other had found its nonce, and that label passed for the share's.

**Fix.** The check is a trial that leaves no label, and the archive is begun only once all nodes have found the nonce.
`backup now` also has a node look for its cut in the archive.

**Not taken.** Deleting the label after a refusal, which a killed command would not do. An id in the label and the map,
which would help only after `finalize`.

**Cost.** One more call in `backup start`. A label that an earlier release has left stays: the gaps that it causes raise
an alarm, and it must be deleted by hand.

**Test.** `ends::a_trial_leaves_no_archive_behind`.
