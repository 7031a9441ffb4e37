# Bugs

Status: fixed.

One line for each: what was wrong, how it was found, and the test that now guards it.

- A replica asked for lost parts only at the head of its queue, so after a restart a chain of 1,600 conflicting attempts
  moved up by about ten a second. Found by the first power cuts. Guarded by the trials of `tessera-harness run`.
- With a thousand calls open on each node, refusing them cost more than the nodes had, and the cluster never recovered,
  its system range included. Found by the first run of `tessera-harness run --seed 1`, which guards it.
- Decoding a map panicked if a range had no generation or no replica set, in a frame, a journal entry or an admin's
  `Found` call. Found by the fuzzers within seconds. Guarded by `testing/fuzz/crashes.hex`.
- A journal in which two files claimed the same pages opened, took a record, and lost it. It is now reported as damaged.
  Found by the `segments` fuzzer, which forges checksums. Guarded by `testing/fuzz/crashes.hex`.
- A journal page with a valid checksum and a position of 2^64 - 1 made the replay overflow. Found by reading, while
  fixing the last one. Guarded by `testing/fuzz/crashes.hex`.

In the protocol. Scripts are in `testing/sim/tests/schedules/regressions.rs`.

- **Wrong answer.** A stream's summary was in id order, so an attempt could be certified before the vote for an earlier
  one was heard. Found in the first 500 seeds. Guarded by a script.
- **Lost write.** A replica lifted a floor's exceptions that it had from a copy and had no record of, and then called a
  committed attempt invalid. Found in the first 500 seeds. Guarded by a script.
- **Lost write.** A block of the backlog was in the order of application, which a restart changes. Found by seed 5498, and
  by review. Guarded by a script.
- **Lost write.** The answer to a request for a block could be taken for that of a later boot's request, which skipped a
  block. Found by reading. Guarded by a script.
- **Wrong answer.** A scan after its own transaction's puts could say that there were no more keys. Found by review.
  Guarded by a script.
- **Range dead with a majority alive**, in five ways: two survivors both behind (seed 3185); a replica without rows that
  went on forgetting (review); an evicted block that stayed in the index (review); blocks made on request that
  went through a backlog with no room for them (seed 186047; guarded by a script); a merge that dropped the
  backlogs of two replicas which had each missed one half (seed 199613; guarded by a script). See [floors.md](../decisions/floors.md).
- A range that had the part of a wide attempt's hub never asked the hub again, so it waited for ever if the ruling was
  lost. Found by review. Guarded by a script in `hub.rs`.
- A delayed application admitted a node that had since been removed. Found by seed 16392. Guarded by a script.
- A taker waited for ever for a source that had left the range. Found by seed 11672. Guarded by a script.
- A wide scan filled a small budget for records by itself, and was refused for ever. Found by seed 389. Guarded by a script.
- A burst of attempts was never recovered if the range then fell idle. Found by review. Guarded by a script.
- A call hung until its timeout if the coordinator's own replica got the attempt in a block, and so never evaluated it. Found
  by `a_slow_witness_is_waited_for`, which guards it.
- On links that broke twice a second, a read of many busy keys never succeeded in 90 s. Either of two rules could starve it:
  full queues refused readers, and a coordinator gave up on results after any lost letter. Both are changed. Found five
  minutes into the first hour of the harness (`--seed 550205565`), whose trials guard it, beside a script.
- A node whose disk had stalled went on voting into its queue, and flooded its peers when the disk came back (p99 270 ms).
  Making it deaf was worse (3.5 s): it took all its peers for dead, and kept outbidding their coordinators. It is now mute
  too, and no node that cannot hear a quorum starts a recovery (23 ms). Found by `scripts/benchmark stalled-disk`.
  Guarded by two scripts.
- An empty node could be removed although a lost node's ranges had nowhere else to go, which left them a replica short.
  Found by seed 297380. Guarded by `the_last_spare_node_is_not_removed`.
- A range stayed down with a majority alive, after a merge of two ranges in which different replicas were behind.
  Found by seed 490593. Guarded by `without_backlogs_a_merge_is_completed_by_a_copy_of_one_half` ([more](../decisions/half-copies.md)).
