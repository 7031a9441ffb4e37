# A copied outcome that did not decode ended its taker

Status: fixed.

**How it showed.** In the simulator, as one of [the letters that no sound node writes](impossible-letters.md). A copy had an outcome that did not decode, and the node that loaded it ended.

**Cause.** The rows of a copy are in the store's own format, which the protocol does not read, so the check of each letter did not cover them.

**Fix.** The thread that stages a chunk looks for a row that passes its checksum and cannot be loaded. If it finds one, the taker logs that, gives the copy up, and prefers another source.
To answer for such a row instead would turn a row that was spoilt in memory into a wrong answer.

**Cost.** Each chunk is read once more, and each outcome in it decoded, which was not measured. A source with such a row can give no copy of it until it is repaired, or the outcome expires.

**Tests.** `a_copy_with_an_outcome_row_that_does_not_decode_ends_no_node` was expected to fail and now passes, with the mutant `impossible-rows`. The real store's check has a test in `copy/chunk.rs`. No lying peer was played on real processes.

**A second reader** looked for a sound row that would be refused, and found none: one function writes all outcome rows, and the check decodes them as a load does. `a_chunk_is_refused_only_if_it_has_a_row_that_cannot_be_loaded` in `node/src/disk.rs` now
gives a node's disk both kinds of chunk from a real store.
