# The simulator's ledger kept a wrong sum

**Found by** an independent, model-run test with 108,000 seeds, of which seven failed for this reason. It came up again in the search for a "false slice" that `versions.rs` had once shown on a branch.

**Cause.** The ledger hears of writes from stores and from the tails of copies. A tail can show a quiet add before any store has the exact write under it. The ledger then summed the add on an older row, and never again. Slices, bases and stores are judged by those sums.

**Fix.** Each new write has the quiet adds that follow it summed again. `the_ledger_has_the_same_sums_in_whatever_order_it_hears_of_writes` shows it.

**The false slice stays unproved,** since neither its seed nor its build was kept. There are two candidates. One is this mistake. The other is seed 4102802806 of `9552655c`, with `--with wrong-row,move,resize --lanes`, which was now traced. A learner's move was turned back and begun again, its second copy came from a source that lagged, and its change log so had a quiet add twice. That was a wrong archive. The slicer has since learnt to count such a write once, which `changelog/tests/damage/breaks.rs` tests.

The storms of `versions.rs` ran on 3,200 new seeds before this fix, all with an archive and half with quiet adds, and none failed.
