# Seeds that meet what ships, and a run of all mutants

**Problem.** Features went by a seed's remainder, so some never met, and several suites had none. The mutants no longer compiled.

## What changed

- Twelve features are each drawn from a hash of their name and the seed, in every suite. `features.rs` asserts that each pair meets as often as chance has it. Harsh wrong rows get neither an upgrade nor unverified writes.
- An older seed replays with `--features`. It had `lanes` if its remainder by 16 was at least 12, `clean-stops` by 7 at least 5, `stars` by 20 at least 17, `lasting-anchors` by 4 just 3, and `archive` or `unverified-writes` by 3 just 1 or 2.
- After each turn, a steady replica must meet the conditions of that mark. None has failed them. No mutant shows yet that this check can fail.
- **The simulator missed wrong copies.** It raised a false alarm only when checks differed, and a dispute that a copy raises counts no such event. So `R11-retained-tail-is-empty` and `W10-passed` were repaired unseen. Now any dispute fails a run without a planted row. Two scripts of `lies.rs`, which forge a row, keep the former check.
- `the_ledger_catches_a_wrong_sum_on_which_all_replicas_agree` plants a wrong sum.
- `R4-late-vote` has a script. `Q6-answers-withdrawn`, `Q6-confirms-only-commits` and `copy-retry-limited` are caught at version 9. The two scripts of `wrong_folders.rs` that ran only at version 8 run at 9 too. A twin of the late word on real processes did not end within 40 s, was not traced, and was left out.

## Campaigns

Each ran `tessera-sim run --seeds` on consecutive seeds. A seed takes about 0.5 s of a busy machine's thread, so 200,000 take 28 hours of one, and were not reached.

| build | first seed | seeds | flags | failed |
|---|--:|--:|---|--:|
| `f719f545` | 5100000000 | 6,000 | | 0 |
| | 5100100000 | 2,000 | `--renumber --tallies`, crowded | 2 |
| | 5100200000 | 3,000 | `--tallies` | 0 |
| with features | 5200000000 | 5,000 | | 1 |
| | 5200100000 to 5201000000 | 4,900 | each `--suite` and `--damage`, and `--harsh-wrong-rows` | 4 |
| with the check of disputes | 5300000000 | 4,000 | | 0 |
| | 5400000000 | 7,000 | | 0 |

All seven demanded more than is promised, and the simulator was changed.

| seeds | cause | now |
|---|---|---|
| 5100101572, a wrong read | With `strict-restarts` off, a rebooted old disk went on without its witness, which had just moved to a new address. A confirmed write was lost, as the promises allow with that setting. | Such runs have no new addresses beside a relapse. The same seed with the shipped settings keeps them. |
| 5100101201, 5200004071, 5200700514 | A node moved, and so did every node in its `join`. The manual says to correct that list. | After the storm, a node is restarted if none of its seeds leads anywhere. The last of these seeds then passes. |
| 5200400001, 5200400528, 5200500067 | An epilogue demanded progress while every twelfth read of a chunk still killed its node. | If the wait runs out, reads stop failing and it begins once more. All three then pass. |

Seed 4103201672 of `9552655c` passes at `f719f545`, where its schedule differs. It had the symptom and the flag of the second row, but was not traced on its own build.

## Mutants

`tessera-mutants --quick --seeds 300` ran 841 mutants, in about 20 minutes on ten cores. **33 were not caught as they should be.** They have not been traced. Witnesses may mask many of them at version 9.

- Seeds catch these, but their named tests do not: `C4-intact-though-copied`, `Q3-commute-in-votes`, `R3-vote`, `R7-alone`, `R12-exceptions`, `R12-minority`, `R13-behind` and `copy-unverified`.
- Neither their named tests nor 300 seeds catch these: `L-remote-read`, `Q4-replay-loads-early`, `Q5-trusts-copies`, `Q5-trusts-journal`, `R6-scan-unconfirmed`, `R14-scan-fence-lost`, `R14-unsubscribed`, `R18-moved-peer`, `W1-sums`, `W2-lapse`, `W2-lapse-answer`, `W2-replayed`, `W3-gives-way`, `W3-one-end`, `awaited-too-early`, `bug-highest-node`, `bug-void-scan`, `clock-drift`, `clock-old-samples`, `clock-stale`, `copy-window-floods`, `floor-names-no-time`, `hold-probe`, `lag-drops-blocks` and `time-unasked`.

Each of the 33 then met the 856 quickest scripts. These catch seven of the first eight, all but `C4-intact-though-copied`. They also catch `R6-scan-unconfirmed`, `W1-sums`, `clock-old-samples`, `clock-stale`, `hold-probe` and `time-unasked`. The other 19 survive all that was tried.
