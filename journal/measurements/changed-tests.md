# Tests that changed with the system: are they as strict?

Status: a record of the builds that it names.

**Problem.** The work on mishaps and on copies changed, replaced or removed tests that stood at `59b58d1`. A fault test may be replaced only by one as
strict, so someone who wrote none of it compared each with its former self.

## Weaker, and made strict again

| what | where it was weaker | now |
|---|---|---|
| The simulator's operator lifts every halt | A range that halted for no reason would have passed, where any lasting stop used to fail. | The first halt must come from an old disk, and in a seed only after a relapse. The mutant is `R14-halt-needless`. |
| It overrules every strict wait | A wait that never ends beside a living witness would have passed, and so would strictness that nobody asked for. | It overrules only under `strict_restarts`, and after the faults only if the witness is gone for good. |
| `unreached` excused `RangeHalted` | Seeds do reach it: 1,316 times in 4,000. | Only `Contradiction` is excused, which fails a seed. |
| The move at half the writers' rate | It had to end in 16 s. Then it had 60 s, and any ending would do. | It must be turned back as too slow within 40 s. It takes 35. That it no longer succeeds is the price of [never slowing a writer](../decisions/no-brake.md). |
| The straggler | It could take no copy, and then any number. Its mutant had no successor. | At most 8 copies in 40 s, where it takes 7. There are two mutants, for its verdict and for its rest between copies. |
| The checker | A transaction of guards alone could be OPERATION_FAILED, however little it read. | Only if it may have read too much. |
| The store's reads beside clears | A scan that a clear had voided skipped the round's checks, of loads too. | Such a round scans the half that is never cleared, which must answer. |

With these, 8,000 seeds pass.

## As strict, or stricter

- **The brake's other tests.** Refusals were allowed, and now every write must commit within 5 ms. `bug-endless-copy` succeeds `bug-unhurried-copy`.
- **"Decided twice"** is checked after every turn, before the turn's output leaves. Only the replay of a journal has lost the assertion, and it repeats what a turn has shown.
- **Expiry.** Whole seeds used to be excused from three checks. Now every refusal and every dropped row is held against the true time. Clocks are set back only for the last wait,
  which needs a map at rest. Scripts drop expired rows at once, which is the harsher case, and seeds still try both.
- **Placement.** `each_part_can_be_paused` has other gauges, and still shows that the moves which a pause withheld are made afterwards. A silent newcomer is turned back as the protocol does it, and
  `changes.rs` still cancels.
- **A damaged store** must now keep its node's identity and have every range whole. The harness's `data-flip` may no longer cost a disk, and used to look in a folder that held no rows.
- **A failed sync** must still end the process, unless the same disk was also full, when the node waits for room and starts again from its journal. A full disk alone no longer excuses an exit.
- **`frozen-node`, `old-map` and `pace.rs`** are stricter; see [replaced-limits.md](replaced-limits.md).
- **The store's scans** are compared as whole pages, several to a read. What `bug-scan` broke is gone; its script remains, and the mutant breaks what took its place.
  The tests of the store's pace and of freeing went with their code, and those of `budget` cover the same cases.
- **The commands' tests** of access and outcomes check the same denials, and exit codes too. **The `segments` decoder** skips a new field, so that its corpus still makes valid pages.

## The store's tests of room and crashes

The first test that compaction leaves a gap for a copy counted all bytes that were ever compacted, its own filler included, and failed by chance. It now measures the room that
the copy takes. Someone else checked that: it fails when the store is not told the ranges' edges, and passed 60 times of 60 otherwise. In `contract.rs` the crash now also asserts that no
rows were lost. Its listing of files had come to ignore every error, and now ignores only a folder that has vanished.

## The flat data path, and the store's drains

Someone else compared every test that changed with these. No limit or seed had been loosened, but four checks had become weaker, and were tightened as that reader advised: the window of a copy must again grow from its
smallest; a bit is again flipped under an open store; a damaged tombstone now covers a real row; and the simulator's monitor of votes goes by a body's steps, and not by the flags that the product goes by.
Damage to a table that holds both rows and a range tombstone, which a drain no longer makes but a compaction still can, went untested for a while.
`a_table_with_both_rows_and_a_range_tombstone_is_mended_and_compacted` covers it again.

## Bad blocks, holes and `tessera check`

These were checked by someone who did not write the change.

| test | what changed | verdict |
|---|---|---|
| `scattered_damage.rs` | It excused a stuck range in any storm with merges. | **Too lenient.** The system is [fixed](../bugs/bad-blocks-in-different-rows.md), and nothing is excused. Its floor of 100 patches only shows that the storms reach that path. |
| The simulator's monitor of reads | A damaged replica may read what it has not lost, for a patch or after a split. | Needed, and now stricter than before: a read of a lost span fails a run whatever the replica says of itself. It used to go by the replica's own report. |
| `commands/check.rs` | `check` is given `--replace`. | As strict. The tests of refusals name every node that differs, so they still reach the rules that refuse. A new test shows that nothing is replaced unasked. |
| The move that spreads a wrong row | It makes up to 20 moves, where it made 8, and also judges by the replicas. Its control passes `--replace`. | Stricter. It could pass because a right replica happened to answer. `STORY=kept` asks for less, but is played beside it. |
| `a_report_that_the_files_do_not_bear_out…` | It expects `Unfounded`, where it expected `Io`. | As strict: it still demands one exact error, and that no row is lost. |
| A bad block after a compaction during a scan | It must cost under 50 rows. | Stricter than a whole table. |
| `a_failed_sync_during_an_install…` | It waits until every replica has the row. | As strict. The wait comes before the fault, which a copy without tables would never set off. |

## Tests that failed by chance on a busy machine

Where the system was at fault it was fixed first: see [wide transactions](../bugs/wide-transactions.md) and [slow answers](../bugs/slow-answers.md). These tests were wrong as well. No seed or workload was changed.
Several limits are now counted in the nodes' own time, which is the clock's on a machine with free cores, and longer on one without.

| test | what was wrong | now | why it is as strict |
|---|---|---|---|
| `an_empty_node_at_a_dead_member…` | It waited for the health "starting", which an empty node has for only 60 to 150 ms. | It waits for "empty", which follows and lasts. | That is only the wait before the test's checks. These now begin when the node is sure to be asking for a place. |
| `strangers_cost_a_node_little…` | Its large frames came while 6,000 silent connections to the same port were still charged, so all could be evicted before they arrived. | The frames come first. | The attacks and the checks are the same. The frames meet an empty budget, which lets them take the most memory. |
| `a_bad_block_costs_only_its_own_range…` | It had `tessera check` meet the damage, and waited for that command's end before it looked for the damage in `status`. Beside a dead node the check tries for longer than the 16 s that the copy takes. | The check runs in the background, and must have ended when the test does. | The check's result was never looked at. Everything else is asserted as before, and now certainly while the replica is damaged. |
| All tests of `withstands` in `callers.rs` | They gave the node one second of the clock to do an attack's work, and then sent an honest put and scan once. That judges the machine: a node with a seventh of a core is still at work, and one that stands still for 250 ms refuses what has waited. | The second is the nodes' own: the time in which other processes kept a thread of theirs from a core does not count (`stopwatch.rs`). A refusal as overload is sent again, four times at most, only if a thread was kept waiting for 125 ms during that very call. | Where cores are free, nothing is withheld, and the test is what it was. Elsewhere the most starved thread gets the second that it would have had there. A node that refuses while it has its cores fails at once. The longer wait also gives an attack more time to take memory. |
| The harness's trial that the cluster carries on | One attempt had to have both a read of all ranges and, straight after it, a change of the map. Each may be refused under overload (promise 7), and a late change threw the read away. | Within the same 90 s a read must be answered, and after it a change must be made within 2 s of the nodes' own time. | The read shows that all writes which were in flight have ended, and that cannot become false again. Nothing is promised about the two being adjacent. |
| The scenario `old-map` | It failed if a node took 3 s to accept a move, or if no move ended within a run of 15 s. On a third of a core a move takes 7 to 13 s. | Such a run is excused only if the machine kept a thread of a node waiting for 3 s of it, the map shows moves that ended, and none has ever been turned back. Errors, the audit and refusals are never excused, except that a range may be found changed by a move that was not answered. | Where cores are free, nothing is excused. Elsewhere 75 moves must still end, under the clients' load. |

These are the failures on starved cores. The three tests of callers ran at once on one core, beside five busy loops. The harness had half a core, and `old-map` ran three times at once on one core, beside four loops.

| | before | with the fixes of the system alone | now |
|---|--:|--:|--:|
| `answers_that_nobody_reads_are_bounded` | 4 of 4 | not run | 0 of 7 |
| `strangers_cost_a_node_little…`, `a_client_that_reads_gets_far_more…` | 0 of 4 each | not run | 0 of 7 each |
| `the-harness-fails-on-a-slow-machine.sh` | 2 of 2 | 2 of 3 | 0 of 5 |
| `old-map` | not run | 4 of 6 | 0 of 3 |

Two runs of the harness that shared one core with two loops both still failed. With so little, a read of all ranges may not be answered in 90 s.

**The harness's truce for old disks is gone.** It used to wait until all nodes served before an old disk or a damaged journal, and to hold other faults back until the node had its verdict. It now waits only until the
disk's own node serves, without which no disk grows old, and another episode of faults follows at once. An old disk must still be found out, and its node must still serve: both are checked at the end of the round.
The new faults put the old bytes back in place, with and without the anchor, or zero the journal's end, while every witness is frozen. An id that was closed just before must then never read as unseen.
On `40a5ed0` the first `lost-journal-end` halted a range, and failed the run. The harness's faults of the disk spare the anchor, which is in memory.

### Checked by someone who did not write the change

Defects were put into the node, and each form of a test was run against them. Three tests had become weaker, and were tightened. The table above has them as they are now.

| test | was the old one wrong? | verdict |
|---|---|---|
| `withstands` | Yes, it judged the machine. | **Weaker, and tightened.** A node that answered an attack by spinning in 24 threads, and refusing for 4 s, failed the old test on two free cores and passed the new one: its own threads made each other wait. Now a wait counts only as far as other processes ran meanwhile, and that node fails. One that refuses without spinning failed every form. |
| `old-map` | Yes, for its limits by the clock. | **Weaker, and tightened.** Beside one busy loop, a node that wrongly refused one move in five passed. It now fails in the first run. The test is `no_refusal_passes_as_lateness_unless_a_late_move_explains_it`. |
| `a_bad_block_costs_only_its_own_range…` | Yes, it looked after the copy had ended. | **Weaker, and tightened.** A check that never ended would have passed. Its end is awaited again. This verdict and the next three are from reading. |
| The trial that the cluster carries on | Yes, promise 7 allows either refusal. | As strict in what is promised. It shares the tightened stopwatch. |
| `an_empty_node_at_a_dead_member…` | Yes, it could miss a passing state. | As strict in all that it asserts. |
| `strangers_cost_a_node_little…` | Yes, it failed when the node was right to evict. | As strict. Each attack ends before the next, so their overlap was never certain. |

**What stays more lenient.** While other processes starve the cores, a node that is merely slow is excused with them, and so is a refusal as overload that passes within five sendings. The old tests failed sound nodes there.
A limit that a control group sets on CPU time leaves the cores idle, and is not excused.

On the starved cores described above, the tightened tests of callers passed 24 times of 24. Three runs of `old-map` were stopped after four minutes, in which none of 21 runs of the benchmark had failed.

**The harness's operator** speaks only to a node whose power was cut. With nodes that lost their anchor at every start, so that a kill looked like a reboot, the harness failed in its second episode, and nobody had spoken.
But the operator also spoke when such a node waited for one that had a flipped bit in its store and had merely been killed. Now the awaited node's journal must have been damaged or lost. The second after a reboot is counted in the nodes' own time.

**A paused node that died of SIGHUP.** The kernel sends that signal when a process group that has a stopped member becomes orphaned. It was reproduced by ending the shell that had launched the tests as a job, while a node was paused.
The test passed when that shell stayed, and when it had been launched with `setsid`. The tests that pause nodes create no process groups, so it cannot happen while whatever started CI waits for it. Start a run that is to outlive its shell with `setsid`.

## The mark on refusals, named merges, and ids that are ahead

These were checked by someone who did not write the change.

| test | verdict |
|---|---|
| The generated client that was told RESOURCE_EXHAUSTED of committed payments | As first written it cannot pass, since its own library makes up the code. The copy that counted only marked statuses was **weaker**: it passed against `40a5ed0`, which marks nothing. It was tightened to ask first that a true refusal has the mark, and to count a marked status of any code. Then it fails against `40a5ed0` and passes now, with 99 committed payments that got the code without the mark. `refusals.rs` guards both halves in a second. |
| `the_digest_never_changes` | As strict: the same steps, and all 256 bits. |
| The scripted nodes of `test_resends.py` | As strict. They mark what a node marks, and no expectation changed. |
| `test_an_alarm_at_any_line…` | It was new, but passed if the alarm was swallowed, and rang only with `TimeoutError`. It now demands that the exception arrive, and that is also a `ValueError` and a `RuntimeError`. That found [a flaw](../bugs/python-alarm.md). |
| Merges and cancels in the map's tests, the scripts, the simulator and the harness | As strict: each names the neighbour or the move that it took before. The two operators no longer send a cancel to a range that splits or merges, which was always refused. The map's random changes still do. |
| The simulator's rule for a refused id | As strict. Any id that is within an hour of the true time still fails a run if it is refused as ahead, and seeds make no other. |

## The tests that changed with the anchor

These were checked against `40a5ed0` by someone who did not write the change.

| what | verdict |
|---|---|
| The scripted schedules, the scenarios and the explorations, run both ways | As strict. No script lost an assertion or had a time changed. With `SIM_LENIENT=1` they have the former setting, and a power cut takes the anchor. The plain run alone would be weaker, since its operator ends every wait after a reboot, so both must stay in `make test`. |
| `with_strict_restarts_a_snapshot_waits_for_every_witness` | As strict. It only turns that operator off. |
| The seeds | **Weaker in one respect, and tightened.** Each has a harsher run than before, with no truce. But seven in eight used to run with `strict-restarts` off, the only setting in which an old disk of three goes on and a range halts, and now only the even ones did. Every seed with old disks is now run that way too, with power cuts that take the anchors. |
| The simulator's operator | Stricter with the shipped setting: it no longer overrules a wait for a living witness during the storm. With the setting off it now also overrules a suspect disk whose witness is gone for good, a wait that seeds did not have before the anchor. |
| `Monitor::expects_losses` | As strict. Only `Script::trust_wrongly` sets it, and no earlier script or seed calls that. |
| `a_rollback_that_is_found_late…` | Stricter. It must first see the wait and its alarm, and then checks the halt as before. |
| The reproduction of the resumed range | As strict, with `TRUST=1`, without which it now loses nothing. The longer limit is on the command that ends the orphans, and not on the reads and writes that it judges by. |
| The mutants `R14-hasty`, `-copied`, `-strict` and `-marks-restart` | Each breaks the same rule in the new code, and keeps its former tests. |

