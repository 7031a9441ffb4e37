# An answer under 4 MiB was declined as too large

Status: fixed.

**Found by** an independent, model-run test of the core.

**How it showed.** A transaction whose answer would have been 7,000 bytes under the limit ended as OPERATION_FAILED.

**Cause.** The count kept 10,000 bytes for the frames of 1,000 results, however few there were, and rounded each entry up.

**Fix.** `evaluate/sizes.rs` counts an answer as it is encoded. No range knows how many operations a transaction has, so each part states the frames up to its own last operation, and the ruling takes the largest. Passing the limit to the ruling was considered and dropped: replicas also rule on parts of shares that they have not seen, so a ruling must follow from the parts alone.

All replicas must reach one verdict, also when they replay an old journal. So a share is counted exactly only if its epoch is of cluster version 9, and the bug stays until the upgrade is finalized. A part is a few bytes longer if its transaction has a scan or over three operations. Each scan is charged the two bytes of `more`, even if it then has no more.

**Test.** `crates/tessera/tests/commands/answers.rs`, which gets answers of exactly 4 MiB and is refused one byte more, and the script of this name in `testing/reproductions/contract`.
