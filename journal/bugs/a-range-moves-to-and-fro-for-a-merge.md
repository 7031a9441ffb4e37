# A range moves to and fro for a merge

Status: fixed.

This bug is fixed. It loses nothing, and no answer is wrong.

**Who found it.** The simulator, in 1 of 3,000 seeds: `tessera-sim trace 865 --opted-out --without late-fences` at `2903df4a`.

**How it showed.** Forty seconds after the storm, the planner still moved one replica of a small range between the same two
nodes every 140 ms. Each move gave a merge as its reason, and no merge followed.

**Cause.** The planner remembers nothing, and relies on each move making its pair cheaper. But the range's last move towards its left neighbour was barred. That pair then
dropped out, and the range set out for its right neighbour. The first move undid the earlier one, and so made the left pair possible again.

**Fix.** A range gives up no node that it shares with a nearer neighbour with which it could merge. The other range may still come to it.
To keep a barred pair reserved would also have ended the cycle, but it would keep both from every other merge.

**Test.** The seed is among those of `a_few_thousand_seeds_pass_and_reach_every_path`. It has no script.
