# The last checks of version 9

These ran on `f719f545`, before the last fixes, on 32 cores with a load of 55 to 135.

- **Stories of fixed bugs.** Of 394, 389 passed. Three could not stage their fault. `wide-scans-that-are-within-the-limits-stop-payments.py` and `beside-a-dead-node-and-a-copy-writes-that-scan-lose-their-results.py` showed their bugs, which was not traced.
  The 295 quickest passed twice more, and CI plays the 285 of them that need no other build.
- **Upgrades.** `roll.py` passed from versions 7 and 8, at raised priority.
- **Harsh seeds.** Of 4,000 with wrong rows, 9200600 and 9203741 ended with a wrong balance, and 9200997 and 9202548 stayed stuck. They were not traced.
- **Mutants.** Once they built again, 33 of 841 escaped the tests that they name.

Two changed tests have had no second reader. `one-wrong-row-in-an-old-base-stops-pruning-for-ever.py` now founds its cluster at version 8, since version 9 outvotes the row before a base is written; it still fails on `9552655c`.
Java's expected failure for underscores became a case of the test that all clients pass.
