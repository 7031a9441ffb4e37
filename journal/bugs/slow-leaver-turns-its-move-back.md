# A leaver with a slow link had its move turned back

Status: fixed.

**How it showed.** In a script, the leaver's link is slower than the range's writers. The move was turned back after 2.6 s, and the newcomer was marked as too slow, although two other replicas could have fed it.
Every other newcomer would meet the same leaver, so the drain of a failing node could not end while the writes went on.

**Cause.** It came with [copying from the leaver](move-spreads-a-wrong-row.md). A copy that the writers outrun was always held against its taker, and that can happen before a source is judged slow.

**Fix.** If the leaver's copy is outrun while neither the rate limit nor the newcomer's disk held it back, the leaver counts as slow, and another source is tried (`blame_leaver`, in `replica/catch_up/source.rs`). A second such copy turns the move back.

**Test.** `a_move_ends_although_its_leavers_link_is_slower_than_the_writers`, with the mutant `copy-leaver-outrun`.

**Cost.** A newcomer whose own link is too slow makes two tries where it made one. The second copy can spread a wrong row, like any that does not come from the leaver.
A copy that is outrun at the leaver's rate limit is still turned back, but [the next try may pass that limit](copy-outrun-at-the-rate-limit.md).
