# Seeds that meet what ships, and a run of all mutants

Status: current.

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

One of the seven was a bug. The other six demanded more than is promised, and the simulator was changed. A second,
model-run reader agreed with those two changes. The six have other schedules by now, so that reader went by other cases
of the same kinds.

| seeds | cause | now |
|---|---|---|
| 5100101572, a wrong read | With `strict-restarts` off, an old disk went on without its witness, which was up at a new address. | It is [fixed](../bugs/a-witness-at-a-new-address-is-taken-for-absent.md). |
| 5100101201, 5200004071, 5200700514 | A node moved, and so did every node in its `join`. The manual says to correct that list. | After the storm, a node is restarted if the map lacks its address and none of its seeds leads anywhere. The last of these seeds then passed. A script in `addresses.rs` shows both the wait and its end. |
| 5200400001, 5200400528, 5200500067 | An epilogue demanded progress while every twelfth read of a chunk still killed its node. | If the wait runs out, reads stop failing and it begins once more. All three then passed. |

The second wait hides no lasting stop. About 2,000 seeds that were aimed at it needed it three times. One had chunks of one byte
and 70 failed reads, and then ended. Two stayed stuck, which was
[another bug](../bugs/a-moved-node-never-writes-to-a-returned-disk.md).

At `e526dff9`, 2 of the 1,500 seeds from 6200000000 failed with `--renumber`. One is
[an open bug](../bugs/an-attempt-from-a-jump-of-all-clocks-is-not-forgotten.md). In 6200000798, all three nodes had moved, two had
missed `finalize`, and their `join` lacked the third one's last address. They waited for good. The manual has that list corrected, which
the simulator does only if none of it leads anywhere. That a correction ends this wait was not shown.

Seed 4103201672 of `9552655c` passes at `f719f545`, where its schedule differs. It had the symptom and the flag of the second row, but was not traced on its own build.

## Mutants

In a run of all 841, 33 mutants escaped the tests that they named, and 19 of those survived 300 seeds and 856 scripts as
well. All are now caught, and none was removed. Every script keeps its former cases and assertions.

| why it escaped | now | mutants |
|---|---|---|
| At version 9, a second witness makes up for the rule in that story. | The story is also told at version 8, and with unverified writes. | `Q3-commute-in-votes`, `Q5-trusts-copies`, `Q5-trusts-journal`, `R6-scan-unconfirmed`, `R7-alone`, `R14-unsubscribed`, `W1-sums`, `awaited-too-early`, `copy-unverified` |
| The story needs the rule only at an older version. | It is also told at version 8, or for the last of these at 7. | `L-remote-read`, `R12-exceptions`, `R12-minority`, `R13-behind`, `W2-lapse`, `W2-lapse-answer`, `W2-replayed`, `bug-void-scan` |
| The story no longer came to the rule, or there was none. | A new script does. | `C4-intact-though-copied`, `Q4-replay-loads-early`, `R18-moved-peer`, `W3-gives-way`, `copy-window-floods`, `floor-names-no-time`, `lag-drops-blocks` |
| The script was too mild. | It has more seeds, a longer delay or another assertion. | `R14-scan-fence-lost`, `W3-one-end`, `bug-highest-node`, `clock-drift` |
| Another script catches it. | The mutant names that one. | `R3-vote`, `clock-old-samples`, `clock-stale`, `hold-probe`, `time-unasked` |

A later run of all 850 found two more that survived. `R18-moved-peer` was masked by a new fix, and `clock-alone` by the recount of clocks
that are ahead. Each has a script that catches it again.

No named test shows that the rules of the second row are needed at version 9. `hold-probe`, `copy-unverified`, `R12-exceptions` and
`R13-behind` are caught by scripts about other rules, so a change of timing may free them again.
