# The simulator's ledger kept a wrong sum

Status: fixed.

**Found by** an independent, model-run test with 108,000 seeds, of which seven failed for this reason. It came up again in the search for a "false slice" that `versions.rs` had once shown on a branch.

**Cause.** The ledger hears of writes from stores and from the tails of copies. A tail can show a quiet add before any store has the exact write under it. The ledger then summed the add on an older row, and never again. Slices, bases and stores are judged by those sums.

**Fix.** Each new write has the quiet adds that follow it summed again. `the_ledger_has_the_same_sums_in_whatever_order_it_hears_of_writes` shows it.

**Whether the archive was wrong.** The storms of `versions.rs` ran on 3,200 new seeds at `540e550b`, all with an archive and half with quiet adds. One ended in a false slice: seed 7000262, with `--archive --versions previous --tallies`. Its trace shows just this order. A tail brought an add of -11 two milliseconds before any store had the write under it. The slice and all three replicas had the right sum, and the ledger the wrong one. The failure on the branch cannot be replayed, since its seed was not kept.

An older false slice was traced too: seed 4102802806 of `9552655c`, with `--with wrong-row,move,resize --lanes`. That one was real. A learner gave its range up and got it back from a source that lagged, so its change log had a quiet add twice. The slicer has since learnt to count such a write once, as `adds_get_their_serial_sums_when_their_range_leaves_and_comes_back` shows.