- The same if one of the two had missed a whole generation of its half, and so would give neither. Found by seed 13193.
  Guarded by `a_merge_is_completed_though_a_replica_is_unfilled_in_one_half`.
- An acknowledged write was lost if one disk came back without its last syncs and all its witnesses restarted too. Found by
  reading the rule. Guarded by three scripts in `disks.rs` and the fault `relapse` ([more](../decisions/recollection.md)).
- **Wrong answer**, in two ways, with five replicas of which one had an old disk and one was cut off: a recollected vote went above
  the id although the fast path had been taken, and a notice from before the restart completed a certificate. Found by review.
  Guarded by scripts in `disks.rs`.
- A replica that started just as another died kept its range waiting a second for each 1,024 attempts that it recollected.
  Found by review. Guarded by a script in `disks.rs`.
- A read of every range timed out for 90 s, 43 minutes into the second hour of the harness (`--seed 550205565`), while a majority
  needed a node whose connections kept breaking. Each reset lost a fifth of a second of letters, and admission did not see chains
  that run through scans and fresh keys: see [overload.md](../decisions/overload.md). Guarded by the scenario `lossy-majority`, by
  `writers_that_scans_chain_together_…` and by `a_new_connection_repeats_…`.
- Scans were never refused, and each writer that left a queue woke all of them. Behind a burst of writers they piled up by the
  thousand, and slowed its drain until a split took over 90 s. Found by the harness (`--seed 618940278 --rate 20000 --serve=`).
  Guarded by `scans_do_not_pile_up_…`.
- A range forgot only floors that some one replica had reported. Where a quorum takes three, their reports can each have an
  exception that another lacks, again and again, and then nothing is forgotten and no generation retires. Found by the scenario
  `lossy-majority`. Guarded by `a_quorum_whose_floors_have_different_exceptions_forgets_what_they_share`.
- After a long partition, the replica of an idle range stayed behind until the range was next used. It saw the gap while it still took
  its peers for down, and nothing woke it when they answered. It gave no answers meanwhile. Found by seed 30042015. Guarded by
  the script `an_idle_replica_catches_up_after_a_long_partition`. This bug and that of seed 186047 were first guarded by replaying their seeds.
  Once timing had changed, both replays passed without the fixes, so no test replays a seed any more.
- An answered transaction was decided invalid in its other ranges, after a short rollback in a power cut of all nodes: recollection skipped
  what the other replicas had applied. Found by seed 40325131. Guarded by `a_replica_that_recollects_no_vote_recollects_the_decision`.
- An acknowledged write was lost if, after such a rollback, both other replicas answered the recollection and crashed before sending the
  body. Found by reading. Guarded by `a_replica_whose_witnesses_both_crash_while_it_recollects_waits_for_them`.
- The same if its *only* witness did so: the fix above waited for some majority to be up, though only a voter has the body. Found by
  reading that fix. Guarded by `a_replica_that_has_heard_of_a_vote_waits_for_its_body` and `an_answer_is_all_that_a_witness_need_give`.
- Replicas differed for good after a disk lost a *fence*: one holder had reached a floor without an attempt, and a recollected vote then gave
  that attempt a quorum. Found by reading. Guarded by `a_belated_vote_revives_nothing_that_a_lost_fence_ruled_out`.
- A rolled-back node that was itself paused for its first second took that for its witness's silence, and a write was lost. Found by reading.
  Guarded by `a_node_that_is_slow_to_start_still_waits_for_its_witness`.
- A merge in the middle of a recollection threw away the answers so far. Found by reading. Guarded by `an_heir_keeps_what_was_recollected`.
- A node that started over a second before its peers had spent its patience, and went on with the first to come up, without its witness.
  Found by reading. Guarded by `a_node_that_starts_long_before_the_others_still_waits_for_its_witness`.
