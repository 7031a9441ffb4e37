# A replica's first request for a stream was dropped, and two parts made that show

Status: fixed.

`a_coordinator_whose_connections_break_holds_up_its_keys_for_no_timeout` allows a hot key to wait 10 ms after its coordinator's crash. Its seed 2 waited 16 ms, and 25 of 100 seeds waited 10 to 22.

**My guess was wrong.** I expected a replica that had missed a body or a part in the crash, and asked only at its next chase. The trace showed that the recovery took 3 ms, as ever.

The cause lay 65 ms before the crash. A holder that has just started drops requests for its stream, and the asker repeats its request only after 80 ms. Until then it follows one peer, and once that has died it can certify nothing.
That used to cost nobody anything, since the other survivor's part was enough. [Two parts](../decisions/two-parts.md) need both survivors.

| the request is repeated | the 100 seeds | the scripts |
|---|---|---|
| when the holder first asks for a stream itself | all under 3 ms | 12 of 721 fail |
| when another holder, whose stream was live, is disconnected | still up to 22 ms, though the test's eight pass | all pass |
| **when any holder is disconnected, and the range has unfinished attempts** | all under 4 ms | all pass |

The test is unchanged. The chosen rule also covers a request that was dropped for another reason. It costs at most one more summary for each such request and broken connection, which was not measured.
It does not help if the other peer freezes within those 80 ms.

The first rule is nearer to the cause, and is worth having too. But it changes how every cluster starts. The failures look like openings that no longer come about, and lies of a removed node that take another course.
**I did not trace them, so they may hide real faults.** They were in `copies`, `hold_ups`, `left_folders`, `lies`, `majorities`, `marks`, `quarantine` (two), `reprieves` (two), `witnesses` and `two_folders`.
Those in `copies` and `reprieves` also fail with `verify-all-writes`.

## A second try of the first rule

The failure in `copies` was a real fault, and those in `reprieves` were [the scripts' own](../decisions/two-parts.md). Once they were mended, the rule was written again, and only the ten files above were run. Four of 129 scripts failed. The rule was not kept.

| script | what happens |
|---|---|
| `quarantine::made_up_votes_are_dropped_though_they_come_just_after…` | It is an expected failure, whose message names node 2. Node 1 now finds the contradiction first. |
| `majorities::a_change_that_is_delayed…` | The delayed change is decided invalid, so no disk is condemned, and the opening does not come about. |
| `witnesses::news_of_a_restart_outlasts_a_restart` | Node 4 exposes the rollback that the script has really made, and the range halts, as R14 says. Why it stays hidden without the rule was not traced. |
| `hold_ups::results_that_a_writer_has_passed…` | The scan ends in a failure instead of being run again. It gets no wrong results. **This was not traced.** |

Those in `left_folders`, `lies`, `marks` and `two_folders` did not fail again, so they are still unexplained.
