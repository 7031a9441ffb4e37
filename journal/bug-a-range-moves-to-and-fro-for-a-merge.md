# A range moves to and fro for a merge

This bug is open. It loses nothing, and no answer is wrong.

**Who found it.** The simulator, in 1 of 3,000 seeds: `tessera-sim trace 865 --opted-out --without late-fences` at `2903df4a`.

**How it showed.** Forty seconds after the storm, the planner still moved one replica of a small range between the same two
nodes every 140 ms. Each move gave a merge as its reason, and no merge followed.

**Cause.** It is not known. The range may be lined up with each of its two neighbours in turn.

**Fix.** None was tried.

**Test.** The seed is among those of `a_few_thousand_seeds_pass_and_reach_every_path`, which fails.