- A move was refused as busy by a node that was 10 µs short of the epoch which ended the last one, though its operator had seen that end. Found by
  `h7_a_node_that_gets_a_range_back_…`, once epochs spread down a tree. A refusal now stands only once its map is
  [known to be the newest](../decisions/refusals.md). Guarded by `a_node_with_an_old_map_refuses_no_change_…`.
- The same for a node whose old disk still showed it as a newcomer: being in no set, it needed no majority, and after a second went on
  having heard nobody. Found by reading. Guarded by `a_newcomer_that_starts_long_before_the_others_still_waits_for_its_witness`.
- An acknowledged write of the fast path was recovered at another timestamp, if one disk lost its vote, one replica was absent, and the write had been
  overtaken or its range merged. Found by reading, and cured by [marks](../decisions/marks.md). Guarded by `…_though_overtaken_and_one_of_three_is_down` and `an_heir_still_votes_for_the_id`.
- A client's message was decoded whole before it was validated, so 4 MiB of empty requests took 500 MB. Found by reading. Guarded by
  `too_many_steps_are_not_built` and `a_batch_is_read_no_further_than_it_is_taken` ([more](../decisions/streaming-call.md)).
- Four more after a rollback, all found by reading the marks. An heir forgot that a witness had answered *without* a vote (`a_witness_opposes_an_heirs_vote_for_the_id`).
  A recollected decision was lost again at the next start, and half a transfer with it (`a_recollected_decision_outlasts_a_restart`). A floor reported before a restart
  still made a quorum (`a_report_from_before_a_restart_makes_no_quorum`). Two of five that had lost the same vote talked each other out of it (`two_of_five_…_though_a_third_is_down`).