## Moves, stalls and the dead witness

These were checked by someone who did not write the change. Every mutant that is named here was run, and is caught.

| test | what changed | verdict |
|---|---|---|
| `check_whole`, in the tests of placement | It expects five replicas of the system range only where no zone would have three. | As strict. It still demands one exact number, which it works out by itself and not by the product's function. |
| `a_taker_gives_up_a_source_that_has_left…`, `a_copy_is_not_awaited_from_a_replica_that_waits…` | Each has one more assertion. | Stricter. Without those, leaving a source that hangs would hide `bug-source` and `bug-silent-source`. |
| `beside_a_replica_that_waits` | It also cuts 1 from 3. | As strict. Three sound witnesses of five now end the wait, so without the cut nothing would wait. `bug-silent-source` fails both of its scripts. |
| The mutant `bug-idle` | It also takes away a stranded replica's timer. | Weaker for one line: no script shows that `on_return` must wake a replica that lags, since that timer does the same for one that was cut off. The script is unchanged, and fails when both are gone. |
| The mutants `bug-scanned-elsewhere`, `bug-restarting-newcomer`, `bug-slow-source` and `weight-forsaken` | They were fitted to the new code. | Each breaks the same rule as before. |
| `a-range-that-answers-but-cannot-work…`, in its story `strict` | It deletes the anchor of n4. | As strict. A node that was only killed no longer waits, so the story would stage nothing. Its load and limits are the same. |
| `a_majority_goes_on_without_the_only_voter_of_a_large_write` | It became one test for a kill and one for a reboot. | As strict as is safe. After a kill it demands what it did. After a reboot it demands the wait, the voter's name, and a commit after the operator's word; going on unasked loses a write in `a_replica_that_has_heard_of_a_vote_waits_for_its_body`. A third test was added, for a disk that is a copy. |

`replicas_do_not_hold_their_own_pause_against_the_newcomer` has gained a case, with a later pause.
`a_scan_that_has_outlived_its_call_holds_up_no_writer` was for a while changed to restart the coordinator that it used to leave dead. A second reader found that weaker, since only one of the two moments of death
was kept, as a test that was expected to fail. Now that [the bug](../bugs/scan-spreads-an-outage.md) is fixed, the test has both the dead and the restarted coordinator.

`a_scan_whose_coordinator_was_paused_sees_no_half_of_a_later_write` expected the scan to be answered with the rows from before the write, 20 s into a call of 5 s.
That needs the write to wait for a coordinator that cannot be told from a dead one, which is the bug. With the same schedule, it now demands that the write commits and that the call ends as unknown, also if the coordinator's
clock stood still. `results_that_a_writer_has_passed_are_not_confirmed` covers the case in which wrong results do reach the coordinator in time.
Someone who did not write that change found it **as strict**. The old answer is one that the fix rules out, and the test still demands one exact reply, which half of a write is not. It now also demands the commit.
It passes without the confirmation, though, since replica 1 hears of the fence first, so only the other script guards that. `a_scan_that_has_outlived…` has all its former cases, and the mutant `bug-abandoned-scan` fails it.
The mutant `bug-scan-dropped-unasked` had been removed with no successor for dropping a scan too soon, which `R6-scan-minority` now is.

## The tests that demanded a full disk's veto

These were checked by someone who did not write the change, and are as strict. Each demanded that one short disk of three stops its range's growth, which [was the bug](../bugs/one-full-disk-has-a-veto.md).

| test | what changed |
|---|---|
| `growth_stops_before_one_disk_is_full…`, on real processes | Two nodes have the quota, and neither may fill; the load and the limits are the same. It is now `growth_stops_before_two_disks_are_full…`. The old cluster is kept in `one_small_disk_stops_no_writes…`, which writes more than the disk holds, and demands that all commits and the disk does not fill. |
| `one_low_disk_stops_growth…`, `closed_ids_cannot_use_up_a_disk_either`, `a_range_grows_again_once_it_has_left_the_full_disk` | Two disks are short. They become so after the first write, which would otherwise be refused. |
| `a_node_without_any_room_stands_aside…` | Its first write must commit, where it had to be refused. |
| `a_call_whose_earlier_attempt_is_in_doubt_is_not_refused` | Two disks are short, so that the second attempt is still refused. |
| the simulator's `slow-disk` | It also draws the new level, `tight`, so seeds with that fault play differently. |
| the harness's trial | Stricter. While every range has a majority, each must also take a payment. |

The trial was run against a node with the veto put back, under the fault `nearly-full-disk` alone. It failed the run with seven nodes. Two runs with five nodes passed, after trials of 15 and 36 s where a sound node takes
under one, presumably because the harness's moves took the ranges off the full disk within the 90 s. So it can catch the veto, but the sure guards are `one_short_disk_has_no_veto` and `one_small_disk_stops_no_writes…`.

## The tests of removed nodes and intruders

These were checked by someone who did not write the change. No earlier test or reproduction was changed for those fixes. Two of the new ones were changed afterwards:

- **The authority that expires** gets a longer life on a slow machine, until its two sides have met. All that it asserts after that is the same, so it is as strict.
- **`a_disowned_node_can_be_removed_and_then_stays_out`** waited for the map to forget the node by looking at `status`, which stops listing a lost member at once. So it did not test
  what it said. It now waits for the map itself.

## The tests of making room

These were checked by someone who did not write the change, and are as strict. `outcomes_of_one_home_key_expire` and `outcomes_of_two_home_keys_expire` looked at the store once, straight after the last flush. They now
look again for up to 30 s, since [the fix](../bugs/expired-outcomes-stay.md) compacts in the background, and a single look would race with it. They write nothing meanwhile, and their load and their limit of one outcome are the same.

`a_few_thousand_seeds_pass_and_reach_every_path` demands every event but `Contradiction`. It does not demand the new event `StaleRowsDropped` either, which no seed's shortage of room lasts long enough for.
`testing/sim/tests/tight_disks.rs` has storms that do reach it, and demands that they do. The seeds and all that they had to reach before are the same.

**One change came later.** Seeds 110 and 127 of `tight_disks.rs` failed once the epilogue in which a disk comes home had been added. That epilogue kills one replica, gives every disk its room back, and demands
an answer. But the fault of `tight_disks` stayed in force, so the returning replica could take no copy, and R17 rightly let it drop nothing while another was dead. Two replicas of three were thus down for good, when nothing is promised.
The fault now pauses for that one wait, like every other shortage of room. It holds before and after, and the seeds, their number and all checks are the same.

A second reader agrees that the old demand was wrong: [the promises](../../docs/promises.md) count a replica without room for what it has missed as down. With the pause taken out, seeds 117 and 127 of 150 fail, each with a request that never ends.
(The epilogues have changed since seed 110 failed.) With it all pass, and rows are dropped 62 times, where the test demands 38. The storm itself is as strict, but **the epilogue's fault is milder**: during that wait no replica is tempted to drop its rows
while another is dead. `stale_rows_stay_while_another_replica_is_down` and the mutant `R17-one` guard that rule.

`expired_outcomes_leave_a_disk_that_is_short_of_room…` demanded that its disk of 128 MiB reads as `Low`, which is `Tight` since that level was added. A second reader found the new form **stricter**, from reading: it keeps that disk with its new level,
adds one of 192 MiB that is `Low`, and demands the same of both within the same time.

## The reproductions

This was checked by someone who did not write the change. Apart from their headers, 67 of the 71 scripts in `testing/reproductions` that first showed a bug are line for line as they were. The other four are as strict, or stricter.

| script | what changed | verdict |
|---|---|---|
| `a-move-spreads-a-wrong-row…` | It makes up to 20 moves where it made 8, also fails if a second replica has the wrong row, and has a further story. Its control names the replica to replace. | Stricter. |
| `a-disk-full-of-expired-outcomes…` | `SQUEEZE=1` takes away more room, half of what the outcomes hold, so dropping them would still free enough. | A further story, with the same check. The default is unchanged. |
| `a-resumed-range-leaves-other-ranges-stuck…` | `TRUST=1` is a further story, and `range resume` is waited for 60 s where it was 15. | That command's result was never judged. The check is the same, but may begin later. |
| `a-range-that-answers-but-cannot-work…` | The restarted node loses its anchor too. | It would not wait otherwise, so this keeps the fault staged. |

## Copies from the leaver, and letters that show seals

These were checked by someone who did not write the change. The verdicts follow the table.

| test | what changed | why |
|---|---|---|
| `a_copy_comes_from_a_source_that_stays…`, now `…from_the_leaver…` | The first source must be the leaver, where it must not have been. Its times and all else are the same. | It demanded [the cause of a bug](../bugs/move-spreads-a-wrong-row.md). |
| `a-move-spreads-a-wrong-row…` | After the moves it gives `--replace` the one replica that the check names. It still fails if a second replica has the wrong row, or if the balance is not 100. | `tessera check` replaced that replica unasked when the script was written. Without that, the first wrong replica may answer the read, whatever the moves did. |
| `a-source-whose-reads-hang-is-never-left.py` | The reads hang on the drained node, where they hung on one that stays. Its load and limit are the same. | No copy picks a node that stays any more, so it would stage nothing. Now every copy meets the fault, where half did. |
| `a_removed_node_stops_the_cluster…`, now `…does_not_stop…` | It also demands that n2 does not stop, that n3 does, and that reads and writes go on. It empties n3's folder before it demands that n3 refuses n4. | A node on another branch must not give up its disk by itself. |
| `a_removed_node_makes_one_that_was_away_give_a_stale_answer` | n1 and n2 stay paused during the read, and n4 runs. It is still expected to fail. | n3 now stops once it hears from n1, which a new test shows. This is the part that no design can close. |

- **`…from_the_leaver…`** is as strict. It demands one exact source where it allowed two, and still catches `bug-slow-source`.
- **The wrong-row script** is as strict about moves: a row that has spread makes the check name n3, which fails it whatever is replaced afterwards. It no longer asks that a plain `tessera check` mends the row, which is no longer promised.
- **The script of hanging reads** has the same load and limit, and meets the fault in every copy: a run left the source 17 times in 17. It would pass on a build from before both fixes, whose copies avoid the leaver, so it guards the present code only.
- **`…does_not_stop…`** is stricter about the members that know of the removal. It no longer demands that n3 refuses n4 on the folder that has the forged map; n3 stops instead.
- **`…give_a_stale_answer`** had become **narrower** than the bug, and so had the README's row: with a seal of the forger's own, n3 goes on serving after it has heard from a member.
  `a_node_whose_forged_map_has_a_seal_of_its_own_stops…` now shows that, and is expected to fail.

## The tests of bad blocks

These were checked by someone who did not write the change, whose verdicts follow the list.

- **`a_few_bad_sectors_cost_only_themselves…`** demanded that 17 bad sectors end the node, which was the bug. It now demands that they cost only themselves. A new test has a part of a disk return during any of the pauses.
- **`keeps_the_newest_whole_blocks_within_its_budget`** demanded that a start empties the backlog. It now demands that of a start without a budget, and a new test reads the blocks back.
- **`survivors_that_have_restarted_patch_the_third`** has a wider hole, which takes in the writes that the survivors have missed. The old one can now be patched at once, so the test no longer caught `bug-forgot-apart`.
- **`an-unreadable-sector-ends-sound-ranges.sh`** has a further story, `WHERE=journal`. The others are unchanged.

