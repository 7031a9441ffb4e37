# A second reading of the tests that wide ranges changed

Status: a record of the builds that it names.

Wide ranges, cheaper moves, gatherers and the archive's new rules altered many fault tests. A model that had written none of it read
each difference from `d20d2209` to `752ca995`, apart from `crates/store/tests`, and asked what the old test would have caught that the new
one does not. It ran nothing, so every verdict here comes from reading.

## Weaker

| test | what is lost | how to restore it |
|---|---|---|
| The rig's `a_coordinator_allows_for_a_slow_network_…` | It has `--fixed-order`, which keeps its old workload. But no client asks in that order, and under the real ranking [half of its calls fail for 10 s](../decisions/preferred-coordinators.md#what-the-real-ranking-showed-in-the-rig), where it allows none after 6. No test shows that. | Have the gauge of a round rise faster, and drop the flag. Until then, add a twin without the flag as an expected failure, and a known issue. |
| The rig's other tests with `--fixed-order` | They are as strict as they were, and their clients now get each map 100 ms late. But no flood, outage or slow network meets the ranking that ships. The test of balancing would find nothing to gain under it. | Drop the flag wherever a test passes without it. Give the test of balancing a load that the ranking cannot even out. |
| `a_repair_ends_although_its_range_grows_faster_than_the_writes_leave_room_on_the_link` | It ran at version 10, and now runs only at 9. So nothing shows that this repair ends and has the right rows where the learner stands aside, as in every new cluster. No reason is recorded. | Run both versions. If a copy is no longer outrun at 10, assert `CopyOutrun` only at 9. |
| `assert_the_archive_goes_on`, and `wrong_sums_that_a_put_has_hidden_…` | All callers of the first now wait two ticks before they look for gaps, and the second waits for three shipments. A gap that a later shipment fills is no longer seen. One that lasts still is, and only that breaks promise 13. | It is sound, since the old check raced three replicas. |
| `one-nearly-full-disk-stops-payments.sh` | It pauses balancing, so that the range stays on the full disk. That keeps its old fault. But no story now pays while the default autopilot relieves that disk. | Add a variant with the default settings. |
| The mutant `B1-one-version` | It now breaks only the version that a later rider reads. The old edit also gave every rider's tally the first version in the test for passing. | Keep the old edit as a second mutant. Its line is still in `workspace.rs`. |

## New excuses

Each follows a stated limit or rule, and each lets through something that used to fail.

| check | stricter | looser |
|---|---|---|
| A lone witness | It excuses only requests that name the wrong row, or a key that such a request has named. A repair ends that. | It now also excuses wrong verdicts, wrong balances of those other keys, and overwrites that were worked out from them. The last are audited to the cent. `seeds.rs` allows three of all those answers together, as it did of reads alone. Longer campaigns only count them. |
| `every-right-copy-lost` | | It also holds if the row is planted on the last current copy, or if a forced keep leaves only older ones. It then excuses every wrong answer and sum of the run. `seeds.rs` still forbids it, but leaves out the faults that lose a disk. |
| The storms' operator | It keeps by force only against a conviction or an outvoting, so a proof that never ends fails the run. | It forces a mend if no sound replica is current, and asks a stale one last. So storms seldom meet those two refusals. |
| The guard on replanting | | No row is planted while any store's balance differs from its receipts, which can last for the rest of a run. Two wrong replicas are outside the promise. But nothing counts the plantings, so a guard that always held would pass unseen. |
| The monitor of votes | It fails if a vote that was left out is told later. | A promise may leave out a bundle's vote that was never told (B5). The monitor does not ask whether the map has version 10, or whether anything stood ahead of the bundle. |

## Promises that were narrowed

| promise | verdict |
|---|---|
| 13, four cases beside a stuck transaction | They were within the open bug, whose expected failure now passes. As limits they have no test, so nothing would notice if they spread. The first needs no operator: the autopilot replaces a replica after five minutes away. A gap also needs holes in both other logs. The gap that is still open has only a seed of an older build. |
| 13, an outvoted replica's log | This is new. A right log may now be set aside, so a gap replaces what could have been a false sum. It has scripts and a mutant. |
| 7, a failure during a replay | The behaviour is not new, and its expected failure in `outages.rs` is unchanged. It is now both a limit and a known issue, and should stay the latter, since [a cure exists](../decisions/a-second-failure.md). Its story is among the races, and so cannot fail a run. |
| 12, the first two limits | They now name wrong reads and verdicts, and the loss of a row's latest version. The first spells out the old limit. The second is wider, and four failed storms fall under it. |

## As strict, or stricter

| test | verdict |
|---|---|
| The gap monitor | Stricter. A void excuses a gap only on a machine that was outvoted or had a wrong row or seal. It does so for any range of that machine, and for the rest of the run. |
| The ordinary seeds | Half forge their wrong row, so W1 to W10 are needed again. `Forwarded` and `TakenBack` are new events, and are demanded wherever tallies are. |
| The simulated store's search for a mend | It also looks at rows that both replicas lack, as the real one does. |
| `moves_that_are_quicker_than_proofs_…`, `unchecked_sums_that_are_forgotten_…` | As strict. They drop the new hashes of sums, without which no proof would be waited for. New scripts keep the hashes. |
| `a_repair_ends_although_its_link_cannot_carry_the_writes_twice` | As strict. It has the same load and checks, and is expected to fail at a later one. |
| `a_copy_does_not_go_on_from_a_source_that_has_less_than_its_bookmark` | As strict. It holds a tail in either form, and waits until it has one. |
| `a_planner_that_cannot_write_…` | As strict. An operator's boundary is no longer merged, so it makes the autopilot's kind, and awaits the same merge. |
| `a_refusal_gives_its_reason_…` | As strict, at an operator's boundary. That `range split` now succeeds at one of `--ranges` has no test of the command. |
| `finalizing_keeps_the_settings` | As strict for limits that were set. Those left alone change by design, which `an_upgrade_takes_over_only_…` tests in the map. |
| Stories and `full_disks.rs` with `--range-size 1GiB` | As strict, since that was the default. Only `small-disks-fill-…` with `SIZE=auto` meets a small disk under today's default, and CI leaves it for later. |
| The conformance relay | It passes the epoch on, as a node does. No check changed. |
| `the_last_copy_may_come_after_a_split`, `a_batch_whose_coordinator_dies_…` | Former expected failures that must now pass. The first has one more key. |
| The five scripts with wrong rows that seals had mended | Stricter. Each asserts a failed proof, and has a forged twin. |
| `disks.rs`, `mending.rs`, `restoring.rs`, `finalize_under_load`, `late_effects.rs`, `timestamp_cache.rs` | They only gain cases and assertions. |
| `W11-marks-all` | It has the same edit. Hashes of sums now hide it from its old script, so it names another. |
| The other mutants that were re-pointed | Each breaks its old rule in the new code. `W12-gives` and `W12-marks` spell out the rest of the joined condition, so they still remove only the conviction. `W11-chunks` must now fail two more scripts. |
| The unit tests of the ranking and of the Rust client's relief | The first moved to `placement/routing.rs`. The second went with the relief, as did those of `fallbacks`. |
| The samples of version 10, and the test of `TesseraMemoryShort` | They follow forms that no release had, and the alert's new rule. |