- Under heavy load, a range without a majority [crowded out all other keys](../decisions/bystanders.md), first in the coordinators and then in the client. Found by
  [the runs under load](../measurements/long-test-runs.md#under-load). Guarded by `schedules/bystanders.rs`, `a_range_that_refuses_…` in the client, and the scenario `crowded-outage`.
- Of two copies from one node, one could get none of the copy rate, and its range's writers were then all but stopped. Found by watching those runs.
  Guarded by `copies_from_one_source_take_turns`.
- Three in which an attempt that was invalid committed after all, because a disk lost its accept or its promise. The witness had dropped its record on reaching a floor
  (`an_accept_is_recollected_from_a_witness_whose_floor_is_over_it`, `a_witness_keeps_its_promise_for_an_invalid_attempt`), or the decision came first and was not journaled
  (`an_accept_is_recollected_though_the_decision_came_first`). These and the next two came from going through every fact and message, and asking what binds a node to each again.
- A transfer stayed half applied when its other range had forgotten the part, and the one replica with the ruling died after its answer (`a_ruling_comes_with_the_answer`).
  And a disk lost the news of *another's* restart, so that one's old accept still counted (`news_of_a_restart_outlasts_a_rollback`).
- A full node stayed full by refusing: each refusal left a record, which now lasted until it was forgotten. Found by seed 90040975, in the first 2,000 after that change.
  Guarded by `refusals_do_not_keep_a_node_full`.
- A replica that needed no vote at its first start cast a high one at its second, for an attempt of the fast path. It had the decision too, so no answer was wrong. Found by
  the simulator's check of marks, in seed 23975. Guarded by `a_replica_that_needed_no_vote_casts_none_at_its_next_start`.
- Two that were reasoned and never shown, and so have no script. A holder that a recollection learned of late got less than its second. And a node that restarted forgot
  which boots it had been told were over, so a long-delayed letter from one could have counted; TCP would not deliver that.
- A read was stale after two of five, one of them a newcomer, lost the joint step: the newcomer took the other's word that it was no voter, and did not wait for its witness.
  Found by reading. Guarded by `a_newcomer_does_not_take_the_word_of_a_peer_that_may_have_lost_the_joint_step`.
- A replica stopped waiting for its only witness, which answered every probe but had one slow sync, and an acknowledged write was ruled invalid. Found by seed 100107188.
  Guarded by `a_witness_that_is_up_is_waited_for_however_long_it_takes`.
- With tiny limits, a scan's narrow first attempt used up the room that its wide second needed, at every call. Found by seed 100247544. Guarded by `a_scan_that_has_been_widened_waits_for_room`.
- A node that was removed before it had heard of its place applied again, took the old place, and set its empty disk aside. Found by seed 100348664.
  Guarded by `an_applicant_takes_no_place_that_it_has_applied_past`.

In what operators do. Scripts are in `testing/sim/tests/schedules/operators.rs`.

- Two changes of different settings both succeeded and one vanished, because each carried all the settings as its proposer's map had them. Found by an outside check.
  Guarded by `changes_of_different_settings_that_were_proposed_on_the_same_map_all_last`.
- A mistyped zone stayed in the map after the node was restarted with the right one, so ranges kept two replicas in one real zone. Found by an outside check.
  Guarded by `a_corrected_zone_reaches_the_map_and_its_ranges_are_spread_again`, on real processes.
- An empty node at a dead member's address joined that member's cluster, whatever `--join` named, and `status` took its answer for the member's. Found by an outside check.
  Guarded by `an_empty_node_at_a_dead_member_s_address_joins_only_if_it_is_that_member`, on real processes.
- A node that had taken a removed node's name without TLS was dismissed once TLS was on, which could end a range's majority. Found by an outside check.
  Guarded by `a_name_that_was_used_again_is_kept_under_tls_until_it_is_removed_again`, on real processes.
- `tessera bench` overwrote the balances of any cluster that it was pointed at. Found by an outside check. Guarded by `a_cluster_that_dev_did_not_make_is_written_to_only_when_told`
  and `an_account_that_no_run_opened_is_left_alone_and_the_rest_are_opened_only_once`, on real processes.
- One failed sync of RocksDB's manifest, while a copy was installed, cost an intact disk: RocksDB deleted tables that the unsynced record already named.
  Found by an outside check. Guarded by `a_failed_sync_during_an_install_costs_no_data`.
- `read_then_write` dropped the caller's id, so `outcome` called a payment cancelled and the resend paid again. Found by an outside check.
  Guarded by `read_then_write_runs_once_under_a_saved_id` and `no_call_ignores_an_id`, in both clients, and by the scripts in `premises.rs`.
- A failed `outcome` or `peek` said "nothing was applied". Found by an outside check. So did a refused resend of a saved id, and an expired one
  was called a faulty request. Found by reading. Guarded by `no_error_says_that_a_saved_id_was_not_applied`, in both clients.
- ALREADY_EXISTS became `Unknown` when another sending was silent, and `outcome` then reported the id's first payment. Found by an outside check.
  Guarded by `a_reused_id_is_rejected_though_another_node_is_silent` and `test_some_rejections_speak_for_every_sending`.
- A declined Python receipt was true, and `tessera outcome` exited with 0 for a cancelled payment. Found by an outside check and by reading.
  Guarded by `test_guards_and_operations` and `a_transaction_runs_once_and_its_outcome_is_kept`.
- When an address passed to another cluster, clients paid there and took its map. Found by an outside check.
  Guarded by `an_address_that_passes_to_another_cluster_gets_nothing`, in both clients.
- A node that was killed every few seconds never finished a checkpoint, so each replay was longer than the last, until it no longer came up between kills.
  Found by an outside check. Guarded by `a_node_that_keeps_crashing_replays_no_more_each_time`.

Giving up disks, and old ones. Scripts are in `majorities.rs` and `old_disks.rs`, and the tests on real processes in `folders.rs` and `anchors.rs`.

- **Lost range.** Two nodes that were started in turn on empty folders both gave up their intact disks, and said meanwhile that they were ready.
  Found by an outside check. See [giving-up-a-disk.md](../decisions/giving-up-a-disk.md).
- A drain could shrink the system range onto nodes that had just died, after which no map could be written. Found by the same check.
- **Money spent twice.** A folder restored from files voted while its only witness was paused, and the cluster looked healthy afterwards. Once a
  node panicked on two decisions for one attempt. Found by an outside check. See [old-disks.md](../decisions/old-disks.md).
- A restart beside a replica that talked but could not hear took 16 s. Found by a script that times restarts.
- One read of 1,000 gets of a large value sent a gigabyte from each replica, though it could only fail. Found by an outside check. Guarded by `a_read_that_fails_sends_no_large_values`.
- One append to 300 large values made an effect that fitted no frame, so a returning replica never caught up, and guards on as many loaded them all. Found by an outside
  check. Guarded by `reading_too_much_fails_alike_wherever_the_ranges_are_cut` and `values_past_the_limit_are_not_loaded`.
- A thousand wide scans, or one over millions of deleted rows, held up the writers of their span for seconds. Found by an outside check.
  Guarded by `a_slow_scan_neither_holds_up_later_writers_nor_sees_them` and `scans_share_one_limit_on_entries`.
- Unfinished HTTP headers, unfinished gRPC messages and unread answers each took a node to several GB, and silent connections kept clients out: every bound was for one call
  or one connection. Found by an outside check. Guarded by the tests in `crates/tessera/tests/commands/callers.rs`.
- Each step of a move waited for the attempts of a coordinator that heard everything late, so at 500 transfers a second only 60 to 64 of 75 moves started in time.
  Found by giving a simulated story the load of the scenario that it stood for. Guarded by `five_ranges_a_second_move_though_one_node_hears_everything_late`.
- One flipped bit in one range's rows set the whole disk aside, promises and all, and so ended another range that had just lost a disk.
  Found by an outside check. Guarded by `a_bad_block_costs_only_its_own_range_and_is_made_good`.
- The harness's `data-flip` flipped nothing, because it looked for files one folder too high. Found when nine flips in a row were harmless. It now fails if it finds no file.
- `tessera status` showed a node as serving while one of its replicas was behind and answered nothing. Found by an outside check. It now says `behind`.
- Once scans no longer held up writers, a caller's loop ran at the pace of the fastest replica, and its scans piled up on one that had yet to compact. Found by measuring.
  Guarded by `scans_that_others_have_answered_do_not_pile_up_on_a_slow_replica`.
- Clients could fill the disks until the nodes ended, and a node could not start on a full one. Found by an outside check. Guarded by `full_disks.rs`, in the
  schedules and in the tests of the commands.

In clocks. Scripts are in `testing/sim/tests/schedules/clocks.rs`.

- Four nodes of twelve, on one machine, ran 48 hours ahead for three seconds, and every write was refused from then on. They outvoted the few other peers that
  they had heard, and ids expired by timestamps, which never come down. Found by an outside check. Guarded by
  `a_zone_whose_clocks_jump_together_has_one_vote_on_the_time` and `a_jump_of_all_clocks_expires_nothing_whichever_way_it_goes`.
Copies. Scripts are in `feeding.rs`, and the reasons in [no-brake.md](../decisions/no-brake.md). All were found by outside checks.

- A move that nobody needed refused most of its range's payments, and so did a copy that nobody pulled any more.
- A mistyped `--copy-rate` stopped a node's copies for hours after it was corrected.
- A newcomer's restart ended its move at once, because a refused connection counted as endless silence.
- A newcomer without room kept its range waiting for ever, beside empty nodes.
- A node that was drained for its failing disk was the source of the copies.
- A node whose own disk kept its letters in took its source for dead, and began the copy again.
- A replica that a split or a merge had just made ignored that turn's requests for votes, which held writes up for 325 ms.
- A drain on disks like a cloud volume's made transfers wait for seconds, and copies to a slow disk started again for ever. Found on separate machines.
  Guarded by the tests of the budget's `schedule`, by `flushes_copies_compactions_and_deletions_are_each_charged`, and by the row `capped-drain`.
- An installed copy kept its files until the next checkpoint, so on a quiet node it took its space twice once it was compacted. And `tessera_data_bytes` counted a file once
  for each of its names. Guarded by `a_large_copy_keeps_no_files_of_its_own_until_the_next_checkpoint` and `a_file_with_two_names_counts_once`.

Where two changes met. Found by reading.

- A replica that waited for an absent witness answered probes, but ignored requests for blocks and copies. With five replicas, another that needed
  rows waited for it for ever, beside holders that had them. Guarded by `a_copy_is_not_awaited_from_a_replica_that_waits_for_a_witness` and
  `a_backlog_is_not_awaited_from_a_replica_that_waits_for_a_witness`.
- A replica with a slow disk said too late that it was nearly full, since it did not count what it had queued. Found and guarded by
  `growth_stops_before_two_disks_are_full_and_deletes_let_it_resume`.
- A busy account was split from its newest ledger rows, and its outcomes made a range that could not be split. Found by running the benchmark with small ranges.
  Guarded by `a_busy_payers_ledger_and_outcomes_are_split_off_behind_its_newest_rows` and `a_home_key_whose_outcomes_outgrow_a_range_is_named`.
- Keys that only grow were split for their load again and again. Guarded by `keys_that_only_grow_are_named_and_not_split_for_their_load`.
- A range that held only outcomes could not be split, since cuts were sought between values. Found by reading. Guarded by `outcomes_are_cut_apart_although_no_row_lies_between_them`.
- While a ledger grew, moves for load and moves for bytes undid each other. Guarded by `old_rows_are_not_copied_for_the_little_load_that_they_have` and
  `a_strain_is_evened_out_only_once_it_has_lasted_unless_it_is_gross`, and measured by `scripts/scale fivefold`.
- A replica that met a contradiction during its recollection journaled its halt without its prior marks, because the recollection had been taken out of it
  for the moment. A restart would then have lost the marks. The recollection now stays in place. No test reaches this.

In the ports and the clients. All were found by a review, of which [changed-tests.md](../measurements/changed-tests.md) tells.

- A Java client whose deadlines passed lost its connection, because it sends some messages after cancelling their calls and `h2` allows 1,024 of those by default.
  The goodbye was ENHANCE_YOUR_CALM, which gRPC maps to RESOURCE_EXHAUSTED, even for open payments. Guarded by
  `a_client_that_sends_messages_of_cancelled_calls_keeps_its_connection`, and the memory that the limit bounded by the attack `Resets`.
- Frames could have 1 GiB and the budget for peers held 384 MiB, so a larger frame was evicted each time it was sent. Guarded by
  `a_peer_may_send_the_largest_frame_and_a_stranger_may_not`.
- With a mistyped address among its seeds and the replicas down, the Rust client's `outcome` said that nothing was applied. Guarded by
  `no_error_says_that_a_saved_id_was_not_applied`.
- On a busy machine a test of the data folder found its folder locked, once in 153 runs. Another test in the same process ran `cp`, and a child holds
  its parent's locks until it has started. The node itself starts no process.
- Statements that overloaded the disks were all let in, and transfers were given up. Found on separate machines. Guarded by `statements_that_would_wait_…`,
  `a_burst_of_statements_leaves_room_for_writers` and `refused_reads_leave_resends_for_the_writes_of_their_range`.
- One slow scan kept all of a node's writes from its store, until the node withheld its votes. Found by review. Guarded by `a_slow_scan_does_not_keep_writes_from_the_store`.

Found by a drain on separate machines with small disks ([moves-on-capped-disks.md](../measurements/moves-on-capped-disks.md)).

- A copy that had been found to fit stopped its taker's writes once it was installed. Its tables lay above RocksDB's last level, so room had to be kept for
  writing them again, which the copy had not counted. Guarded by `a_copy_between_other_rows_leaves_room_for_its_compaction`.
- The word that a copy was too slow was sent once, over the link that was too slow, so the copy began again. Guarded by
  `a_move_is_turned_back_although_the_word_that_it_is_too_slow_was_lost`.
- After a source's power cut, the move was turned back for lack of room that the broken copy was giving up. Guarded by `what_is_being_freed_is_room_for_a_copy`.

Found by a rare failure of `writes_clears_and_copies_survive_crashes`.

- **A flush of the store could return before it was durable.** Beside another flush, RocksDB pairs the families with the wrong memtables when it waits. Staged copies were then
  dropped too soon, and a crash at that moment cost the node rows, which it reported as lost. Guarded by `the_mark_is_in_a_table_when_a_flush_returns_though_another_was_under_way`.
- The same early return could fail the adoption of a copy, which ended the node. It is now tried again. And with eight background threads, which no setting gives today,
  RocksDB would run two flushes at once, so that a mark could be durable before its rows. It is now held to one. Both were found by reading RocksDB, and have no test.
- **A flood of unfinished messages, or of unread answers, slowed all payments on a node fourfold.** The thread for clients stopped for each page that it was the first to touch.
  Such connections now [move to another thread](../decisions/what-callers-cost.md#heavy-connections-change-threads). Guarded by `the_memory_that_an_attack_takes_is_not_touched_by_the_threads_for_payments`.
- **With TLS, silent connections to the port for peers tripled the p99 of transfers.** Their handshakes were on the thread that votes, and now have their own. The same test guards it.
- **Votes waited behind megabytes of copies.** Each copy kept at least a megabyte on its way, and a node gave and took up to eight at once, so any link that was slower than the
  disks had a standing queue. Guarded by `copies_to_one_taker_wait_at_its_disk_and_together_put_little_on_its_link`.
- **Stale read.** A replica that came back on an old disk, and was vouched for in its old replica set, stopped voting when it heard of a new set. But its stream stayed live,
  so its echoes still completed the quorum of a read. The script for that rule passed only because nobody had subscribed yet, and a change of timing showed it. Such a replica now ends its stream.
  Guarded by `the_echo_of_a_replica_that_is_no_longer_vouched_for_serves_no_read`.
- When a range got its majority back, a key with an undecided attempt refused transactions for up to a second more, because the recovery and the subscription had both backed off.
  A holder's own subscription now wakes both. Found and guarded by `an_empty_folder_takes_no_place_while_another_replica_is_down`, which had passed by the luck of its timers.
- **The disk's budget rose to two or three times the disk's limit**, by bursts that fitted into its bucket of tokens and by reads that the disk counted apart. The next long write then stalled
  the journal for 30 to 70 ms, three times in a row. Guarded by `bursts_that_fit_into_a_bucket_do_not_raise_the_rate` and `a_rate_that_reads_have_reached_is_not_spent_on_writes`.
- **Syncs were not spaced beside a copy that something else held back**, so the two could exceed the disk's requests. Guarded by `syncs_are_spaced_beside_writes_that_do_not_use_up_the_rate`.
- **A disk with hiccups of its own could starve background work.** The test of that passed by the luck of its seed, and failed with ten of twelve. It now runs eight seeds.

Found by the store's benchmark, once it had moves.

- **Ranges that had left a node and come back counted as space to reclaim**, so a node with many moves compacted its store again and again for nothing.
  Guarded by `a_range_that_has_come_back_is_not_taken_for_space_to_reclaim`.
- **A node stopped for 30 ms each time that its open files first passed a power of two.** Linux grows the table of files behind a grace period once a process has threads.
  A node now grows it at its start. Guarded by `strangers_cost_a_node_little_and_keep_nobody_out`.
- **Stale read.** The first mending of the one above named a generation, and a peer that had retired it dropped the message. It now names the range. Found by a review.
  Guarded by `a_stream_ends_though_its_follower_has_retired_the_generation`.
- A copy waited for ever on a source that had recollected but was not vouched for, since that answered probes and ignored the request. It now refuses. Found by the same review.
  Guarded by `a_copy_is_not_awaited_from_an_unvouched_source`.
- With short effects, the values that waited for the store were no longer counted: 40 MB counted as 2 kB, so nothing would have held back a node with a stalled store. Found by the same review.
  Guarded by `values_that_wait_for_the_store_are_counted`.
- A clear or an install changed the store's tables without raising its reach, so a journal that had lost its end past one went unnoticed by the node itself. Found by a review.
  Guarded by `a_clear_or_an_install_is_within_the_reach_before_any_drain`.
- After a failed adoption, a table that was still in place could be put back in the stead of another of its size, which cost all the node's rows. Found by the same review.
  Guarded by `a_table_that_is_in_place_does_not_stand_in_for_another_of_its_size`.
