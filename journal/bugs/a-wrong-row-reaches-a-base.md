# A wrong row reached a base of the archive

Status: fixed.

**Found by** a model-run reading of the known limits, and then shown by a script of the simulator.

**How it showed.** A row that nothing had used was wrong on the replica that shipped the range. The base had it, so every restore and export from that base would have too.

**Cause.** A base was read from one replica, and nothing compared it.

**Fix.** The scrubber compares the keys of each chunk after it was read. A row that was wrong is then still wrong, or has been overwritten before the chunk's later time, where a slice covers it. Asking a fellow for a hash of the chunk would have been cheaper, but a chunk has no snapshot, and a deletion leaves nothing by which to leave its row out.

**Cost.** Each other voter reads and sends all the rows of a base. A range without a majority gives none. The rule holds from cluster version 9 on, while `verify-all-writes` is on.

**Test.** `a_wrong_row_that_nothing_has_used_reaches_no_base`.
