# Bugs

One line for each: what was wrong, how it was found, and the test that now guards it.

- A replica asked for lost parts only at the head of its queue, so after a restart a chain of 1,600 conflicting attempts
  moved up by about ten a second. Found by the first power cuts. Guarded by the trials of `tessera-harness run`.
- With a thousand calls open on each node, refusing them cost more than the nodes had, and the cluster never recovered,
  its system range included. Found by the first run of `tessera-harness run --seed 1`, which guards it.
