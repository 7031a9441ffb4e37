# Bugs

One line for each: what was wrong, how it was found, and the test that now guards it.

- A replica asked for lost parts only at the head of its queue, so after a restart a chain of 1,600 conflicting attempts
  moved up by about ten a second. Found by the first power cuts. Guarded by the trials of `tessera-harness run`.
- With a thousand calls open on each node, refusing them cost more than the nodes had, and the cluster never recovered,
  its system range included. Found by the first run of `tessera-harness run --seed 1`, which guards it.
- Decoding a map panicked if a range had no generation or no replica set, in a frame, a journal entry or an admin's
  `Found` call. Found by the fuzzers within seconds. Guarded by `fuzz/crashes.hex`.
- A journal in which two files claimed the same pages opened, took a record, and lost it. It is now reported as damaged.
  Found by the `segments` fuzzer, which forges checksums. Guarded by `fuzz/crashes.hex`.
- A journal page with a valid checksum and a position of 2^64 - 1 made the replay overflow. Found by reading, while
  fixing the last one. Guarded by `fuzz/crashes.hex`.
