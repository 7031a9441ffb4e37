# The last checks of version 9

Status: a record of the builds that it names.

These ran on `f719f545`, before the last fixes, on 32 cores with a load of 55 to 135.

- **Stories of fixed bugs.** Of 394, 389 passed. Three could not stage their fault. `wide-scans-that-are-within-the-limits-stop-payments.py` and `beside-a-dead-node-and-a-copy-writes-that-scan-lose-their-results.py` showed their bugs.
  The first had no payment for 9.9 s, which is the [open bug](../bugs/wide-transactions.md) of nodes that are short of CPU. The second had 4 unknown outcomes in 876 calls, where its bug had caused 8% to 38%.
  That is not explained: eight more runs, beside 4 to 24 busy loops on their cores, had none.
  Of the three, `after-a-fork-…` needs the oldest grpcio, and passes with it. `retrying-disown-…` paused two replicas of the system range to hold an answer back, and a command now refuses to begin without them.
  It now cuts the asked node off from its peers. It passed three runs of three, and shows its bug if the retry is given `--earlier`, which does what the old command did.
  The 295 quickest passed twice more, and CI plays the 285 of them that need no other build.
- **Upgrades.** `roll.py` passed from versions 7 and 8, at raised priority.
- **Harsh seeds.** Of 4,000 with wrong rows, 9200600 and 9203741 ended with a wrong balance, and 9200997 and 9202548 stayed stuck. They were traced later, to [a write during a copy](../bugs/a-write-during-a-copy-overwrites-the-last-right-row.md), [an outvoted replica's word](../bugs/another-range-goes-by-an-outvoted-replica.md) and [that of one which had left](../bugs/the-word-of-a-replica-that-has-left-holds-up-another-range.md).
- **Mutants.** Once they built again, 33 of 841 escaped the tests that they name.