| test | verdict |
|---|---|
| `a_few_bad_sectors_cost_only_themselves…` | The old demand was wrong, but it was also the only guard against an outage that spares some sectors, so **the suite had become weaker**. [Such an outage then cost every table](../bugs/unreadable-sector.md#an-outage-that-spares-a-few-sectors). That is fixed, and has tests of its own. |
| `keeps_the_newest_whole_blocks_within_its_budget` | As strict in what still holds. |
| `survivors_that_have_restarted_patch_the_third` | Stricter, since its hole includes the old one. |
| `a_replica_that_is_unfilled_in_one_half…` | Its replica has now also missed a write, which is stricter. |
| The scenario `bad-blocks` | It waits for its own range where it waited for all. That only sets the stage: every range and row is still checked at its end. This is from reading. |
| The mutants `R11-old-patch`, `gap-lost-half` and `stranded-admitted` | Each breaks the same rule as before, and is caught. |
| `no_answer_is_wrong_though_the_last_copy_of_a_row_is_lost` | It saw a stale patch only if a client read the row, which none can while the range stays down. The simulator now fails any copy or patch that makes a row older than its replica has had it. |

That reader added stories to the two scripts of failed reads: `WHERE=format`, and three of `HIDES`. The earlier stories are unchanged, except that a damaged journal now fails `a-moment-of-failed-reads…` as damaged tables do.
Another reader found both scripts **stricter**, from reading. Without `HIDES` the same reads fail, the added sleep is of 0 s, and the limit of 60 s stands. The new pattern matches all that the old one did. `WHERE=format` touches no other story.

## A disk that was given up can come back

[The rule](../bugs/wrong-folder-and-one-dead-disk.md) made each of these wrong. A second reader's verdicts follow the list.

- **`a_change_that_is_delayed_on_its_way_gives_up_no_disk_that_has_become_needed`** was expected to fail, and asserted that the member is not lost, which no design can give. It now asserts that the member may come back, and goes on until it has, and its range answers.
- **The seeds' `bereavement`** demanded recovery without an operator whenever the old disk knew of the loss. It now demands that only if the loss was final, since a disk with a reprieve may have come back. The faults, and the check of the answers, are the same.
  `a_reboot_during_a_refill_waits_for_nobody_while_the_heir_has_run_all_along` covers the reprieve.
- **The simulator** keeps an anchor for each member that has run on a machine, where it kept the last, and drops it when the disk is set aside. So does the real node.
- **The harness's `disowned-disk`** has the same check, that the heir is replaced. That may now be by the first member, so only its message changed.
- **`a_disk_is_not_set_aside_without_the_note_that_can_bring_it_back`** knows the note's new place, and the mutants `R14-given-up` and `R14-four` quote the new code.
- Apart from that rule, **`a_store_from_a_life_that_the_journal_never_had_is_refused`** failed once on a busy machine. It did not make sure that the store had been written in the other life, and one that was not is rightly accepted. It now makes sure, and its check is the same.
  That this was the cause is inferred from the code, since twelve more runs passed.
- **Three tests in `commands/folders.rs`** gave `get` an option that it does not have, so the read failed whatever the nodes did. They now demand that the cluster refuses it, which is stricter.

| test | verdict |
|---|---|
| `bereavement` | **Weaker, and tightened.** It again demands recovery after a loss that is not final, unless the heir's machine lost power together with the old disk's. That one case [must wait](../bugs/power-cut-during-a-refill.md), and has a script that is expected to fail. |
| `a_store_from_a_life…` | **Weaker, and tightened.** A store that never recorded its author would have kept it looping, where it used to fail. It now fails after 20 lives. |
| `a_change_that_is_delayed…` | Stricter than a test that was expected to fail. It needs an operator's word, as any condemned disk does. |
| The simulator's anchors | As strict, and truer: the node has one file for each member's token. |
| `disowned-disk`, the note's place, and the two mutants | As strict. No condition changed. |
| The three tests of commands | Stricter. The one that waits for the halt to spread does so only after a disk was wrongly trusted, when nothing is promised until the halt. |

A further reader checked the two tightenings and the new epilogues.

- **`bereavement` is still weaker than it was before the rule**, in the one case that must wait. The argument for that wait holds, and the faults and the check of answers are unchanged. In seeds 0 to 3,999 the relapse is played 491 times.
  The old condition would demand recovery in 109 of them, and the new one does in 108.
- **The tightening of `bereavement` bites in none of those seeds.** The epilogue gives the disk up with `Disown`, which is final, so only 7 of the 491 had a reprieve. In the two whose heir ran on, a witness took the old disk away, which excuses the run.
  Recovery during a reprieve is thus guarded by scripts, such as `a_reboot_during_a_refill_waits_for_nobody…`, and not by this epilogue.
- **`a_store_from_a_life…`** is as strict, from reading. Only the staging is repeated, at most 20 times, and the refusal is demanded once, as before. That the old staging caused the one failure remains an inference.
- **`homecoming`** and its false start are new, run after all the older checks, and only add demands. In seeds 0 to 999 the second replica dies 136 times, and in 46 of those every range had to answer without it. In 37 it was too late for that,
  and the rest go on to a relapse, in which only the answers are checked.

## The replica that follows its peers

`a_replica_is_not_slowed_down_in_what_its_peers_have_applied` has three times the memory for records that it had, since
[computed writes now count three times](../bugs/many-large-values.md). Its assertions are the same. With the old limit it still passed, but the peers were so slow that no replica lagged behind them, and the mutant `weight-follow` survived.
That is caught again.

A second reader found it as strict. Nearly all its records are computed writes, so three times the limit gives the pauses that it had. Its workload and its 50 ms are unchanged, and `weight-follow` fails it.

## The payment of the harness's trial

A second reader's verdict is at the end.

**Why it was wrong.** The trial demanded that each range commit the trial's own payment within 90 s. Its key lies under the clients' scans. Where links are lossy those crawl, a range takes only
[a few writers behind them](../decisions/overload.md), and the clients' thousand requests a second compete for the places. Promise 7 allows that: progress is the cluster's, not each request's. So the wait was a matter of chance.
In `lossy-majority` on a busy machine it often took over 10 s, and once 34 s. In the runs that looked, each range that kept refusing the trial had committed a client's payment within about 4 s.

**What replaces it.** The trial sends the same payment in the same way, with the same limit. Once that has been refused as overload, a client's call that began after that refusal, and itself committed an addition or an append in the range, counts too.

**What it still shows.** The payment is there to show that no short disk has a veto, and a client's addition or append needs the same room on the disks. No refusal for a full disk is excused, nor a range that commits no growth, nor a replayed outcome.

**Verdict, from reading.** The old demand went beyond promise 7, whose limit on single requests is older than the trial's payment. The new one is as strict about a disk's veto: it needs a refusal as overload, and then a call that began later,
ran the transaction itself and committed growth in the same range. But **it is weaker in one respect**. A bug that refuses some keys as overload for ever, while others in the range commit, failed the old payment if it hit that key, and passes now.
The trial's scans still have to get past every writer in doubt, which covers only part of that. The tally also does not say how often a client's payment stood in. The trial remains stricter than it was before it had any payment.

## The weight of a buffer

`large_rows_fill_a_buffer_sooner…` took rows of 10,000 bytes for small, which [they no longer are](../bugs/many-large-values.md#second-reading).
It now demands the same of rows of 4,000 bytes, and also that rows of 16,500 count four times.

A second reader found it **as strict**, from reading. The old figure pinned the threshold that was the bug. The test now holds the threshold between 4,000 and 16,500 bytes, where it held it between 10,000 and 100,000, and its other assertions are the same.

## The ruling that takes a disk back

Taking a disk back is now [a ruling of its own](../bugs/repeated-trust-takes-back-an-old-disk.md). No limit, timing or seed has changed.

| what | change |
|---|---|
| Two scripts in `wrong_folders.rs`, two in `reprieves.rs`, one each in `forks.rs` and `majorities.rs`, three in `orphans.rs` through `Script::trust_wrongly`, and the `homecoming` fault | They give `Reinstate` where they gave `TrustDisk` to take a disk back. |
| `trusting_an_heir_twice_leaves_its_old_disk_aside` | It is no longer expected to fail. |
| `a_disk_that_was_given_up_is_taken_back_when_a_second_one_dies_during_the_refill` | It runs the command that the alarm gives. It also demands that the plain command takes nothing back, and that a repeat changes nothing. |
| `a_fork_of_the_map_stops_both_sides_until_one_is_given_up` | It runs the command that the alarm gives. |
| `two_members_disks_change_places_and_each_stays_until_its_note_is_spent` | Its notes have the new fields, and it also demands that a disk with another note is not taken back. |

A second reader found each **as strict**, from reading and by running them.

- The scripts give the right label, so the one that expects a refusal is still refused because no range needs the disk. `Script::take_back` also fails if no disk is set aside.
- `homecoming` gives its ruling under the same conditions, and that ruling can no longer end a doubt.
- `trusting_an_heir_twice_leaves_its_old_disk_aside` has the same assertion, which must now hold.
- The test of the disk that was given up reads the same value, and demands more. The test of the fork ends on the same conditions, and fails if the alarm gives no command. The test of the notes only gains an assertion.

That reader then removed the one case in which the plain command took a disk back, since it lost a write.

| what | change |
|---|---|
| `the_right_folder_is_taken_back_after_an_old_one_has_waited_in_its_place`, and the reproduction `the-right-disk-is-set-aside-after-an-old-one-has-waited.py` | They give the command that the alarm names, once, where they gave the plain one. They demand the same value within the same time. |
| `a_disk_that_is_exposed_as_it_starts_is_untried`, one assertion in `expose_and_trust`, and the three `R14-untried` mutants | They are deleted with the flag that they tested. |
| `a_disk_that_has_waited_alone_is_not_untried` and `a_disk_that_has_been_trusted_is_not_untried` | They are now `a_disk_that_is_exposed_after_waiting_alone_stays_aside` and `a_disk_that_is_exposed_between_two_words_of_trust_stays_aside`, and still demand that the disk stays aside. |
| `two_members_disks_change_places_and_each_stays_until_its_note_is_spent` | Its notes lack that flag. |

A third reader checked these, from reading and by running them.

- The test and the reproduction of the right folder are **as strict** about the result. Each gives one command, and demands the same value within the same time. The reproduction differs from its first version only in its description,
  and in one call of `tessera status` before the command. If the alarm gives no label it falls back to the plain command, and then fails. They no longer demand that the plain command is enough, and that is meant.
  The first version therefore fails, and cannot be made to pass safely: the label is drawn at random and only the alarm gives it, while a plain command that takes a disk back [loses a write](../bugs/repeated-trust-takes-back-an-old-disk.md).
- The deleted test, assertion and mutants checked only the flag, which is gone. The plain command is still guarded on real processes, by `a_word_for_the_right_folder_does_not_take_back_an_old_one_that_was_started_since`.
- The two renamed scripts are **as strict**, since their bodies and their last assertion are the same. So is the test of the notes.

A folder now [lists all the disks that can be taken back](../bugs/later-disk-hides-an-earlier-one.md), where it gave the latest. Four unit tests in `folder.rs` and `old_files.rs` compare that list, or its last entry, with the same values as before.
The mutants `bug-trust-twice`, `bug-trust-late`, `R18-label`, `R18-label-candidate` and `R18-needed` quote the new code, and make the same breakages. A second reader found the four tests **as strict**.

## Changes that were not listed above

A second reader went through the changes to the tests, the harness and the simulator since `989b236`, and found no other limit, timing or number of seeds loosened. These had gone unlisted.

| what | verdict |
|---|---|
| The simulator's backlog outlives a kill, where every start emptied it. | **Milder**, so fewer stragglers need a copy after a kill. It follows the real node, which now keeps its backlog. A power cut still empties it, except in the new storms that set `backlogs_last`. |
| `growth_stops_before_two_disks_are_full…` waits for "is nearly full", where it waited for "the disk of c is nearly full". | **Slightly weaker.** Either small disk may be named, but the test would now also accept the name of the one that has room. |
| The mutant `bug-void-scan` names a new script, `a_scan_whose_rows_are_replaced…`. | As strict. The mutant is the same, and the former script remains. |
| The harness has a further fault, `FailingReads`. | It adds a demand, though a seed may now draw other faults than it did. |
| `founders-wrong-clocks-are-never-made-good.sh` has a further story, `OPERATOR=wrong`, which is expected to fail. | The other stories and the check are the same. |

## Rows that come back

`a_table_that_was_hidden_alone_gives_its_rows_back` is no longer expected to fail, since [its bug is fixed](../bugs/unreadable-sector.md#sectors-that-come-back). Its body is the same.
In `scattered_damage.rs`, the lines that draw a storm's plan have moved into a function, which a new test shares. The plans are the same.

A second reader found both sound. The first has the same body, and now demands what it was expected to miss. The second draws the same plans, since `is_multiple_of(2)` is `% 2 == 0`, and its checks are the same.

`the_originals_of_an_earlier_loss_do_not_stand_in_for_a_later_one` now closes the store before it searches the tables, which a compaction could delete meanwhile. Its fault and its checks are the same.
A second reader found it **as strict**, since the next step on the store was to close and open it anyway.

## Medium shares, and the draw for wide requests

`a-flood-of-small-puts-takes-over-a-gigabyte.py` must now pass. Its load and its limit are the same, and the size of its values can be set.
Four `bulk-*` mutants quote the new code, and break the same rules. `bulk-period` no longer names `a_wide_large_request_is_not_kept_out_by_its_own_earlier_tries`, whose request
[the draw](../bugs/wide-requests-lose-to-streams.md) now lets in as well. Its other test still catches it.

A second reader found these **as strict**, and made each of the seven `bulk-*` breakages by hand: each fails the tests that its mutant names. `bulk-votes` now frees medium shares too, and still fails the test for large ones.
The test that `bulk-period` no longer names is unchanged, and fails when that rule and the draw are both broken. The reproduction has the same defaults, and grew a node by 735 MiB, with the account held at 200 MiB.

## One account for large requests

A node now [refuses large shares from 160 MiB on](../bugs/bounds-add-up.md), so one range can no longer fill its records to 200 or 300 MiB.
A second reader compared the changes, and found the limits and checks the same. The two reproductions still stage the same amounts, though over more ranges.
One of them is a weaker guard than it was: `a-second-start-needs-nine-times…` no longer fails when only its own fix is undone, since the allocator's new bound keeps it just under its limit. The mutant `start-one-batch` and its script still guard that fix.

| what | change |
|---|---|
| `a-restart-asks-for-the-same-bodies…` and `a-second-start-needs-nine-times…` | From 155 MiB on, the values go to 48 other ranges, each of which has room for four. The values, amounts, limits and times are the same. The first fails with its fix undone. The second fails if the allocator's new bound is undone too, and with that bound it reached 1,984 of its 2,048 MiB. Small values in place of the other ranges were tried, and the first script then passed without its fix. |
| `several-kinds-of-large-requests-take-over-a-gigabyte.py` | It is no longer expected to fail. Its body is the same. |
| `large_requests_have_a_smaller_room_than_payments` | It only compared two constants. The script `large_requests_have_a_smaller_room_at_their_coordinator…` replaces it. |
| `large_blocks_go_back_to_the_kernel…` | It no longer turns the bound on, since every node has it. |
| `the_memory_that_an_attack_takes_is_not_touched…` | Under `Resets` it waits until the whole node has touched 300 MiB of fresh pages, where it waited for the resident size to grow by as much. That growth included freed blocks, which a node now gives back. The other attacks and the limits are the same. |

## Two folders at once

These changed with [R19](../bugs/two-folders-at-once.md).

| what | how |
|---|---|
| `a_range_that_is_between_two_folders_of_one_node_outlasts_a_dead_disk` | It is no longer expected to fail. It plays all three stages with a write under way, and also demands that the dead disk is replaced. |
| The map's `check_succession` | A generation may change once, to spare a set, where it could not change at all. It may spare the old set only after a second joint step. |
| The map's `check_generations` | Two open generations must share a set that both still need. |
| The simulator's `homecoming` | It may wait for a joint step, so seeds draw differently. It no longer excuses a data range that is in that step or turned back. |
| The mutant `R9-either-set` | The same breakage, fitted to the new expressions. |

A second reader has checked these. The former expected failure keeps its assertion and demands more, and the case that is left has an expected failure of its own.
`check_succession` is looser by exactly the one change that R19 allows: a spared set can be neither changed nor taken back, and the old set is spared only after a second joint step. It does not check that the new set is spared only in a move that is turned back,
but `check_generations` is stricter than it was, and fails if the next generation needs the set that was spared. `homecoming` excuses fewer runs than it did, and none that it did not excuse before. The monitor and the check of the history are unchanged.
`R9-either-set` still breaks both expressions.

A homecoming that waits for a joint step now keeps its load on for at most 1,000 rounds, and waits out the rest of the same time without load. Before that, the seeds 530009178, 530009805 and 530034425 exceeded the campaign's limit on real time, which it reports as a hang.
A second reader found that **the test was wrong**, and not the system. In the first two seeds the homecoming itself had left no disk room for a copy, so no joint step could come. In the third, no move was open when the wait ended.
The real time grows with the load: the third seed passes with 1,000, 2,000 and 4,000 rounds, in 2.5, 3 and 13 s. With the bound lifted, the first seed fails again.
Its checks are **as strict**: the faults, the length of the wait, the limit on real time and every check are the same, and a run whose wait ends within 1,000 rounds is unchanged.
Only the load is lighter, and a joint step that comes later than that meets no write under way. In a sample of 26 waits from the first seeds, all 19 joint steps came within 194 rounds, and only two waits lasted beyond the bound.

## A disk that is freed on the word of a replica that then dies

A homecoming expects every range to answer without the second replica, unless the node has freed its condemned disk (R17). It looked for that once, four round trips after the second replica's death.
In seed 540018819 that replica answered the node's inquiry at 3,259 ms and died at 3,263 ms. The simulator looked at 3,278 ms. The last answer arrived at 3,310 ms, 54 ms into an inquiry that may last 262 ms, and the node freed the disk.
R17 allows that, and no node can know that a peer has died since its answer. Nothing was lost, since two replicas held the rows. So **the test was wrong**.

The homecoming now also stops expecting the disk back if it was freed within an inquiry's length of the node's reading an answer from that very replica. A disk that is freed later, or without that replica's word, still fails the run if a range needs it.
The faults, the waits and the random draws are the same, and the run must still settle and pass the check of its history once the second replica is back.

`open_seeds.rs` ran seed 540049233, and was expected to fail. [Its bug is fixed](../bugs/reboots-beside-a-lost-disk.md), and two scripts in `disowning.rs` replace it.

A second reader agrees that **the test was wrong**, but found the correction wider than its reason. It did not ask whose disk had been freed, so an older disk that the machine had set aside could excuse the run. Now only the disk of the member
that is expected back does. It still does not check that the answer belonged to the inquiry, or what it said, which the scripts of the `R17` mutants do. The two scripts are **stricter** than the seed, since one also fails if the wait is ended wrongly.

## No room

In `full_disks.rs`, the lines that build `no_room.c` have moved into a function, which a new test shares. That library now also logs a sync of the folder that it watches.
It fails the same calls as before, and also the first batch on a disk that was taken back. Without that, `each_write_that_makes_a_disk…` passed although an operator's word did not outlast such a life.
A second reader found it **stricter**: no call that failed before now succeeds.

## A word of trust names a life

| test | change |
|---|---|
| `a_word_for_the_right_disk_does_not_trust_an_old_one_that_no_peer_can_expose` | It is no longer expected to fail, and has moved to `late_words.rs`. It has the same story and assertion, and gives two more words after the first. |
| `trusting_an_heir_leaves_its_old_disk_aside`, `trusting_an_heir_twice…` | The heir has two disks, so each word is given with its life, and then without as before. The mutant `bug-trust-twice` makes the same breakage in the ruling that names a life. |
| `a_disk_that_is_exposed_between_two_words_of_trust_stays_aside` | Its first word names the life, since it would otherwise no longer end the doubt. |
| The simulator's operator | Its word for a witness whose disk is gone names the life that it finds waiting, and so does what it did before. |
| `a_rollback_that_is_found_late…` and `a_fork_of_the_map_stops_both_sides…` in `folders.rs`, and `a-resumed-range-leaves-other-ranges-stuck-for-ever.py` | They trust a folder that its anchor shows to be old, so they give the command with the alarm's label. |
| `a_word_for_the_right_folder_does_not_take_back_an_old_one_that_was_started_since` | It waits for the alarm in its new spelling. |

A second reader found these **as strict**: the stories and assertions are the same, and each word that had to end a doubt still does. The simulator's operator hands its word to the very process whose label it has read, so that word is never ignored.
One test that was not changed had become weaker. In `a_disk_that_was_given_up_is_taken_back_when_a_second_one_dies…` the command no longer sent its word to the heir, which has two disks. The test now also gives the word with the heir's label.
Another reader found that **stricter**, and saw it pass: the line is only added, its command must succeed, and the same assertions after it demand that the disk stays aside.

## Rows that are taken back

| what | how |
|---|---|
| `a_table_whose_end_was_hidden_gives_its_rows_back` | It was expected to fail. It started the store without a journal, and so could never have passed: only a journal can vouch for tables that were given up. Its successor in `given_up.rs` has one, hides the same table and also the notes and the manifest, and compares every row with a model. |
| `a_table_of_a_copy_that_is_installed_again_gives_its_rows_back` | It is no longer expected to fail, and also checks the rows. |
| `rows_whose_later_writes_were_hidden_too_come_back` | The same. It also has one more start and a deletion before the fault passes. |
| The faults of `bad_sectors.rs` | They also strike `fread_unlocked`, by which RocksDB reads its manifest. |
| `rows-that-were-unreadable-for-a-while-stay-lost.sh` | It has two more stories. The wait for the nodes to meet the fault, which is no part of the verdict, has 30 rounds and not 12, since a repair of a manifest pauses for 21 s. |
| `a_straggler_patches_a_hole_in_a_replica_that_has_taken_a_copy_since` | It is no longer expected to fail, and is otherwise the same. A second reader found it **stricter**, and saw it fail under its mutant. |

A second reader found the first five **as strict or stricter**. The successor in `given_up.rs` still demands that nothing stays lost, and compares values where the old test only looked for rows.
The two tests in `taking_back.rs` keep their faults and assertions, and add to them. The new stand-in for `fread_unlocked` only makes more reads fail.
The script's verdict is unchanged, its longer wait can only turn a story that did not begin into one that did, and the two steps that the new stories skip are still taken by the old ones.

The simulator's check for a journal that is trimmed too far now also counts a first batch of which a replay skips effects. It only adds a way to fail.
A second reader found it **stricter**, by reading: the old condition is still checked first. The new one asks the node's own rule, so it shows that a node's own store is never refused, and not that the rule is complete.

## A copy that is outrun

The mutant `bug-underestimate` makes the same edit as before, but names `a_drain_from_slow_disks_ends_beside_overwrites…`. The script that it used to name is unchanged, and still runs.
It no longer notices the edit, because its second try passes the rate limit and ends. A second reader found this **as strict**: with the edit, the new script fails for the old reason, after 13 copies that were given up.

`wide-scans-that-are-within-the-limits-stop-payments.py` has two more settings, `SLOWDOWN` and `ONCE`. Without them it has the same load, times and limit as before.
A second reader found this **as strict**. Without `SLOWDOWN` no node is ever stopped, without `ONCE` no sender returns early, and the verdict is computed as before. The story without settings must still pass, and only the one with `SLOWDOWN=10` is excused.

## The heir's word is withdrawn

Three scripts in `reprieves.rs` whose names begin with `a_reboot_`, the first in `disowning.rs`, and `a-reboot-during-a-refill-waits-for-a-disk-that-is-gone.py` keep their stories, and are now expected to fail.
They show [the cost of a fix](../bugs/one-address-two-machines.md). The mutants `R18-heir`, `R18-no-heir`, `R18-renewal` and `R18-disowned-between` went with the rule that they broke.

A second reader found the five **weaker, as the fix demands**. Each stops at the wait, so its read of the confirmed write no longer runs. Three passing scripts whose names begin with `a_word_ends_the_wait` now play the four simulated stories, give the word, and read that write.
A fourth does so after a power cut of all, and `a_kill_or_a_pause_at_any_step_of_a_refill_needs_no_word` shows that the wait is confined to reboots. The reproduction's story `HOW=kill` must now pass.
Of the four mutants only `R18-heir` guarded against a lost write. `R18-excused` is the wider breakage, and is tried against the same scripts.

`bereavement` had been overlooked. It still demanded recovery where the old disk knew of a reprieve and the heir had run on, which is the very run that must now wait. It now demands recovery only after a final loss.
Its faults, its draws up to that point and its check of the answers are unchanged. Another reader found it **weaker in that one demand, as the fix requires**, and the story `HOW=kill` a pure addition.

The narrower excuse in `homecoming`, which asks whose disk was freed, is **stricter**. Every run that it excuses was excused before, and it draws no number.

## Repairs and stragglers

`open_seeds.rs` ran seed 630086159, and was expected to fail. [Its bug is fixed](../bugs/mended-hole-returns.md), the seed passes, and three scripts in `damage.rs` replace it.

Two scripts in `damage.rs` are no longer expected to fail, [since their bugs are fixed](../bugs/bad-blocks-in-different-rows.md). Their stories are the same.

The simulator failed any read by a replica that had missed a generation. It now allows one kind: a chunk of a part of the range, within the spans that the replica reports as stale. That is the fix itself.
A read of lost rows, of the whole range or for a transaction still fails, and so does any patch that makes a row older. `nothing_is_spared_across_floors_that_were_not_noted` makes the same three assertions with frontiers in place of floors.

These mutants quote code that has changed, and break the same rules as before: `R11-half-complete`, `R11-no-patch`, `R11-old-patch`, `R11-patch-in-merge`, `R11-straggler-gives-nothing`, `R11-half-gives-no-patch`, `R11-copy-notes-nothing`,
`R11-copy-notes-unseen` and `R17-still-filled`.

A second reader, who had written none of this, found:

| change | verdict |
|---|---|
| `open_seeds.rs` is deleted | **Sound.** It asked for a script before a seed is taken out, and there are three. The seed's story needs a report that comes before the sync, which the first script forbids at the very step. |
| Two scripts are no longer expected to fail | **Stricter.** Their bodies are unchanged. |
| `nothing_is_spared_across_floors_that_were_not_noted` | **As strict.** |
| The check of reads | **Weaker by just what the fix needs.** It takes the replica's word for which spans are stale, as it does for which ranges are damaged, and does not look at how stale they are. What a taker installs is judged apart from that: a row that goes back fails at once. A row that is missing fails only when it is read, or when the replicas are compared at the end, so it could pass in a range that stays down. That was so before. |
| The mutants | **The same rules.** `R11-half-complete` now breaks both halves of a check that was one expression. `R11-copy-notes-nothing` drops the note of a patch too, so it is coarser, but its script is the same. |

## A homecoming that took the last copy of some rows

In seed 741200223 of `Prey::SpareRows`, two replicas lose the same rows, and the homecoming then switches off the third. It demanded an answer without that one, which no system could give, so **the test was wrong**.
It now excuses a run in which every other replica of a range has lost the very same rows. It draws no number for that, and every range must still come back once the third is switched on.
`a_range_comes_back_with_the_last_copy_of_its_rows` runs the seed, which failed before. A second reader found it **weaker only where no system could pass**: a replica that no machine runs counts as having the rows.

## Two stories that are open again

`a-burst-on-hot-accounts-never-ends.py` and `the-harness-fails-on-a-slow-machine.sh` are now expected to fail, and so run with `make open-bugs`.
The first also waits up to two minutes for its cores to be free. Beside the other stories it had measured a capacity of 200 a second, and so staged no overload. Its load, times and limits are the same, and a second reader found it **as strict**.
See [the burst](../bugs/standing-queues.md) and [the read of all ranges](../bugs/wide-reads-starve-under-overload.md).

## A checksum in each row

`a-move-spreads-a-wrong-row…` flipped a bit in a balance and made the block's checksum hold again. [The row's own checksum](../bugs/repair-spreads-a-flipped-bit.md) now finds that at the first check, so no move would meet a wrong row,
and `STORY=kept` would find no difference to show. The script now makes the row's checksum hold too. Its moves and its demands are unchanged. `a-repair-spreads-a-row-whose-bit-has-flipped.sh` plants its rows in the old way.

The simulator's chunks now have one more byte for each zero in an outcome's home, as the store's have. No seed's workload has such a home.
The mutant `copy-small-rows` makes the same breakage in the code's new words.

A second reader found all three **as strict**. The script differs only in the row's checksum, and `STORY=kept` still passes, which it can only if the wrong row is there to the end.
In its old form the first check repairs the row, and no move meets it. The simulator's chunks only grow, and the seeds' keys are text. The mutant still drops all that a row adds to a chunk, in a script whose homes have no zeros.

## A failed read that was never made

`a_failed_read_of_a_table_that_proves_sound_costs_nothing_and_ends_no_node` in `data_folder.rs` timed out in one full run of the checks, and in 5 of 640 runs on a busy machine.
In each of those five, the node had stopped before its store had the key. It rightly served the row from memory after its start, so no scan read a table, and the fault was never met.
The test now restarts the node until its tables have the key. Its fault, its time limits and its assertions are unchanged. A wait in that file which times out now names its line.

A second reader found it **as strict**, by reading. The loop ends before the fault is set, and everything after that is as it was, so a repair must still be counted, the row read, and no file kept as damaged.
The loop cannot hide a lost row: each turn reads the key through that node, and the test fails if the store lacks it for 60 s. The first read now counts towards that limit too.
A stop flushes the store, so a row that the test finds there is in a table. The wait that names its line has the same limit and the same pause between tries.

## A word of trust always names a life

[The rulings without a label are gone](../bugs/word-for-one-folder-trusts-another.md), so the tests that gave them had to change. No fault, limit or assertion about data has changed.

| what | now |
|---|---|
| Scripts that gave `TrustDisk` or `TrustReboot`, the operators of the simulator and of the harness, and `live_again` in `data_folder.rs` | They give the same word with the label of the life that runs. Where the node has become a candidate, they give that of the life before. `trusting_an_heir…` gives the labelled word twice, where it gave one of each. |
| `a_word_that_names_no_life…` and the first script in the schedules' `late_words.rs` | A word without a label can no longer be written there. The stories are the same, with the word that the alarm had named, and with the word for reboots where the disk is known to be old. Two have new names. |
| `a_word_that_names_no_life_loses_nothing_after_a_reboot_on_an_old_disk` | It passes, on real processes, since the refusal is the command's. Its script stays in `irreparable.rs` under another name, with the word for reboots, and is still expected to fail. |
| `folders.rs`, `audit.rs` and `late_words.rs` of the command's tests | Those that meant the word to reach the node give it with the label, and expect what they did. Those that meant it to be refused expect the new reason. Both rulings without a label must now be refused. |
| `a-folder-left-on-its-old-machine-is-trusted.py`, `the-right-disk-is-set-aside…` | They take the label from the alarm. |
| The mutants `bug-trust-unnamed`, `bug-trust-restart` and `bug-trust-namesake` | They went with the rule that they broke. `R14-word` and `bug-trust-late` quote the new code. |

`a_disowned_node_that_is_restarted_before_it_has_a_place_returns_without_seeds` is no longer expected to fail. Its body is the same, and is now also run under TLS.
`the_system_range_grows_although_its_first_replica_hears_too_few_nodes` is no longer expected to fail either, and is otherwise the same. The mutant `bug-two-sizes` breaks the new rule, and is caught by the same script.

A second reader, who also read the next section, found this.

**The words of trust** are as strict. Each changed script gives the word that the command would now send, and keeps its faults and its assertions about data. The three mutants that went had no code left to break.
The two reproductions differ from their first forms in how they find the label, in their comments, and in skipping an anchor that is gone. Both were run, with their controls. `a-folder-left-on-its-old-machine-is-trusted.py` still shows its lost write,
and ends as unable to run if no alarm gives a label. `the-right-disk-is-set-aside…` passes only if Alice has 0, whichever word it gives.

**The two scripts that are no longer expected to fail**, about the system range and a full node, and the test of the disowned node, have the bodies that they had. The mutants `bug-budget`, `bug-refusals` and `bulk-draw` break what they broke.
`bug-hot-room` now also lifts [the bound for each key](../bugs/flooded-key-commits-nothing.md), which would otherwise hide it, and `bug-full-draw` and `bug-system-range-stays-small` quote the new code.
Another reader found those last two **as strict**. `bug-hot-room` now breaks two rules together, so **the room that all hot keys share has no mutant of its own**.

## Two mistakes of the simulator's own

Both were found by new seeds on `53d2c8e`, and both seeds pass on the same protocol once the simulator is corrected.

- **Its operator trusted an old disk beside a witness that was only cut off.** In seed 700026375, without late fences, one range of a relapsed node waited for a removed node, and its other ranges for one that was cut off.
  The operator gave `node trust` because of the first, and that word covers all of a node's ranges. Writes were lost, as the alarm warns, and the run ended in "decided twice".
  The operator's rule has always been to overrule only a wait for a disk that is gone. It now speaks only if every witness that the node awaits is gone, so more waits must end by themselves. The trace now shows each word.
- **`bereavement` left a link blocked for good** when the victim did not hear of the loss in time. In seed 760003705 a second replica then died, and the two that remained could not talk, so a request never ended.
  That link is now opened, as it always was when the victim did hear.

A second reader found that **both diagnoses of the simulator hold**, by the traces of `53d2c8e`.

- In seed 700026375, the relapsed m2 ends its doubt in all three ranges in one batch at 2,861 ms, and has no letter from the witness m4 until 2,938 ms, when that exposes it. Only the word can have done that.
  The operator now speaks in fewer cases and no check was changed, so every wait that had to end by itself still must. It can in principle still speak too soon, since a report names a living witness only once that has been silent for a while. That would fail a sound run, and pass no broken one.
- In seed 760003705, every letter from m4 to m3 is held from 1.7 s to the end of the run, by a rule that nothing lifts. With m1 dead, no system could have answered. The fault still lasts for as long as the victim is awaited.

## The mutants `map-fork-restart`, `seal-wishes` and `steady-message`

A node now asks its peers for the hashes that it lacks, so `a_fork_is_found_again_after_the_node_that_is_ahead_has_been_restarted` can pass though a checkpoint has none. That test is unchanged.
The mutant `map-fork-restart` now names `a_node_that_has_leapt_finds_a_fork_by_itself_even_after_a_restart`, in which those questions are lost. The other two quote code that has moved, and break the same rules as before.
In `a_map_that_lacks_a_seal_stops_only_the_node_that_has_it`, the node that leaps now has the hashes too, so that test no longer catches `seal-missed`. It is unchanged, and `…stops_its_node_though_no_hash_shows_the_fork` was added for that mutant.
Five tests in `forks.rs` and `impossible.rs` are no longer expected to fail, and their bodies are unchanged.

A second reader found the five tests **as strict**: only their marks and comments have changed, and two helpers of `forks.rs` have become visible to other files. `map-fork-restart`, `seal-missed` and `steady-message` are **as strict** too.
The first two make the same edits as before, and each names a new test that isolates its rule. `seal-wishes` had become **weaker**: its edit also switched off the quarantine, so a test could have caught it for that alone.
It now breaks only its own rule again.

The mutant that quotes `may_vote` has since been given that function's new wording, and breaks the same rule. `made_up_votes_are_dropped_though_another_replica_restarts` has a new comment. Another reader found both as strict.

## Two tests that demanded a larger loss than is needed

Since [a bad block keeps only its own rows lost](../bugs/one-bad-block-keeps-a-span-lost.md), two tests of the store lose less than they demanded. Their faults are the same.

- `a_damaged_copy_costs_its_span_and_is_not_installed_again` demanded that a bad data block cost the copy's whole span. For that case it now demands that a read meets no damage, that 1 to 24 keys are lost, and that every other row is right.
- `a_bad_block_among_the_later_writes_costs_only_the_way_back` demanded that the whole hole stay lost. It now demands that one span of 1 to 24 keys within it does, and that every other row has its last write. It compared no row before.

The tests of room moved from `taking_back.rs` to `room.rs` with the same faults and assertions. The model in `given_up.rs` takes its number of faults from `FAULTS`, which is three as before unless it is set.
`rows-that-were-unreadable-for-a-while-stay-lost.sh` has two more stories, `AGAIN` and `STAYS`. Without those variables it does what it did.
The store's tests of damage now also stand in for `open`, which passes every call on but those for one file of one new test.

A second reader compared these changes with the tests as they were.

- `a_damaged_copy_costs_its_span_and_is_not_installed_again` is **as strict**. The two other faults demand what they did. For the third, a read without an error shows that the bad table was not installed again, and each row that is no longer reported lost is compared.
- `a_bad_block_among_the_later_writes_costs_only_the_way_back` is **stricter**. It still demands the same mark and a loss within the hole, and now compares every other row, so a key of the bad block that came back without its last write would fail it.
- The four tests that moved to `room.rs` are **as strict**, with the same faults, limits and assertions. Those that were expected to fail have only lost that mark.
- The model, the script and the stand-in for `open` are **as strict**, since they do what they did unless a variable or the one new test says otherwise.
- Two new tests were changed so as not to depend on a compaction. `a_block_of_a_copy_that_stays_bad_keeps_only_its_own_rows_lost` no longer demands that the install or a read reports the damage, which the first test here does. Its verdict is the same.

That reader also changed the model in `given_up.rs`: if `FAULTS` is set, [its starts flush as a node's do](../bugs/long-ways-back.md). Without that variable, as in CI, it plays what it did.
And `a_bad_block_costs_only_its_rows_after_a_compaction` failed twice on a busy machine. It chose and damaged its table in an open store, where a further compaction had just deleted it. It and its sibling now do so while the store is closed,
and `find` finds nothing in a table that is gone, but still panics on any other error. The bit and the assertions are the same. A third reader found both changes as strict: the fault, the read that meets it and the limits are the same.

## Parts that fit

These changed with [the journal's running hash](../bugs/parts-that-fit.md).

- `a_store_from_another_history_of_the_same_boot_is_refused` now gives its hand-made store another hash, as a real second history would have. Without any hash it would be refused for a lesser reason.
  It and `a_folder_with_another_nodes_store_is_refused_before_any_of_its_files_is_changed` have moved to `data_folder/foreign_parts.rs`. Their assertions are unchanged.
- `a_store_that_holds_the_batch_of_a_busy_nodes_checkpoint_is_whole` writes a batch to the store by hand, and now gives it the journal's hash of that batch first.
- `a_store_that_was_killed_while_it_began_anew_is_not_asked_about_a_batch_that_it_never_had` listed the batches whose authors are compared, and that function is gone. It now asks for the verdict on the same store.
  Its other cases of a mark and a reach are in the test after it, but for a journal that starts at batch 1.
- The `segments` decoder puts the file's identity at its new place in a page. The kept inputs stay, and a copy of each in the new layout was added to the corpus and to `crashes.hex`.

A second reader found each **as strict**, by reading.

- The first store differs from the node's own only in its hash, so that alone can refuse it. The two tests that moved have the same assertions and limits.
- The second test is given only what the journal's thread gives a real store, and still demands that no row is lost.
- The third asks for the verdict on the store that was once wrongly refused, and also demands that its twin of another history is refused. The old lists named comparisons that no longer exist. The case of a journal
  that starts at batch 1 guarded against asking about batch 0. `agrees_with` leaves that out, and every restart before the first trim goes through it.
- The decoder's assertions are unchanged. The old inputs no longer spell the pages that they did, which the added copies make up for.

With the hash of a staged copy, `a_staged_copy_from_another_history_is_not_installed_although_it_has_the_same_name` lost its `should_panic`, and its batch has the `Verify` that a replay now puts before each install.
It demands more than it did: that the span is reported lost, also with the whole store of the other history, and that a copy with the same rows is installed. A second reader found it **stricter**.

## A left folder, and a restart that is made up

`a_folder_that_was_left_beside_its_anchor_loses_nothing_with_a_later_replica` has moved from `irreparable.rs` to `left_folders.rs`, and is no longer expected to fail. Its steps are the same, but are now in helpers that other scripts share.

`a_node_that_was_away_passes_on_no_restart_that_a_removed_node_made_up` in `forks.rs` has one more line, `expect_doubt(1)`. The restart that is made up is [an arrival](../bugs/left-folder-meets-a-later-replica.md), so node 1 now doubts its disk, which the monitor
would call needless before the script had reached its assertion. It is still expected to fail, with the same message.

A second reader found the moved test **as strict**, by comparing its steps one by one, and the reproduction too, whose first two stories are unchanged. The line `expect_doubt(1)` was **weaker**, once the quarantine had made that test pass:
it allowed the very doubt that [ended the quarantine](../bugs/made-up-arrival-ends-a-quarantine.md). The line and the method are gone, so the test is as it was before.

`Script::set_back_to` gave the machine a fork of the earlier disk, while the process went on writing its journal to the first. No script had started such a machine again. The machine now gets the disk that its process writes to.
A second reader found that **as strict**, by reading: the process and its journal are the same as before, and only a later start sees a difference.
The mutant `R14-set-back` is now held to another script, since the first has two defences. Two mutants quote a rule that has moved to `Chain::lacks_note`, and break it as before.

## Changes that the sections above left out

Someone who wrote none of these compared them with `53d2c8e`, by reading.

- `a_segment_of_another_journal_is_refused_though_its_pages_and_records_follow_on`, and two tests of long ways back in `given_up.rs`, are no longer expected to fail. Their bodies are unchanged, so they are **stricter**.
- `a-burst-on-hot-accounts-never-ends.py` has left the table of open bugs, since [its bug is fixed](../bugs/resends-keep-slow-nodes-overloaded.md). The script is unchanged and must now pass, which is **stricter**.
- The simulator's store fails a replay that installs a copy without verifying it. That is one more check, and so **stricter**.
- `scattered_damage.rs` takes its first seed from `SIM_FIRST_SEED`. Without that variable it plays what it did, so it is **as strict**.

A second reader accepted these mutants, by reading: `bug-two-sizes`, which breaks a new rule; `R14-set-back`, which is held to another script; `R14-set-back-outgrown` and `R14-set-back-killed`, which quote `Chain::lacks_note`;
and `quarantine-checkpoint`, which quotes a condition that now covers withheld arrivals too. `R14-set-back-outgrown` is a little **broader** than it was, since it now also takes out the rule of `R14-set-back-unsealed`. No mutant takes out the term for withheld arrivals alone.

## Two mutants of the late coordinator

`bug-late-coordinator` and `bug-late-coordinator-starved` quote the rule as it reads since [one slow echo is not enough](../bugs/one-slow-echo.md). They make the same two breakages, and a second reader found them **as strict**.

`a_ruling_that_names_no_life_is_told_why_it_has_changed_nothing` now also demands an audit line for each refusal, which makes it stricter.

## A bad sector that gave the wrong error

`a_row_that_is_known_to_be_missing_is_not_taken_back` failed once in a full run, because a read gave EAGAIN where the test had staged EIO. The store rightly does not take that for a bad sector.
The stand-in for `pread` in `bad_sectors.rs` set `errno` and then took a lock that all the tests of that program share, and a wait for that lock can set `errno` to EAGAIN. It now sets `errno` last.
The same reads fail as before, and no assertion has changed. The cause was found by reading: the test alone, with nobody to contend for the lock, passed 144 times of 144.
A second reader found the corrected test **as strict**, and reproduced the cause in a program of its own: 11,588 of 1,044,034 staged errors were overwritten before, and none of 956,618 after.

## Flipped bits and foreign parts that are now found

Three tests are no longer expected to fail: `a_row_whose_family_changed_before_its_chunk_got_a_checksum_is_not_read_as_absent`, `a_kept_folder_from_another_history_is_not_taken_back_although_it_has_the_same_name`
and `a_single_table_from_another_history_is_not_installed_although_it_has_the_same_name`. The last has two more assertions, for a foreign deletion and for a table with the same rows. Nothing else in them has changed.

## The hashes of earlier maps, and false rows

- `a_fork_is_found_after_a_thousand_epochs_and_a_restart` is no longer expected to fail. Its story is the same.
- The first part of `a_node_that_was_away_passes_on_no_row_that_a_removed_node_gave_it` is now the function `with_a_false_row`, which other tests share. Its steps and its assertion are the same.
- The mutant `map-fork-joined` makes the same edit, but names `a_node_asks_for_the_hashes_that_did_not_come_with_its_map`, since a newcomer no longer has to ask. The test that it named before is kept.

## Postmarks

- `a_witness_that_has_only_listened_is_heeded_after_the_journal_has_grown_past_what_it_saw` and `a_witness_is_heeded_after_one_of_its_old_letters_has_come_again` in `set_back.rs` are no longer expected to fail.
  The body of the second has moved into a function that another test shares, with the same steps and the same check.
- The mutants `R14-set-back` and `R14-set-back-outgrown` now switch off the postmarks too, which are a second guard in their stories. They name the same tests. `R14-set-back-note` is the second as it was, with the test that still needs the note.

## A test that could crash its whole program

`a_changed_count_of_restarts_does_not_hide_its_block` has RocksDB search a block without restarts. That search follows a pointer which is never set for such a block (`data_block_hash_index_` in `DataBlockIter`).
So what the stack happened to hold decided whether the test got its old row, or ended all the tests of `damage.rs` with a segmentation fault, as it did in every run after an unrelated change.
It has moved to `block_offsets.rs`, where it makes the same change and the same load in a process of its own. It is expected to fail by a crash or by a wrong row, so it is **as strict**. The other test there now starts only itself again.

## Tables that are passed over

Since [a bad table keeps only its own keys lost](../bugs/one-bad-table-keeps-all-rows-lost.md), some tests of the store lose less than they demanded.

- `a_manifest_that_names_a_missing_table_is_not_believed` demanded that a missing table keep all rows lost, as a sign that the manifest may lack records. It is now `a_deep_table_that_is_missing_keeps_only_its_own_rows_lost`.
  What it guarded against is staged by `a_manifest_that_has_lost_records_from_its_midst_is_not_believed`, with a missing table and without, which is **stricter**.
- Five tests damage the seal of a copy: `a_damaged_copy_costs_its_span_and_is_not_installed_again`, `an_unreadable_copy_costs_its_span_and_is_not_installed_again`, `later_writes_lie_above_a_copy_that_is_taken_back`,
  `a_copy_that_failed_a_checksum_is_taken_back_once_it_passes` and `a_copy_whose_seal_has_a_bad_bit_is_not_taken_for_another_historys`. They now damage its spare too, and demand the same loss.
  Where the first four damage a table instead, they demand the loss of that table's keys, which are all that have rows, and no longer of the empty keys around them. They are **as strict**.
- Three tests of this bug are no longer expected to fail. Their bodies are unchanged, so they are **stricter**.

`a_table_whose_inode_is_unreadable_does_not_end_the_node` is [no longer expected to fail](../bugs/unreadable-inode.md). Its fault now follows the file under any name, and also fails a look at it and a new link to it, so it is **stricter**.

## Patches that go on, and a copy with impossible rows

The second reading of these is [further down](#a-second-reading-of-all-that-has-changed-since-cd7b700).

- `a_small_hole_is_mended_though_its_replica_keeps_restarting` and `a_copy_with_an_outcome_row_that_does_not_decode_ends_no_node` are no longer expected to fail. The second now ends with the final checks too. The first half of `with_a_hole` is now a function of its own.
- The simulator's disk refuses a chunk with an outcome that does not decode, as a node now does.
- `R11-bookmark-none` quotes its condition as it now reads, and so takes the bookmarks from patches too.
- `R11-bookmark-outdated` and `R11-bookmark-retired` also take out the comparison of frontiers, which is now a second defence in their scripts.
- `R11-patch-ends-backlog` and `R11-half-gives-no-patch` also keep a replica from asking for patches first. With that, their scripts get a patch before the broken rule matters.

## The fuzzers' corpora, before and after their renewals

`scripts/fuzz` replaces a corpus, and little of those at `40a5ed0` was left at `cd7b700`. Someone who had not renewed them ran both through the fuzzers of `cd7b700`, and counted the edges that each reaches.

| corpus | edges of the old | of the renewed | of the old alone | old inputs put back | edges now |
|---|---|---|---|---|---|
| `request` | 2,432 | 9,476 | 23 | 10 | 9,680 |
| `frame` | 953 | 6,944 | 45 | 25 | 12,756 |
| `entries` | 1,005 | 9,997 | 130 | 9 | 12,522 |
| `segments` | 1,207 | 1,296 | 3 | 1 | 1,325 |
| `chunk` | 270 | 342 | 0 | 0 | 395 |

So each renewed corpus reached more than the old one, but **four were not supersets** of it. The old inputs that reach those edges are back. What ten more minutes of each fuzzer found was added too,
and no input of `cd7b700` was removed. To add all the other old inputs reaches no further edge. The corpus of `frame` had fallen furthest behind the formats, and reached little over half of what it does now.

## A letter from a twin cluster, once letters have postmarks

`a_fork_is_found_after_more_epochs_than_a_node_keeps_hashes_of` in `lineage.rs` now crashes node 5 before node 2 gets a letter from the node 5 of another run. That letter is read, which is the bug that the test shows.
Node 2 then showed it to the true node 5, which had never written it, and so rightly [took itself to be set back](../bugs/machine-set-back-with-its-memory.md). That ended the test before its assertion. The assertion and the expected message are the same.

## A rollback that is exposed after it seemed harmless

Seed 800055329, without late fences, ended at `cd7b700` with a range whose replicas n1 and n4 were both lost. **The simulator had taken two disks of three.**

- n1 held no range when it was set back, and only n4, which was paused, could tell. So n1 served, and at 584 ms the simulator counted the rollback as got over.
- A move then filled n1, which asked for the joint step. At 617 ms n4 exposed it, and it set its disk aside. Its request arrived all the same. Its application as a new member waited, since R16 needed a word from n2, who was not heard.
- The simulator takes no disk while one is injured or the map shows one as lost. Neither was so, and at 806 ms it chose to disown n4 by force, which is the one change that goes past R16.

No rule was broken. R16 is checked again as an epoch is drafted, and n1 was given up on the word of n2 and n4, just before n4 was disowned in the same epoch. The disk of n1 was kept (R17) and offered (R18).
With an operator added who takes it back, the same seed passes every check. The storm's operator never does that, since it would hide a needless loss.

The move did go on to its last step one epoch after the map showed both losses. Until then `tessera range cancel` could have returned the range to n2, n3 and n4. To refuse that step would help only if the losses reach the map
in the moment between the settling of the joint step and its epoch. A moment later, the same two losses have the same result. So the protocol is left as it is.

**The correction.** A disk that is set aside during the storm is an injury again, if none is open. No check, limit or wait has changed, and that disk must now be made good like any other. The only faults that are
no longer drawn are those that the simulator never meant to allow: a second injury, or a death, between that moment and the map that shows the loss. Of 6,000 seeds from 841,000,000, one came to such a moment, and all passed.
The other order is still possible, in which the second disk is taken before the first is exposed. No seed has shown it, and one that did would fail, not pass.

`a_storm_takes_no_second_disk_after_a_rollback_that_is_exposed_late` runs the seed, and fails without the correction. The new script `a_newcomers_disk_that_was_exposed_late_is_taken_back_when_its_witness_is_disowned` keeps
the story with both losses. It demands that only force takes the second disk, that the range then refuses, and that it has every write once the first is taken back.

**A second reading** finds the storm **as strict** in what it demands, and agrees that the simulator was wrong: it promises to take one disk at a time, and no protocol serves a range that has lost two of three.
Without the correction the seed ends in a request that never ends, and not in a wrong answer. The reopened injury begins no truce, since the new disk is not suspect, and excuses no exit. It adds the demand that the disk is made good.
It holds off the next injury a little longer than is said above, until the machine serves again and no range is moving, as every rollback that is exposed at once does too. The script keeps the one story that is no longer drawn.

## A kept copy's tables, and a manifest that ends in zeros

All are in `crates/store/tests/passing_faults.rs`.

- `a_copy_from_another_history_is_not_taken_back_because_its_seal_was_bad_during_the_replay` now tells its helper which part to replace, and names the same one. It is **as strict**.
- `a_manifest_whose_end_is_read_as_zeros_has_no_table_deleted` is [no longer expected to fail](../bugs/manifest-ends-in-zeros.md). Its starts, and those of `a_flipped_bit_in_the_length_of_a_manifests_record_has_no_table_deleted`,
  now first ask what a node's start asks: whether the store is behind its journal and has tables that its manifest does not name. Their demands are unchanged, and a new test in `crates/node/src/replay.rs` plays the node's own start.

**A second reading** finds the first **as strict**, and the test of the zeros **stricter**, since it must now pass. The test of the flipped bit had become **weaker**: with the check for a wrong length taken out it still passed,
because the new question kept its tables. Its starts no longer ask that, so it is as it was, and fails again without that check. The two tests of [a manifest that lacks the families](../bugs/manifest-without-families.md) are new, and replace none.

## Four mutants that their named tests had ceased to catch

No existing test has changed, and no mutant's edit. Each mutant now names a new script, which passes without it and fails with it.

| mutant | why the old test passed | the new script |
|---|---|---|
| `steady-gap` | `a_notice_from_before_a_restart_certifies_nothing` has no notice that follows a gap on purpose, and what changed its course was not traced. It still catches `steady-unfollowed` and `steady-message`, and three other scripts still caught this mutant. | `a_notice_that_follows_a_gap_certifies_nothing` loses the letter with one notice and delivers the next. With the mutant, a replica skips a write. |
| `bug-long-queue` | In `the_queue_of_a_hot_key_stays_short` the key jams at once, and its coordinator then bounds the writers of a hot key by itself. With that bound off too, the longest wait is 987 ms. | `the_queue_of_a_busy_key_stays_short_in_its_first_burst` has the same rate and limit, on a key that is busy but has never jammed. The longest wait is 165 ms, and 853 ms with the mutant. |
| `seal-unmet` | A node now asks for the map even on a letter that it cannot read (`R14-set-back-news`). The old test fails only when both rules are broken. | `an_old_disk_that_lacks_a_seal_no_longer_vouches_for_a_boot` shows what the rule alone still does, and the mutant's description now says that. |
| `seal-missed` | A checkpoint now keeps the hashes of far more than the 1,100 epochs of `…though_no_hash_shows_the_fork`, so a hash does show that fork. | `a_map_that_lacks_a_seal_stops_its_node_though_it_has_leapt_without_the_hashes` loses the hashes on their way, and so depends on no limit. |

## A second reading of all that has changed since `cd7b700`

Someone who wrote none of it read every line that a test, a helper, the simulator, a reproduction, a corpus or a mutant has lost since then. This covers the sections above from "Flipped bits and foreign parts that are now found" on.
Each mutant with a second edit was also run with its first edit alone, against the scripts of its subject.

### Weaker, and now restored

| what | why it was weaker | what restores it |
|---|---|---|
| `R14-set-back` | With its first edit alone it passed all of `set_back.rs`. So no script there needed the comparison of the journal's length, which is the only guard once the list of postmarks is full. | The new `a_witness_whose_postmarks_cannot_be_checked_is_heeded_while_the_journal_is_short_of_what_it_saw` fails under that edit alone, which is now `R14-set-back-length`. |
| `R11-half-gives-no-patch` | Its script now got a patch without an offer, and passed under the first edit. | The script is also played with 17 holes, for which no patch is asked unless it is offered. It fails under the first edit, so the second is gone. |
| `R11-patch-ends-backlog` | The second edit broke more than is needed. Its script fails under the first alone, with `strict-restarts` on and off. | The second edit is gone. |
| The four tests that damage a table of a copy | They no longer demand the loss of the span around the table's keys, and nothing looked at what is read there. | `a_copy_that_failed_a_checksum_is_taken_back_once_it_passes` has an old row there, which must be gone. |
| The five tests that now damage both seals | They demand the same loss for the same lack of a seal. One seal with a flipped bit has its own test, but one that is unreadable had none any more. | `a_copy_with_one_unreadable_seal_costs_no_row`. |
| `a_changed_count_of_restarts_does_not_hide_its_block` | Once its bug is fixed, it would have passed if its child had failed in any other way. | The child must succeed. |
| `a_manifest_that_names_a_missing_table_is_not_believed` | Its demand that all rows stay lost was the bug, so it had to go. Its successor is stricter about records that are lost from the midst, but nothing staged a lost end beside a missing table. | `a_manifest_that_loses_its_end_and_names_a_missing_table_gives_no_old_row` cuts the manifest at each record, with live tables and with tables that are given up. No row was wrong. |

### Weaker, and left so

`R11-bookmark-outdated` and `R11-bookmark-retired` pass `bookmarks.rs` under either of their two edits alone, and fail under both. The scripts are unchanged and still show that a source refuses such a bookmark.
For a source that has all its rows, the comparison of frontiers repeats the older checks, so no small change to the scripts tells them apart. Where a source's rows are stale it is the only guard, and there `R11-bookmark-stale-rows` takes it out alone.

### As strict, or stricter

| what | verdict |
|---|---|
| `R14-set-back-outgrown` | As strict, together with `R14-set-back-note`, which is its old edit and is caught by two scripts. |
| `map-fork-joined` | As strict. The edit is the same, and the script that it now names fails under it. The one that it named before is unchanged. |
| `R11-bookmark-none` | As strict. It takes all bookmarks away, as it did. |
| The tests that are no longer expected to fail, in `copies.rs`, `given_up.rs`, `wrong_rows.rs`, `foreign_parts.rs`, `bad_sectors.rs`, `bookmarks.rs`, `forks.rs`, `impossible.rs` and `set_back.rs` | Stricter. None has lost an assertion, and the bad inode fails more calls than it did. |
| `with_a_hole`, `with_a_false_row`, `hear_an_old_letter_first`, `with_only_replica`, and `with_an_arrival_of_the_highest_rank` in `left_folders.rs` | As strict. Each is a setup that was moved or given a parameter, with the same steps in the same order. |
| `change_block` and `a_changed_offset_in_a_block_does_not_crash_its_reader` | As strict. The same bit is flipped, and the child runs only this test, so no other can crash it. |
| Helpers in `given_up.rs`, `forks.rs` and `quarantine.rs`, and the imports of `script.rs` | As strict. Only what may call them has changed. |
| `a_fork_is_found_after_more_epochs_than_a_node_keeps_hashes_of` | As strict. The node that is crashed takes no part in the assertion. |
| The simulator's disk, which refuses a chunk with an outcome that does not decode | As strict. A node does the same, which a test in `chunk.rs` checks, and any other chunk is staged as before. |
| `the-harness-fails-on-a-slow-machine.sh` | Stricter. Without `BUSY` it starts one busy loop, as before. `BUSY=6` is a further story beside that one. |
| `rows-that-were-unreadable-for-a-while-stay-lost.sh` | Stricter. Its `open` fails only in the further story `HIDES=inode`. |
| The corpora `chunk` and `segments` | Stricter. Their lines have only changed places, and each of the five corpora has every input that it had. |

### Two files that were too long

The scripts about a range that passes between two folders have moved from `reprieves.rs` to `two_folders.rs`, and the last five tests of the command's `folders.rs` to `anchors.rs`. No line of a test has changed.
The sections above name the files as they were.

## A second reading of the last corrections

Someone who wrote none of them read the changes to existing tests and mutants in `15afe00`, `2418355`, `a1eea44`, `38f07fd` and `f624f63`. This reader ran nothing.

| what | verdict |
|---|---|
| `a_fork_is_found_after_more_epochs_than_a_node_keeps_hashes_of` | **As strict.** Node 5 is crashed after the last restart, and no time passes before the other branch's letter is given to node 2. The assertion, which looks only at node 2, and the expected message are the same. |
| The mutants `steady-gap`, `bug-long-queue`, `seal-missed` and `seal-unmet` | **As strict.** Each has the edit that it had, and must still fail a named script. The scripts that they named before are unchanged. The new script of the queue has the same limit of 300 ms. |
| The move to `two_folders.rs` and `anchors.rs` | **A pure move.** The lines that went and those that came differ only in imports, two comments at the heads of files, two lines that declare the modules, and `pub` on three functions. No mutant names a test by its file. |
| `a_changed_count_of_restarts_does_not_hide_its_block` | **Stricter.** The new assertion comes last, and its message is not the expected one, so it cannot stand in for the bug. |
| `a_copy_that_failed_a_checksum_is_taken_back_once_it_passes` | **Stricter.** It has one more old row and one more demand, and keeps its faults and all its other demands. |
| `a_replica_that_is_unfilled_in_one_half_and_has_a_hole_in_the_other_gives_the_rest` | **Stricter.** Its first play is the old script, step for step. |
| `set_back_beside_a_listener` | **As strict.** It passes the same twins to the same steps. |
| `R11-patch-ends-backlog` and `R11-half-gives-no-patch` | **Stricter.** Each breaks less, and must fail the same script. |
| `a_flipped_bit_in_the_length_of_a_manifests_record_has_no_table_deleted` | **Stricter**, and as it first was: nothing keeps its tables but the fix. The test of the zeros asks what it asked before. |

**Five mutants are held a little more loosely.** A mutant names its test by a part of the name, and any one failing test with that part will do. The names of three new scripts have such a part:
`certifies_nothing` for `R14-notice`, `steady-unfollowed` and `steady-message`, `a_map_that_lacks_a_seal` for `seal-unshown`, and `is_heeded_while_the_journal_is_short` for `R14-set-back`.
Each mutant must still be caught by a script about its rule, but the run would no longer notice if the older script alone ceased to catch it.
Those five, and `slots-unstored`, have since been given names that match only the older script.

## A second reading of all that has changed since `83d66be6`

Someone who wrote none of them read the changes to existing tests, up to `e5049223`. All 438 older mutants are still there, and eight were quoted anew. Where a verdict names a mutant, it was run, and its script caught it.

**Four had become looser, and were made strict again.**

| what | how it was looser | now |
|---|---|---|
| The monitor of reads | A damaged replica might load any account, and one with a filled half any key of it, whether or not a tally was involved | Only a key that has had a tally |
| The store's "version falls" | No write with a delta was checked | It may keep the version, but lower it only where rows are lost or wrong, or the same batch installs a copy. A first try without that last case failed seed 6 wrongly |
| The two pinned seeds | They have other schedules, and nothing showed whether they reach their cases | `schedules/simulator.rs` plays both, and asserts that it has come to the case. The seeds stay |
| `a_large_copy_keeps_no_files_of_its_own…`, and the store's other tests that now call `release` | They assert the same, but nothing tested that a node ever releases a copy | `an_idle_node_keeps_no_files_of_a_copy_that_it_has_installed`, on real processes |

| what | verdict |
|---|---|
| `h1_a_generation_stays_open…` and `a_wide_attempt_is_remembered…`, with five replicas | **As strict** (`H1`, `hub-secure`). An answer now needs two replicas. The first story can still happen with three at version 7, and is kept for that |
| The three scripts of bookmarks that lose fewer envelopes | **As strict** about their rules (all `R11-bookmark-*`), with a milder fault. The old filters lost the same pieces every time, because floors rode with them, and no protocol outlasts that |
| The scripts of forks that also lose lookups | **Stricter** (all `map-fork*`) |
| The eight mutants that were quoted anew, and `Q6-*` | **As strict.** Each breaks the same rule, and was caught |
| The expected failures of an old fork, a zeroed manifest and a flooded range | **Stricter.** They must pass, with the same stories. The first stays expected at version 7 |
| The tests of `node trust --rebooted` | **Stricter.** The expected failure passes on real processes. The two that went tested a rule of timing which labels have replaced |
| The thief in `revocation.rs` | **As strict.** It is stronger, and the same wrong answer is expected |
| `made_up_votes_are_dropped_though_a_quorum_was_away_together` | **As strict.** The alarm that it allows is true, and the expected message is the same |
| The default periods of comparison at the final reads | **As strict.** The older seeds had no such comparisons, and every record must still be forgotten |
| The monitors that are off after a row is planted | **As strict.** In a seed that comes after the history and all stores have passed |
| The resend in the storm of a wrong row | **As strict** as the promise. The same request must have committed, and the audit follows |
| `a_straggler_does_not_second_the_ruling…`, and `a_row_that_takes_no_delta_is_replaced_by_a_copy` | **Stricter.** The first can get a block only from the wrong replica. The second demands the same sum, and a copy |
| The ledger's tallies | **As strict** for every other write. A tally's delta is compared at once, and its sum at the end |
| The checker's workloads, `every_flaw_is_caught` without balances, and the reference's deadlines | **As strict.** The lists alone must catch each flaw, as before. Half of their transfers no longer return a sum, but later reads show it |
| Letters to a former address | **As strict.** Any other unknown address is still a breach |
| The hot account in doubt | **Stricter.** It stays open with exact adds, and must pass with quiet ones |
| `test_guide`, in exact order | **Stricter** |
| The bound on stretches in `missed.rs` | **As strict** after `coarsen`, which is a step of its own now. A new test holds them to twice that in between |
| The inbox's two tests of shedding, the test of readiness, and the test that documents name the open bugs | **Moved**, with the same figures and demands |
| The outcome row in `impossible.rs`, the peers' greeting, the folder's format, the decoders and the new fields of requests | **As strict.** They follow the new forms |

### That reader's own changes, and all later ones

A third person, who wrote none of them, read these up to `7e66778e`. Nothing was run for these verdicts.

| what | verdict |
|---|---|
| The monitor of reads | **Stricter until a wrong row is planted, and looser from then on.** A damaged or half-filled replica may then load any key as if it had had a tally, because the wrong replica's writes stay out of the ledger. In a seed that comes after the ordinary storm. It was not tightened |
| The store's "version falls" | **Stricter.** A write without a delta is judged as at `83d66be6` |
| `schedules/simulator.rs` | **Stricter.** Both seeds stay, and each story asserts the state that it needs |
| `an_idle_node_keeps_no_files_of_a_copy…` | **Stricter.** It does not assert that the copy was ever in `staged` |
| The store's calls of `release`, one batch later | **As strict.** They assert the same. Another test now holds the boundary from both sides, and that of the zeroed manifest is harsher |
| A renumbered machine that is refused starts at the map's address | **As strict.** Only a node without a place can get that refusal, and the runbook describes it. On a machine that has never moved it is still a breach |
| The copy at another address, the disk that is exposed late, and the leaver's slow link | **As strict.** Their setups became functions, with the same figures and demands |
| `scripts/upgrade/roll.py` | **Stricter.** It has two more ways to fail |
| The mutant `bug-endless-copy` | **As strict.** It removes the same condition, and names the same scripts |
| The forecast's unit test | **As strict** about a rule that has changed. A forecast without answers must last for 750 ms and be gone after 6 s, where it had to be gone after 50 ms |
| `a_long_queue_of_quiet_adds…` | **As strict** about a rule that has changed. It holds the new threshold from both sides, at 40 and 120 ms |

## The monitor's list of tallied keys

Seed 9 of `ranges_come_back_though_more_blocks_go_bad_during_the_repair` failed with "reads while unfilled". A damaged replica had loaded two rows outside its hole, to replay a tally that came with a patch, as Q4 demands.
The monitor allowed that only for keys whose tally some store had written, and none had yet. It now allows it for the keys of quiet adds that were sent.

A second reader confirmed from the trace that the mistake was the monitor's, and found the new check **not quite as strict**. It also exempts the keys of adds that never commit. It is stricter in that a planted wrong row no longer exempts every key.
Reads of lost rows are caught as before. To close the gap, the monitor would have to take the keys from the effects in journals or messages.

## A second reading of all that has changed since `8a234b3a`

Someone who wrote none of it compared each changed test with its former self. Reading the differences was not enough: **most scripts that had become weaker had not been edited at all.**
Delegates, bundles, verified writes and the comparison of sources had taken them round the situations that they were written for, and they still passed.
Running about 600 mutants against the scripts that they name found 21 that some named script no longer caught, and one more that came later. That run takes four minutes on four cores.
It was not repeated at `8a234b3a`, so some of these may have been blind before. The mutants that name no script, or only an exploration, were not run.

### Weaker, and now restored

Each script now fails with its mutant, and passes without it.

| mutant or test | why it was weaker | now |
|---|---|---|
| `H8` | The coordinator never asked the restarted replica for its vote, since nothing disturbed it. | It loses a packet, and its first attempt must be the one that commits. |
| `H2`, `copy-leaver` | The comparison of a newcomer's source repaired what the mutant had broken. | Nobody may have been outvoted. |
| `R8-exceptions` | The transfer that was to be stuck went through delegates. | The direct exchange. |
| `Q6-withdraws-alone`, `R14-set-back-note`, `steady-gap`, `steady-message`, `steady-unfollowed`, `clock-stale`, `bug-repeats-breed` | They hang on which packet carries what, and when. The causes were not traced further. | Each is played both as Tessera ships, and with one part enough, no delegates and the former short holds. |
| `R14-arrival-kept` | A checkpoint came during the script's wait, and carried the arrival. | It is also played with a shorter wait. |
| `W1-journal` | The replicas found the difference anew. | They must know of it as soon as they have started. |
| `bug-one-slow-echo` | Its ten requests shared one attempt. | No bundles. |
| `bug-refusals`, `bug-winners-places` | The mutants stayed within the bounds, with 3 answers in place of 104, and 28 in place of 56. | The bounds are 30 and 38, and were 1 and 10. |
| `first-packet-any`, `first-packet-gap`, `hold-move` | Their new scripts never caught them. | Their author mended those. |
| The archive's `sums.rs` | It was deleted with the code that it tested, and the slicer had no test of random orders. | `changelog/src/slice/tests.rs` tries the same 3,000, with riders too. Repeats are left out, since the log takes each batch once. |
| Three stories in `lag.rs` | They had lost their delegates with the fourth. | They have them again. |

### Weaker, and left so

- `prompt_replicas_leave_an_attempt_alone_while_its_other_range_lags` was moved to the direct exchange because it fails its assertion with delegates. That is [a cost of those](../decisions/delegates.md), and no change of the story.
- At a lag of 40 ms, no quiet add used to be refused. That is now demanded only of requests that name a timeout.
- A full queue that stood still refused a writer within 100 ms, and is now given 270.
- After a long stall, or in a full line, the oldest requests used to be served. The newest now are, by design.
- Nothing succeeds `sums_that_cannot_be_are_refused`. The slicer leaves a sum that is no integer as it is.
- `stale_rows_outlast_restarts`, `…notices_what_it_was_not_told` and `…has_room_for_a_reader` do not catch `R11-short-fact-drops-note`, `R18-gap` and `gate-holds-readers`. The first two do so under some seeds.
  Each mutant is caught by its other script, and now names only that.
- `an_attempt_that_one_replica_lacks_is_a_difference` now keeps copies away, so it shows the alarm and nothing after it. Its write is forged, which is outside the fault model.
- `made_up_votes_are_dropped_though_they_come_just_after_the_last_contact` expects any node to hear two decisions, where it expected node 2. It is now node 1. The test records a stated limit, which is the same for either.

### As strict, or stricter

- **Scripts that turn delegates off.** With delegates on, 13 of them fail, and all but the one above only miss their opening or a count of direct messages. The direct exchange still ships as the way back.
  Where delegates have code of their own, it has its own scripts, which catch their mutants: the count of R12 over three ranges, a restarted voter's word, and W2. An orphan beside a delegate has a script, and no mutant.
  Withdrawals and survivors that have forgotten apart use the same code either way, and meet delegates only in seeds.
- **Scripts that turn bundles or verified writes off** run as they did before. With bundles on, three of the four miss a count of attempts or loads. In the fourth, riders that are sent back queue behind later requests, which the script holds up.
- **The reference model** takes from the product only which riders were sent back. A rider that should have been, and was not, still gives a wrong answer there.
- **The two pinned seeds** had lost their faults before, and have scripts.
- The tests of the decoder, of S3's errors, of the Go client and the Python driver, the openings in `reprieves.rs`, `quarantine.rs`, `false_alarms.rs` and `forks.rs`, and the count of wasted attempts keep their assertions.
  The fuzzer's contract now allows an id on a read with a premise, as the API does. A repair may have only one copy outrun, and the flooded key must now commit.

## Two checks that were replaced beside the backup

- **The simulator's excuses for a gap** (`world/cuts/gaps.rs`). The check now says what the promise says: nothing that befalls one of three replicas leaves a gap.
  It is stricter than before for halts, other keys and single copies. It is looser where two replicas lost their logs, since it does not ask whether the third
  could have filled the gap. Nothing promises that, so the change stands, but such a miss would go unseen.
- **The promise check's crowd of writers** sent 300 through all nodes, two of which have room for 48. The contract lets a full line refuse, so the trial was wrong.
  It now sends 500 through the other nodes with the same assertion, which is as strict.

## The changes of `606b350b`, and three more commits

A third person, who wrote none of them, read these four commits. Nothing was run for these verdicts.

| commit | verdict |
|---|---|
| `606b350b` | **Stricter, but for two scripts that are as strict about their rules.** The first of `BOTH_WAYS` is each old script with its old plan, the wait of 30 s stays beside the new one, and four scripts gain an assertion. `H8` gains a lost packet, and keeps its demands. `an_outcome_is_kept_for_a_resend…` and `a_replica_that_was_paused…` keep their assertions, but are now played *only* without delegates or bundles, and no longer as Tessera ships |
| `4593396e` | **As strict, or stricter.** Three stories keep their limits and get their delegates back, so they no longer cover the direct exchange. The queue of quiet adds keeps both cases and gains a third |
| `f95e8ed7` | **Stricter** in both bounds. **Looser** for three mutants, which had to fail two scripts and now must fail one, as is said above. No script asserts less |
| `1e7dd151` | **Stricter.** The old script became a function with the same steps and demands. `W2-borne-out` still turns the whole rule off, and its name matches only the old script |

## The changes beside clean stops, forecasts and the restore

The reader wrote none of these changes. The mends in the last column are the reader's own, and only add demands.

| commit | was the old test wrong? | verdict |
|---|---|---|
| `165da719` | It missed its mutant, but asserted nothing false | **Looser in one point.** `a_lag_…_lapses` came to count recoveries, and no longer demanded that a write behind the attempt is answered within 2.5 s. That demand is back, as a script of its own |
| `cbe20ffb` | No script changed | **As strict.** Three mutants name new scripts, since ticks now follow the leads of the old ones. A fourth went with its code, and its script stays |
| `849228d4`, `861039d6` | | **As strict.** A prefix became a list of one, and a fixture moved |
| `5599947d` | Yes, since a token is a new cause for doubt | **Looser, and mended.** One clean stop turned "needless doubt" off for that disk for good. Now only the wait for a token is excused, and only until it is used up. `is_serving` asks what it did before. Two seeds in seven play another absence, so the old one is met less often |
| `27ff4a2e` | Yes. In seed 14 the copy's taker restarted 12 times during the wait, which is the known issue | **Looser, and mended.** It blamed the source, whose restarts a copy is promised to outlast, and excused any stuck homecoming. Now a taker must have restarted amid a copy in the second half of the wait. The cap of one storm in 200 stays |
| `af8ad619` | Yes, for six packets. The line that `a_lagging_replica_keeps_room…` looks at no longer forms | **Stricter** for the packets. **Looser, and mended,** for the lines: three scripts ran only without forecasts. Two run as Tessera ships again, and the third runs both ways, with twice the lag where it has forecasts |
| `7e3c73f4` | It went with its mechanism | **As strict.** The choice of threads and the moving of connections are now tested apart. No unit test joins the two |
| `735842f4`, and the new argument of `steer` | | **As strict.** Calls gain an argument, and an expected panic is caught and its text compared |
| `b0bda437`, `8db3df45` | | **Stricter** for the bank, which no longer retries a lasting error. "False expiry" allows more only under a restored map, and only below its cut's horizon |
| `f472325f` | It knew no stars | **As strict** for every attempt that is no star. A hub's parts are compared between its replicas, but those for a spoke not with those for the coordinator |
| `Buffer::checked_leaves` | It went with `Buffer::check` | **As strict.** It has the same input, and the same demand |

## The mends of `90b2af7a`

The reader wrote none of them, and judged them by reading alone. Each is at least as strict as its parent commit.

| change | verdict |
|---|---|
| "needless doubt" | **Stricter.** Only a doubt reported as suspect is excused, from a start with a token until the journal shows its use. A wrong suspicion in that time would still pass, since the wait is reported in the same way |
| the homecoming | **Stricter.** The excuse keeps its conditions and gains one. It is still looser than before `27ff4a2e`, and does not check that the restarted taker holds the range that is stuck |
| `lag.rs`, `delegates.rs` | **Stricter** by one script. The rest is a comment |
| `lines.rs` | **As strict** as before `af8ad619` for two scripts, which run with the default limits again, and no longer without forecasts. **Stricter** for the third, which keeps its case and gains one |

## The stale plan of `4f5420b4`

**As strict,** by a reading alone, from someone who did not write it. Only the setup is repeated, and only if no planned object went. The restore must still succeed with the same rows, and must now write a plan after one has gone.

## Tokens, lanes and the shorter manual

The reader wrote none of these changes. The additions are the reader's.

| change | verdict |
|---|---|
| The scripts of `d6817fd9` wait five seconds before they write. Their first draft was never committed, and is known only from [its note](../decisions/clean-stops.md) | **As strict** about halts and lost writes: all fail if a start that lost the token halts ranges, apart from the one that expects a halt. The draft was wrong to rule out a refusal, which promise 7 allows. But the wait was **looser** about progress, since it would hide five seconds of refusals. A new script writes at the instant of readiness, allows only refusals for overload, and demands a commit within a second. Today its first write is refused, and its second commits 50 ms later. The script that expects a halt now also demands that none came before the witness returned |
| `94b49ddf` drops the accounts from the story of a longer round | **As strict.** Its assertions stay, and `L-stale-timing` fails on the one about bypassed delegates. It now also asserts that a turn has forked before the links slow down |
| `d2624fda` reads the alerts from another page | **As strict.** The list is compared in the same way, and every metric that the page names is still looked for. The page must now also mark exactly the alerts that page |

## From `b5760a95` to `004f04e2`

The reader wrote none of these changes, and judged them by reading every commit. No assertion about an answer or a lost write was weakened. The changes marked † were not on their authors' list.

| change | verdict |
|---|---|
| `4fc6f35e`, the ring's unit test | **As strict** about contents, and **stricter** about memory, since it bounds capacity and counts spare pieces |
| `ff96554d`, two scripts of forecasts | **As strict.** The assertions stay. On `12c09cd2` one of them again passed in spite of `W4-resent` |
| `e22f371e`, a hang is told by CPU time | **As strict** for an endless loop. A seed that blocks now stalls the campaign without being named, but it cannot pass |
| `67fc52d6` †, the simulator gives a turn's last sync after its work | **As strict.** It applies only with lanes, so no seed has a node of one lane take a sync during a turn, as real ones do |
| `cb4f9ce1` †, the gauge of rounds expects 159 ms in place of 39 | **As strict.** The product's cap was raised fourfold, and the test still pins it. The rig's two older tests keep their settings |
| `6f65ffb3`, two reproductions | **As strict.** Only the staging and a message changed, and a run that is not staged still gives no verdict |
| `b96af458`, `rollback.rs`, `readiness.rs` and the script's other folder | **As strict.** The assertions stay. A stalled disk is still reported at 1,100 ms, though now after a request |
| `b96af458`, `cuts/logs.rs` | **As strict** about the gap, but **narrower:** it now keeps out a dispute before the halt. The reader knows of no script that resumes such a range under a backup. That takes an old disk that was wrongly trusted, which is outside the fault model |
| `626b9b60`, messages of any size | **As strict** about order and contents. With the clocks stopped, receipts and timeouts play no part in it, and other tests have those |
| `0266a284`, the homecoming | **Stricter.** The excuse of `27ff4a2e` is gone |
| `c3ef2364`, a copy is interrupted twice in place of four times | **As strict.** The same balance is demanded, with no copy abandoned, and its mutant still names it |
| `efc24911`, quick mutants | **As strict** for each mutant, which must still be caught, and by every test that it names. `--quick` no longer shows that the unnamed scripts pass, which the test suite does |
| `68d0704b`, and `f2a5a795` † | **Stricter** scripts, by two cases, two assertions and one script. Six mutants name other tests or fewer, and each must still be caught. So `nobody_who_comes_next_waits` no longer notices `hold-flush` or `hold-probe`, nor `holds_up_no_writer` its mutant. Those rules concern only speed |
| `31cb605a`, scripted nodes answer streams | **Stricter,** by five tests and one more driver of the conformance suite |
| `5b05d58e`, the check of every map | **Stricter.** No set may have one node's name twice |
| `09d00a2d` †, the opening of accounts | **Stricter,** by assertions about the notes. Nothing was taken out |
| `dabf80b2`, `late_words.rs` | **Stricter.** It now waits for the meeting that it had only assumed, and every later step stays |
| `6b5089c6` †, old folders | **Stricter.** Version 7 is tested as before, and version 8 in the same way |
| `004f04e2`, a share that is sent again | **Stricter.** It has twice the cases and the same assertion. Its loss now spares the rival's accept, so that an overdraft is possible. Nothing in the script asserts that it gets there, so only `W4-resent` would show another drift. `hold-probe` names a third script, which is not about it |

## From `9552655c` to `82b25f93`

This is an independent, model-run reading of the tests, monitors, fixtures, mutants and reproductions that changed. The reader wrote none of them, and ran none. The mends are their authors'.
It also read the work on deadlines, witnesses and memory before that was merged, which is marked †. Later changes to that work are not covered, and the witnesses are [still a patch](../decisions/witnesses.md).

### Still weaker

| change | was the old test wrong? | verdict |
|---|---|---|
| † `a_node_that_replays_votes_as_soon_as_it_is_needed` | No. The answer now waits for the replay | **Looser:** 125 ms in place of 80 as Tessera ships. A draft had no bound of its own. The 80 ms hold at version 8 and without verified writes, and are otherwise an expected failure |
| † The monitor of deadlines | No. A late payment does commit | **Looser** by one excuse, which was narrowed: a clock has been slow, and a holder of the home range has recast a vote from an unproven disk. It need not be that attempt's vote. Each case is counted, and the bug has an expected failure. **Stricter** about recorded outcomes and early declines |
| † The homecoming excuses two lost disks that wait for each other | It demanded progress through three faults | **Looser.** Each case is now counted, and a script shows the same wait at version 8 |
| † A replica with holes or stale rows may load a row while a dispute is open, and `a_range_that_is_resumed_leaves_a_gap` lets two replicas differ | Outdated by the new rules | **Looser,** and narrowly so |
| `quick-restarts-beside-a-stuck-payment-still-leave-a-gap.py` accepts a replay in place of a copy | Outdated, since the fix avoids those copies | The verdict is the same, but **narrower.** The gap after copies is open, and shows only with `NO_BACKLOG=1`, which no list of stories had at `82b25f93` |

### Weaker, and mended

| change | now |
|---|---|
| † Five scripts of reads and scans ran only without verified writes | They run both ways. Only the old way demands the retry or the refusal |
| † Two mutants and the scripts of lost checks no longer met version 8's rules | The mutants are back. Their scripts and that of lost lists run at both versions |
| † Suspensions had a new length in place of the old | Both are drawn |
| `1114405c` bounded each writer's bytes, so another node could write the base anew | The total is bounded, from both sides |
| `b9f3278b` restored an old archive only at version 8 | It is restored at 8 and 9 |
| `4dfeec54` replaced the sample folders of version 8 | Both samples are opened |
| `ab608247` made a lost answer conditional | The test asserts that one was lost |

### As strict, or stricter

- **Tests that had demanded a bug** now demand its absence: INVALID_ARGUMENT that spoke for every sending, a log that was dropped at the first error, a gap beside a stuck attempt, and a backup that stopped or moved without its last writes. † Several expected failures must now pass, some only after an operator has chosen a replica.
- **New setups keep their demands:** the restore that plans anew, the two scripts of a small lead, the adds across a break, `node disown --earlier`, and † the expired id, whose mutant names a new script. The first no longer meets a running cluster's joins.
- **The other mutants** quote the new code, and break the same rules.
- **129 reproductions** were compared with their finders' originals. They differed in style, in shared code, and by one more case, but in no limit or verdict. † `a-copy-of-the-wrong-replica-confirms-an-overdraft.py` now lets an operator end a halt beside a lost disk, and checks every balance.

Another such reading covered `0354843e`, which stages one break fewer in two scripts. That in `bookmarks.rs` is stricter. That in `tallies.rs` is as strict as before, but a copy that began anew could always pass it.

## From `540e550b` to `a0c612fd`

This is an independent, model-run reading of the tests, scripts, monitors and mutants that changed. The reader wrote none of them, and ran none.
The witnesses have now been merged, and the verdicts marked † above hold for them: the 125 ms, the homecoming's excuse and the reads in a dispute are still looser.

### Looser

| change | was the old test wrong? | verdict |
|---|---|---|
| `the_memory_that_an_attack_takes_…` lets an attack take less memory if the nodes were starved | Only for the two silent attacks, on a busy machine | **Looser than its reason.** One second of waiting in two minutes excuses any attack, however little it took |
| A harsh seed is excused by `right_copies.rs` | Yes. It demanded what no design can give | **Wider than the proof.** One machine that once finds the right copies silent excuses later wrong answers for any key. Nothing asserts that the campaign in `seeds.rs` needs no excuse |
| Three tests in the archive's `gaps.rs` supply every member's note before they expect an error | Yes. They took silence for loss | Stricter about false alarms, but **no test demands that a feed ends at a real gap while a member is silent.** That open bug has no expected failure |
| The monitor lets a replica with holes look up a map's hash | Outdated by the fix | **Looser,** and narrowly so |

### As strict, or stricter

- **Stricter:** the backup's storms excuse no gap, the change log meets EIO at a start, no replica may stay second-hand, `roll.py` verifies a backup, and several expected failures must now pass.
- **The old test was wrong:** `a_straggler_replays_no_overdraft_if_only_…` expected "0" in a row that was never written. The ledger summed tallies wrongly if it heard of writes out of order. `plant()` in `two-stragglers-copy-a-wrong-outcome-…` gave up at the first table. That script's verdict is unchanged, and still accepts errors in place of outcomes.
- **New setups keep their demands:** `--quiet 2s` in a test of callers' memory, `--allow-empty` for two empty mirrors, and `setpriv` and `taskset` in the scripts. Three outvotings and 101 applied attempts are exact counts. The hash of a row is pinned at both widths, and two unit tests have moved to `stretches.rs`, where one probes bare prefixes.
- **The mutants** that were requoted break the same rules.

### The promises since `9552655c`

Three open bugs stood among the limits without being called bugs: the gap after copies in promise 13, which is a new exception, the lost row that is taken for deleted, and the sums of quiet adds in the archive.
Promise 12 said that no design avoids the pace of the slower replica, for which there is an argument but no proof. The exception for an older node's INVALID_ARGUMENT is new too.

### What was mended after this reading

The campaign in `seeds.rs` now asserts that no seed was excused. In the test of attacks, starvation excuses only the two silent ones, and they must still take half their memory. Its stopwatch still runs for the whole wait. The promises call the three bugs open, and claim only the two proofs.

### After `59ec9535`

- **Mended since:** the promises call those three bugs open, and claim no proof for the pace. The campaign in `seeds.rs` accepts no excuse. Only the two silent attacks are excused, and they must take half their memory, which is **still looser** than at first.
- **Looser:** the mutant `W8-overtaken` breaks two places at once, so neither is shown to be tested alone.
- **Stricter:** the monitor of deadlines has lost its excuse, a late capture must be declined after a power cut, and it gets no vote at all. A heavy backlog must be applied in 1 s in place of 4 s, though its memory is watched only until then.
- **New setups keep their demands:** the lost vote lets probes pass and asserts the fast path, the coordinator that was briefly away has companions, and the calls that wait for one page have nine ranges in place of ten.
- Five mutants went with the replicas' check of deadlines: `deadline-guessed`, `-recollected`, `-undoes-a-vote`, `-trusted-disk` and `split-by-a-fast-clock`. Their scripts remain. The sample of `FindWrites` changed with that call, which no release has.
- **Promise 10** has a new exception, with a proof, for a zone that serves alone. Its proof of late commits covers a slow majority of the replicas, but not the other clocks that may now vouch for a deadline.

## From `cf349033` to `168a2f09`

This is an independent, model-run reading. The reader wrote none of the changes, and ran none of these tests or mutants.

| change | verdict |
|---|---|
| `a_range_that_is_resumed_leaves_a_gap` pauses the replacement for two ticks | **Looser.** Its timing was changed after it failed. Nothing checks that the gap shows if the dispute comes before the first mark |
| `a_kill_or_a_pause_at_any_step_of_a_refill_…` waits out the pause | **Slightly looser.** The old test wrongly read at a paused node, but the refill has also gained 8.1 s on its 60 s |
| Three tests in `wrong_folders.rs`, one in `folders.rs` and one in `late_words.rs` play at version 8 | **Looser.** They were staged with a bug that version 9 lacks. Other tests take a disk back there, but the test of the late word, `a_word_for_reboots_takes_no_disk_back` and `a_repeated_ruling_takes_back_no_disk_…` got no twin |
| `Q6-answers-withdrawn`, `Q6-confirms-only-commits` and `copy-retry-limited` name tests at older versions | **Looser,** since none is shown to be caught at version 9. By their author's account, the first two survived their old tests |
| The check of R9 lets a handover share no set | **Looser,** as the design now is, and only for the system range between two folders of one name |
| The simulator accepts the exit `PassesOver` | **Looser,** as the design now is, and only from a suspect disk |
| Promise 9 adds a lack of threads or memory, and a panic | **Looser.** It now agrees with the exit codes |
| Promise 14 binds a revocation only where it has been heard of | **Looser.** It now agrees with `security.md` |
| A bad index "can cost" its table | A narrower limit |
| `test_python_tls.py` has moved, and lost its test of the proxy's secret with the proxy | As strict |
| `flip` and `hide` drop a table's spare end | As strict. They stage the same loss as before, and two expected failures now pass with the spare |
| The decoders' oracle lets a malformed request fail alone, `access.rs` expects `denied`, and `health.rs` asks for `available` | As strict, about new behaviour |
| Two samples of `WideChecks` in `v9.txt` were replaced | As strict, since no release has that form |
| The simulator's `awaited_token`, omitted rows and spared rows | As strict. They follow the real store and journal |
| The other requoted mutants | They break the same rules. `deadline-voters-only` had not compiled |
| Ports, proxies, `emptyDir`, Go's resolver, `payment_from`, renames and new fields | As strict |
| `clean_stops.rs` at both versions, `tallies.rs`, `withdrawal.rs`, `readiness.rs`, `settings.rs`, `disputes.rs`, `answers.rs`, `test_recovery.py`, `test_forks.py`, `test_image.py`, homecomings, and two more Pythons | Stricter |
| Expected failures in `stories.py` and five schedules must now pass | Stricter. The new `KILL=1` of `one-credit-before-a-stop-…` is not among the stories |

## From `f719f545` on

An independent, model-run reader, who wrote none of these changes, gave the verdicts.

| change | verdict |
|---|---|
| `one-wrong-row-in-an-old-base-…` founds its cluster at version 8, since version 9 outvotes the row before a base is written | As strict. It passes, and fails on `9552655c`. It no longer prunes at version 9 |
| Java's expected failure for underscores became a case of the test that all clients pass | Stricter |
| CI plays the quick stories of fixed bugs, and open bugs without a race must fail | Stricter |
| `docs/promises.md` after the journaled preimages | No promise is weaker. One limit is narrower, and one is gone |
| The scripts that now catch the escaped mutants | Stricter. Each keeps its former cases and assertions |
| With `strict-restarts` off, only one machine is at an address that the map lacks while an old disk awaits its verdict | **Looser,** for the limit in promise 8. It holds back any second machine, and misses two that moved earlier |
| After the storm, the simulator restarts a node none of whose seeds answers | **Looser** than its reason. As the reader asked, it now does so only if the map lacks the node's address, or its member is lost |
| An epilogue's wait begins once more when failed reads end | **Looser** in time only. The former test demanded progress while faults went on |
| `--suite any-rows-lost` excuses a stuck range, and new addresses wait for version 9 | As strict |
| Any dispute without a planted row fails a run, and steadiness is checked after each turn | Stricter |
