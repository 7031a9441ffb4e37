# Without direct I/O, a replay could take a failed write for a saved one

Status: fixed.

**How it showed.** By reading. It has not been seen on a real disk.

**Cause.** When a write fails, Linux reports that once, and keeps the page in its cache as if it had been written. The node ends, and its next start reads the journal.
The journal is opened for direct I/O so that it sees only what the disk has. But it falls back to the cache on a file system that refuses direct I/O, and some accept the flag and use the cache anyway.
There the replay would read the failed group, its sync would succeed, and the node would vouch for votes that the next power cut takes away.

**Fix.** A segment's cached pages are dropped before it is opened. Pages that have yet to be written stay, and the replay's own sync writes them or fails.

**Test.** `an_opened_file_has_nothing_left_in_the_page_cache` in `wal` fails without the fix. It shows that the next read goes to the disk, and does not stage a failing device.

**Cost.** One more open and one more system call for each segment that is opened. A file system with a cache of its own, such as ZFS, may ignore the advice.
