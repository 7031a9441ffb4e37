# A read that was wrong for a moment dropped the change log

Status: fixed.

The storms over the archive and the change logs showed it. Most left a gap, which they excused because the alarm had been raised.

**Cause.** Two reads in a row that failed a checksum counted as proven damage, and dropped that segment with all before it. The storms flip bits in the reads of all nodes at once, so
every replica dropped the same writes. At a start, one wrong read of the heads was enough, or two errors.

**Fix.** Damage is proven only by the same failure for a long time: the same wrong bytes for 30 seconds, or for ten at a start. Bytes that differ from read to read never prove it, and a start then fails.
The storms now excuse no gap and no alarm.

**What failed.** An independent, model-run test of this fix found two more ways. A start did not wait for last heads that looked torn, as zeros do
(`two-wrong-reads-at-a-start-still-drop-the-change-log.py`). And a file was parked as it was read, unchecked, and then deleted
(`one-wrong-read-is-parked-and-the-sound-file-deleted.py`). A start now waits for any unsound head, and parking checks every checksum.

**Cost.** A node with real damage ships nothing for 30 seconds for each damaged segment, while other holders step in. Its start takes ten seconds more, also if a power cut has torn the last head.

**Tests.** `reads_that_give_wrong_bits_for_a_while_lose_no_write` among the change log's tests, and the storms.
