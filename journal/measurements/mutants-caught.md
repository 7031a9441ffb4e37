# Which test caught each mutant

Status: a record of the builds that it names.

This table is no longer kept up. `testing/mutants/breakages/` has the present mutants, each with its tests.

`--quick` runs only the tests that a mutant names, and no seeds if those fail. That takes about 25 minutes on seven cores, and gave this table at `7789a39`,
where every mutant was caught. Most later mutants had a row added with them, and the full run has not been repeated since the fixes of bugs.
On the present protocol all 438 were caught, by running the tests of `--quick` side by side on its build. An earlier such run had found four that their named tests no longer caught, and each of those has a new script.
Seeds are tried from 0 upwards on all cores, so a seed's number says about how many it took, and the numbers
shift whenever the protocol changes.

| mutant | what is broken | scripts | exploration | seeds |
|---|---|---|---|---|
| R1-quorum | a quorum's votes take the fast path | `the_fast_path_needs_every_vote` |  |  |
| R1-race-first | once the slow path has begun, one late vote takes the fast path | `a_late_vote_ends_the_slow_path_only_if_it_is_the_last_and_for_the_id` |  |  |
| R1-race-high | once the slow path has begun, a higher vote takes the fast path | `a_late_vote_ends_the_slow_path_only_if_it_is_the_last_and_for_the_id` |  |  |
| R2-low | the slow path proposes the id, not the highest vote |  | two_writers |  |
| R2-one-range | one range's quorum of accepts commits | `a_commit_is_accepted_by_every_range` |  |  |
| R3-vote | a vote leaves before it is synced |  | two_writers |  |
| R3-accept | promises and accepts leave before they are synced | `an_accept_is_synced_before_it_counts` |  |  |
| R3-fence | a restart forgets the fences | `a_fence_holds_through_a_restart` |  |  |
| R4-accepted | recovery ignores what was accepted | `of_five_replicas_one_may_lose_power_beside_a_dead_one_and_lose_writes_too` and 13 more | two_writers |  |
| R4-promise | a replica accepts below its promise | `an_accept_is_recollected_from_a_witness_whose_floor_is_over_it` and 1 more | two_writers |  |
| R4-late-vote | a replica votes after a promise |  |  | seed 42: decided twice |
| R4-unvoted | recovery commits what a quorum has not voted for | `an_attempt_that_was_passed_over_stays_behind_the_write_that_passed_it` and 8 more | recovery |  |
| R4-all-voted | recovery invalidates what all may have voted for | `a_node_that_cannot_hear_starts_no_recovery` | recovery |  |
| R5-one-witness | one witness certifies | `a_notice_from_before_a_restart_certifies_nothing` and 14 more | one_move, recovery, three_writers, two_writers |  |
| R5-body | a stream goes on past a vote whose body is missing | `a_journal_that_is_short_of_its_anchor_waits_even_without_strict_restarts` and 76 more | one_move, recovery, three_writers, two_writers |  |
| R5-gap | a lost letter does not break the stream | `a_journal_that_is_short_of_its_anchor_waits_even_without_strict_restarts` and 33 more | one_move, two_writers |  |
| R5-scan | a write is not voted above a scan | `a_write_is_ordered_after_a_scan_that_has_begun_to_run` |  |  |
| R5-leap | a replica keeps its peers' streams though it has skipped epochs | `a_node_that_skips_epochs_asks_for_its_peers_streams_again` |  |  |
| R6-apply | a range applies without the other ranges' parts | `an_outcome_is_kept_for_a_resend_that_is_an_exception_to_the_floor` and 16 more |  |  |
| R7-alone | a read asks nobody | `a_short_rollback_loses_nothing_though_every_witness_restarts` and 18 more | one_move, recovery, three_writers, two_writers |  |
| R7-no-wait | a read does not wait for the writers that it has heard of | `an_acknowledged_write_survives_a_power_cut_of_every_node` and 15 more | one_move, recovery, three_writers, two_writers |  |
| R8-row | an outcome row does not bar a resend | `replicas_finish_what_a_dead_coordinator_began` and 10 more | one_move |  |
| R8-ahead-hidden | an id that is ahead of the clocks is refused though it has an outcome | `a_corrected_clock_hides_no_outcome` |  |  |
| R8-premise | a failed premise hides the outcome that another range has | `a_try_replays_the_one_that_ran_though_its_own_premise_fails` |  |  |
| R8-refusal | a coordinator takes refusals for a decision | `refusals_alone_do_not_make_an_attempt_invalid` |  |  |
| R8-expiry | outcome rows are dropped before they expire | `an_archived_record_outlasts_a_checkpoint` and 41 more |  |  |
| R8-horizon-map | outcome rows are dropped by the map's horizon, without a quorum's fences | `a_replica_that_knows_the_horizon_only_from_its_map_drops_nothing` |  |  |
| R8-horizon-generation | outcome rows expire by any one generation's fences | `an_outcome_is_kept_while_a_closing_generation_may_still_vote_for_its_id` |  |  |
| R8-horizon-behind | outcome rows expire on a replica that is behind | `a_replica_that_is_behind_drops_no_outcome` |  |  |
| gap-premise-absent | a premise that a key is absent always holds | `a_premise_that_a_key_is_absent_fails_behind_other_guards` |  |  |
| gap-premise-late | a premise that is not the first guard counts as a plain guard | `a_premise_that_a_key_is_absent_fails_behind_other_guards` |  |  |
| gap-call-in-doubt | a call whose earlier attempt is in doubt is refused as if nothing were applied | `a_call_whose_earlier_attempt_is_in_doubt_is_not_refused` |  |  |
| gap-lost-half | a half of a merge whose rows were lost counts as intact | `a_merge_that_loses_all_its_rows_keeps_neither_half` |  |  |
| gap-change-unknown | a change that was submitted, and whose result is unknown, is reported as refused | `a_change_whose_writer_hears_nothing_is_not_reported_as_refused` |  |  |
| gap-referral-unknown | a change that was passed on, and whose result is unknown, is reported as refused | `a_change_that_was_passed_on_and_never_answered_is_not_reported_as_refused` |  |  |
| R8-horizon-vote | a replica votes for an id behind its fence's horizon | `a_coordinator_with_an_old_map_gets_no_vote_for_an_expired_id` |  |  |
| R8-horizon-belated | a replica that starts takes on a vote for an id behind its fence's horizon | `a_belated_vote_is_not_cast_against_the_replicas_own_horizon` |  |  |
| R8-horizon-lost | a replica that starts heeds the bounds of its peers' fences, but not their horizons | `a_belated_vote_revives_no_id_that_a_lost_horizon_ruled_out` |  |  |
| R8-horizon-coordinator | a coordinator leaves it to the replicas to refuse an expired id | `an_id_whose_outcome_was_dropped_is_not_taken_for_unseen_even_by_a_new_generation` |  |  |
| R8-horizon-peek | a peek takes a dropped outcome for one that was never written | `an_id_whose_outcome_was_dropped_is_not_taken_for_unseen_even_by_a_new_generation` |  |  |
| R8-horizon-pace | the horizon follows the clocks at any speed | `a_jump_of_all_clocks_expires_nothing_whichever_way_it_goes` |  |  |
| R8-horizon-timestamps | the horizon follows the timestamps, and not the clocks | `the_horizon_and_the_timestamps_return_to_the_clocks_once_those_are_right` |  |  |
| R8-horizon-late | a step of the horizon is made whichever horizon it was timed from | `a_step_of_the_horizon_that_arrives_late_is_refused` |  |  |
| clock-zones | each host has a vote on the time, however many are in one zone | `a_zone_whose_clocks_jump_together_has_one_vote_on_the_time` |  |  |
| clock-alone | a node believes its own zone's clocks when it has heard no others | `a_zone_that_restarts_alone_believes_no_clock_and_still_serves_its_own_range` |  |  |
| clock-stale | a sample of a wild clock is kept until its node happens to write again | `a_wild_sample_is_taken_again_before_another_zone_can_side_with_it` |  |  |
| clock-slew | timestamps that are ahead of the clocks stay so for good | `the_horizon_and_the_timestamps_return_to_the_clocks_once_those_are_right` |  |  |
| R8-exceptions | outcome rows expire by the horizon, in spite of the attempts that have yet to be applied | `an_outcome_is_kept_for_a_resend_that_is_an_exception_to_the_floor` |  |  |
| R9-no-joint | a move goes from the old set straight to the new | `the_new_set_commits_nothing_behind_the_back_of_the_old` |  |  |
| R9-either-set | a majority of either set is a joint quorum | `the_new_set_commits_nothing_behind_the_back_of_the_old` |  |  |
| R10-fence | a fenced replica still votes | `a_fence_holds_through_a_restart` |  |  |
| R10-one-fence | one replica's fence makes a floor | `an_attempt_that_was_passed_over_stays_behind_the_write_that_passed_it` and 31 more | one_move, recovery, two_writers |  |
| R10-settle | a generation is retired once one replica has reached its end | `a_generation_that_only_one_replica_has_finished_is_not_retired` |  |  |
| R11-history | a replica that missed a generation goes on executing | `h7_a_node_that_sleeps_while_its_range_leaves_and_returns_distrusts_its_rows` |  |  |
| R11-tail | a copy leaves out the writes made meanwhile | `a_new_owner_has_every_acknowledged_write` and 12 more |  |  |
| R11-half-surplus | a half copy undoes what only the taker has applied | `a_half_copy_keeps_what_only_the_taker_has_applied` |  |  |
| R11-half-complete | a half is taken though one of the two lacks what the other has forgotten | `one_half_is_not_taken_by_a_replica_that_lacks_something_of_both` |  |  |
| R12-minority | a replica forgets what only it has applied | `what_only_one_replica_has_applied_is_not_forgotten` |  |  |
| R12-exceptions | a floor covers attempts that are unfinished | `a_range_that_waits_refuses_and_commits_again_after_the_word` and 61 more |  |  |
| R12-late-fences | a range with few attempts puts off forgetting them for good | `a_quiet_range_that_fences_late_still_forgets_and_mends_what_was_lost` |  |  |
| R13-invalid | a replica says that what it has forgotten is invalid | `a_corrected_clock_hides_no_outcome` and 4 more | one_move |  |
| R13-acknowledged | "gone" counts as accepting invalid | `a_call_whose_earlier_attempt_is_in_doubt_is_not_refused` and 2 more | one_move |  |
| R13-behind | a replica that is behind goes on executing | `a_node_that_was_only_killed_goes_on_beside_a_dead_one_wherever_its_starts_were_cut_short` and 69 more | one_move |  |
| R14-vouching | a replica that has recollected needs nobody to vouch for it | `a_replica_votes_in_a_new_set_only_once_a_majority_of_it_has_checked_its_disk` |  |  |
| R14-vouching-current | a replica counts as current before it is vouched for | `a_read_does_not_wait_for_a_replica_that_is_not_vouched_for` |  |  |
| R14-recollect | a replica that starts takes on none of its peers' votes and promises | `a_short_rollback_loses_nothing_though_every_witness_restarts` |  |  |
| R14-decision | a replica that recollects no vote recollects no decision either | `a_replica_that_recollects_no_vote_recollects_the_decision` |  |  |
| R14-bodies | a replica does not wait for the body of a voter that has gone down | `a_replica_that_has_heard_of_a_vote_waits_for_its_body` |  |  |
| R14-enclosed | no bodies come with the answer to a replica that recollects | `an_answer_is_all_that_a_witness_need_give` |  |  |
| R14-fast-vote | a recollected vote is never for the id | `a_vote_that_completed_the_fast_path_is_recollected` |  |  |
| R14-fast-vote-absent | a recollected vote is for the id only if a quorum of the others is | `a_vote_for_the_id_is_recollected_though_one_of_three_is_cut_off` |  |  |
| R14-fast-vote-both | a recollected vote is not for the id if another replica has lost its vote too | `two_of_five_recollect_their_votes_for_the_id` and 1 more |  |  |
| R14-fast-vote-opposed | a recollected vote is for the id whatever the marks of a peer that recollects too | `a_witness_opposes_a_vote_for_the_id` |  |  |
| R14-successor-answers | a successor forgets who has answered without a vote | `a_witness_opposes_an_heirs_vote_for_the_id` |  |  |
| R14-decision-kept | a recollected decision is not journaled | `a_recollected_decision_outlasts_a_restart` |  |  |
| R14-reports | the floors that a node reported before it restarted still count | `a_report_from_before_a_restart_makes_no_quorum` |  |  |
| R14-marks-coarse | a recollected vote is never for the id if the replica has witnessed something higher | `a_vote_for_the_id_is_recollected_though_overtaken_and_one_of_three_is_down` |  |  |
| R14-marks-cells | marks leave out what a replica has voted for | `a_belated_vote_is_above_what_the_replica_voted_for` |  |  |
| R14-marks-unvoted | marks leave out what a replica has witnessed without a vote | `what_is_witnessed_without_a_vote_counts_for_every_cell` and 1 more |  |  |
| R14-marks-restart | marks are taken afresh at each start | `marks_outlast_a_start_that_is_cut_short` |  |  |
| R14-marks-forgotten | marks leave out what a replica has forgotten | `a_belated_vote_is_above_what_the_replica_has_forgotten` |  |  |
| R14-marks-half | a successor has no marks of a half that had finished recollecting | `a_successor_has_the_marks_of_a_half_that_had_recollected` |  |  |
| R14-marks-scanned | marks leave out the scans that a replica has witnessed | `a_belated_vote_for_a_write_is_above_a_scan` |  |  |
| R14-marks-scan | a recollected vote for a scan need not be above the marks of any cell | `a_belated_vote_for_a_scan_is_above_a_write` |  |  |
| R14-marks-decision | a running replica witnesses a decision for fewer cells than its journal will show | `what_is_witnessed_through_a_decision_counts_for_every_cell` |  |  |
| R14-marks-accept | the same for an accept without a vote | `what_is_witnessed_without_a_vote_counts_for_every_cell` |  |  |
| R14-invalid | a replica drops its accept of invalid as soon as it has reached a floor over it | `an_accept_is_recollected_from_a_witness_whose_floor_is_over_it` |  |  |
| R14-invalid-known | of the decisions that a replica recollects, it journals only the commits | `an_accept_is_recollected_though_the_decision_came_first` |  |  |
| R14-abstain | a replica votes for what a peer, and perhaps its own lost fence, has shut out | `a_belated_vote_revives_nothing_that_a_lost_fence_ruled_out` |  |  |
| R14-abstain-promise | a recoverer counts an abstention as a vote | `a_belated_vote_revives_nothing_that_a_lost_fence_ruled_out` |  |  |
| R14-pause | a node's own pause counts as its witnesses' silence | `a_node_that_pauses_once_a_majority_has_answered_still_waits_for_its_witness` |  |  |
| R14-early | the time before a majority has answered counts as waiting for the rest | `a_node_that_starts_long_before_the_others_still_waits_for_its_witness` |  |  |
| R14-newcomer | a node whose disk shows it as a newcomer needs no answer at all | `a_newcomer_that_starts_long_before_the_others_still_waits_for_its_witness` |  |  |
| R14-successor | a merge discards the answers that a replica has recollected | `a_successor_keeps_what_was_recollected` |  |  |
| R14-notice | a notice from before a restart still counts | `a_notice_from_before_a_restart_certifies_nothing` |  |  |
| R14-discount | an answer from before a restart still counts | `an_answer_from_before_a_restart_makes_no_quorum` |  |  |
| R14-chain | a disk is not checked against what peers have seen of it | `a_rolled_back_node_returns_as_a_new_member` |  |  |
| R14-hasty | a node that starts waits for a majority only | `a_slow_witness_is_waited_for` |  |  |
| R15-unsynced | a leaver deletes its rows before the map that says so is synced |  | one_move |  |
| R15-retired | a node answers for a retired generation as if it had seen nothing |  | one_move |  |
| H1 | a floor does not wait for an attempt's other ranges | `h1_a_generation_stays_open_until_its_attempts_are_applied_in_their_other_ranges` |  |  |
| H2 | a summary's floors are ignored | `h2_a_summary_comes_with_its_floors` |  |  |
| H3 | a floor is raised in every open generation | `h3_a_floor_speaks_for_one_generation` |  |  |
| H4 | votes need not be above what is forgotten | `h4_votes_stay_above_what_is_forgotten` |  |  |
| H5 | recovery asks the new set about an attempt of the old | `h5_an_attempt_is_recovered_in_the_generation_that_it_was_stamped_with` |  |  |
| H6 | a copy may undo what the taker has applied | `h6_a_copy_only_adds` |  |  |
| H7 | a node that gets a range back takes it for empty | `h7_a_node_that_gets_a_range_back_knows_that_it_has_forgotten_it` |  |  |
| H8 | witnessing a decision is neither journaled nor recollected | `h8_a_witness_remembers_through_a_crash` |  |  |
| H9 | a replica waits for witnesses that have forgotten | `h9_a_replica_does_not_wait_for_witnesses_that_have_forgotten` |  |  |
| hub-secure | a range forgets a wide attempt once the hub has applied it | `a_wide_attempt_is_remembered_until_its_hub_vouches_for_every_range` |  |  |
| hub-parts | a hub does not ask for the parts that it lacks | `a_hub_that_restarts_gathers_the_parts_again` |  |  |
| hub-ruling | a range that has the hub's part stops asking for its ruling | `a_range_that_has_the_part_of_its_hub_still_asks_for_the_ruling` |  |  |
| map-gate | a letter is read under an older map than its sender's | `an_attempt_that_was_passed_over_stays_behind_the_write_that_passed_it` and 13 more | one_move |  |
| journal-trim | the journal is trimmed without writing lingering records again | `an_archived_record_outlasts_a_checkpoint` and 1 more |  |  |
| bug-summary | a summary lists attempts in the order of their ids | `a_summary_tells_every_vote_before_it_certifies_anything` |  |  |
| bug-exception | an exception is lifted without a quorum's fence | `an_exception_outlives_a_restart_that_loses_its_record` |  |  |
| bug-vacancy | an application stays good after a removal | `a_delayed_application_does_not_bring_back_a_removed_node` |  |  |
| bug-source | a taker waits for a source that has left | `a_taker_gives_up_a_source_that_has_left_the_range` |  |  |
| bug-budget | no replica has records in reserve | `a_transaction_that_fills_the_record_budget_by_itself_still_runs` |  |  |
| bug-both-behind | a replica hands on only what it has forgotten | `two_replicas_that_are_both_behind_complete_each_other` and 1 more |  |  |
| bug-forgot-apart | a straggler forgets a block before it has reached the block's basis | `survivors_that_have_restarted_help_each_other` and 1 more |  |  |
| bug-blocks-kept | a straggler forgets no block until it has caught up | `one_of_two_stragglers_forgets_as_it_replays` |  |  |
| bug-blocks-hoarded | a straggler replays blocks that it may not forget, whatever memory they take | `a_straggler_that_may_forget_nothing_takes_a_copy` |  |  |
| bug-stale-block | any block answers the request under way | `a_block_that_an_earlier_incarnation_asked_for_is_not_replayed` |  |  |
| bug-unfilled | an unfilled replica goes on forgetting | `a_replica_that_is_unfilled_keeps_what_it_has_applied` |  |  |
| bug-scan | a scan is not shown its transaction's own writes | `appends_and_scans_in_turn_see_each_other` |  |  |
| bug-scanned-elsewhere | a slow replica goes on with scans that another has answered | `scans_that_others_have_answered_do_not_pile_up_on_a_slow_replica` |  |  |
| bug-block-order | a block is in the order of ids | `a_block_is_in_the_order_of_timestamps_after_a_restart` |  |  |
| bug-unevaluated | a coordinator waits for results that its replica skipped | `a_read_that_its_coordinator_gets_by_a_block_is_run_again` |  |  |
| bug-reader | a queue full of writers refuses readers | `a_queue_that_is_full_of_writers_has_room_for_a_reader` |  |  |
| bug-chain | only each cell's own queue limits its writers | `writers_that_scans_chain_together_are_refused_before_the_chain_outgrows_a_call` |  |  |
| bug-deaf | a node that cannot hear recovers attempts | `a_node_that_cannot_hear_starts_no_recovery` |  |  |
| bug-stalled-sends | a node whose disk has stalled goes on writing letters | `a_node_whose_disk_has_stalled_seems_dead` |  |  |
| bug-stalled-reads | a node whose disk has stalled goes on reading letters | `a_node_whose_disk_has_stalled_seems_dead` |  |  |
| bug-merge | a merge drops the backlogs of its halves | `backlogs_outlive_a_merge` |  |  |
| bug-slow-recollection | a replica that recollects asks for bodies only at its ticks | `a_replica_that_has_much_to_recollect_is_not_long_about_it` |  |  |
| bug-full-disk | a copy takes no notice of free space | `a_copy_waits_for_room_and_says_so` |  |  |
| bug-idle | nothing wakes an idle replica when a peer that was down answers | `an_idle_replica_catches_up_after_a_long_partition` |  |  |
| bug-refusals | the records that refusals leave count as much as any | `refusals_do_not_keep_a_node_full` |  |  |
| bug-carried | a replica forgets at its next start that it needed no vote | `a_replica_that_needed_no_vote_casts_none_at_its_next_start` |  |  |
| bug-ruling | a replica recollects no rulings | `a_ruling_comes_with_the_answer` |  |  |
| bug-restart-news | a node that recollects does not take on the restarts that it is told of | `news_of_a_restart_outlasts_a_rollback` |  |  |
| bug-newcomer-quorum | a newcomer takes the word of a peer that is recollecting too | `a_newcomer_does_not_take_the_word_of_a_peer_that_may_have_lost_the_joint_step` |  |  |
| bug-slow-witness | a replica stops waiting for a witness that is up | `a_witness_that_is_up_is_waited_for_however_long_it_takes` |  |  |
| bug-widened | a scan that has been widened is given up at the first refusal | `a_scan_that_has_been_widened_waits_for_room` |  |  |
| bug-invitation | an applicant takes a place in a map that is older than its application | `an_applicant_takes_no_place_that_it_has_applied_past` |  |  |
| start-checkpoint | no start takes a checkpoint, however short the last life was | `a_cluster_that_keeps_crashing_replays_no_more_each_time` and 1 more |  |  |
| start-records | the checkpoint of a start leaves out the records | `a_crash_before_the_last_records_are_written_again_loses_none` and 1 more |  |  |
| R17-one | old data is deleted on the word of one other replica | `a_disk_that_was_set_aside_stays_until_its_ranges_are_held_elsewhere` and 2 more |  |  |
| R17-holes | a replica that has lost rows says that it holds its range | `stale_rows_stay_while_another_replica_has_a_hole` |  |  |
| R17-in-vain | a replica with a small hole drops its rows, although its copy will not fit in their place | `rows_with_a_hole_stay_if_the_copy_would_not_fit_in_their_place` |  |  |
| R17-hole-stays | a replica with a hole keeps its rows, although its copy would fit in their place | `rows_with_a_hole_make_way_for_a_copy_that_fits_in_their_place` |  |  |
| R17-late | an answer counts however old it is | `stale_rows_stay_if_the_answers_come_late` |  |  |
| R17-former-self | a disk that was set aside is deleted without asking about its ranges | `a_disk_that_was_set_aside_stays_until_its_ranges_are_held_elsewhere` |  |  |
| R17-still-filled | a replica that has dropped its rows takes itself for filled | `a_straggler_without_room_drops_its_rows_and_a_restart_does_not_bring_them_back` |  |  |
| R17-goes-on-giving | a replica that has dropped its rows goes on with the copy that it was giving | `a_replica_that_drops_its_rows_ends_the_copy_that_it_was_giving` |  |  |
| bug-expiry-needs-writes | a disk that is short of room keeps its expired outcomes | `expired_outcomes_leave_a_disk_that_is_nearly_full` and 1 more |  |  |
| R16-map | a disk that is lost already counts towards a majority | `two_nodes_on_empty_folders_do_not_both_lose_their_disks` |  |  |
| R16-ask | a replica counts towards a majority without having answered | `a_drain_does_not_shrink_the_system_range_onto_dead_nodes` and 1 more |  |  |
| R16-fit | a replica that may not vote counts towards a majority | `an_empty_folder_does_not_replace_the_witness_of_a_copied_disk` |  |  |
| R14-copied | a restart forgets the doubt about the disk | `the_anchor_of_a_life_that_was_unproven_proves_nothing` and 1 more |  |  |
| R14-strict | strict restarts excuse an absent witness | `an_attempt_that_was_passed_over_stays_behind_the_write_that_passed_it` and 1 more |  |  |
| R14-anchor-short | a journal that is short of its anchor counts as whole | `a_journal_that_is_short_of_its_anchor_waits_even_without_strict_restarts` |  |  |
| R14-anchor-elsewhere | an anchor vouches for a disk that has since run elsewhere | `an_anchor_proves_nothing_of_a_disk_that_has_since_run_on_another_machine` |  |  |
| R14-anchor-next | a kill between the sync of a boot and its anchor counts as a reboot | `a_node_that_was_only_killed_goes_on_beside_a_dead_one_wherever_its_starts_were_cut_short` |  |  |
| R14-doubt-late | a replica that is made after the start trusts the disk | `a_copied_disk_waits_for_the_witnesses_of_a_range_that_it_learns_of_late` |  |  |
| R14-doubt-aside | a disk that is known to be old is set aside without a witness | `two_copies_do_not_vouch_for_each_other` |  |  |
| R14-doubt-told | old disks vouch for each other | `two_copies_do_not_vouch_for_each_other` |  |  |
| R14-doubt-again | a peer that doubted its disk is not asked again | `two_copies_do_not_vouch_for_each_other` |  |  |
| R14-default | restarts are not strict unless an operator says so | `with_the_default_settings_a_snapshot_waits_for_its_witness` |  |  |
| R14-given-up | a disk that was given up is waited for | `a_disk_that_was_given_up_before_the_reboot_is_not_waited_for` |  |  |
| R14-given-up-newcomer | a newcomer's old disk waits for a voter that it knew to be lost | `a_newcomers_old_disk_does_not_wait_for_a_voter_that_it_knew_to_be_lost` |  |  |
| R14-given-up-later | a later start takes the disks that were given up from its newer map | `a_disk_that_was_given_up_after_the_snapshot_is_waited_for_through_further_starts` |  |  |
| R14-given-up-counts | the vote of a disk that was given up still counts | `the_vote_of_a_disk_that_was_given_up_completes_no_quorum` |  |  |
| R14-four | a rebooted replica of four needs all three others | `of_four_replicas_one_may_lose_power_beside_a_dead_one` |  |  |
| R14-word | the word for reboots covers a disk that is known to be old | `a_word_for_reboots_does_not_cover_a_copy` |  |  |
| R14-word-kept | a kill takes back an operator's word | `a_word_that_was_given_before_a_majority_was_up_outlasts_a_kill_and_no_reboot` |  |  |
| R14-set-back | a life does not notice that it is short of what it has shown | `a_witness_that_has_only_listened_is_heeded_while_the_journal_is_short_of_what_it_saw` |  |  |
| R14-set-back-length | only postmarks show a set-back while the journal is short | `a_witness_whose_postmarks_cannot_be_checked_is_heeded_while_the_journal_is_short_of_what_it_saw` |  |  |
| R14-set-back-outgrown | a witness of a set-back is heeded only while the journal is short of what it saw | `a_witness_is_heeded_after_the_journal_has_grown_past_what_it_saw` |  |  |
| R14-set-back-note | only postmarks show a set-back that the journal has outgrown | `a_witness_is_heeded_after_the_node_has_outgrown_it_and_been_killed` |  |  |
| R14-set-back-killed | a note that a kill has taken passes for a set-back |  |  |  |
| R14-set-back-checkpoint | a checkpoint forgets when each peer was last heard |  |  |  |
| R14-set-back-unsealed | a witness takes on a new boot whose disk lacks the last note of it | `a_witness_that_has_missed_a_removal_is_heeded_after_the_node_has_been_killed` |  |  |
| R14-set-back-news | a witness does not ask for the map without which its answer is not read | `a_witness_that_has_missed_a_removal_is_heeded_after_the_node_has_been_killed` |  |  |
| R14-set-back-short | a set-back passes for an old disk once the node has been killed | `a_range_that_has_gone_on_after_a_set_back_halts_though_the_node_was_killed` |  |  |
| R14-set-back-halt | a range that has gone on after a set-back does not halt | `a_range_that_has_gone_on_after_a_set_back_halts_when_the_witness_returns` |  |  |
| R14-set-back-needless | a range halts before the other witnesses of a set-back are heard | `a_set_back_that_every_fellow_has_seen_halts_nothing` |  |  |
| R14-postmark | a node takes a letter of its other history for its own | `a_witness_that_has_only_listened_is_heeded_after_the_journal_has_grown_past_what_it_saw` |  |  |
| R14-postmark-time | a letter is told from the other history's only by its number | `a_witness_that_has_only_listened_keeps_its_evidence_while_it_hears_both_histories` |  |  |
| R14-postmark-gap | a witness gives up a postmark for the next, across a gap | `a_witness_that_has_only_listened_keeps_its_evidence_while_it_hears_both_histories` |  |  |
| R14-postmark-restart | a restart forgets which letters were written and received | `a_witness_that_has_only_listened_is_heeded_after_it_has_been_killed` |  |  |
| R14-postmark-killed | a letter whose record a kill has taken passes for another history's | `the_first_letters_of_a_start_are_read_once_it_has_shown_where_it_runs` |  |  |
| R14-postmark-checkpoints | the postmarks in one checkpoint bring on the next | `the_postmarks_for_a_silent_peer_do_not_bring_on_one_checkpoint_after_another` |  |  |
| R14-arrival | a disk that has missed an arrival is not suspected | `a_folder_that_was_left_beside_its_anchor_loses_nothing_with_a_later_replica` |  |  |
| R14-arrival-hearsay | only a node that has met an arrival tells of it | `a_folder_that_was_left_beside_its_anchor_loses_nothing_with_a_later_replica` |  |  |
| R14-arrival-kept | a restart forgets the arrivals | `a_later_replica_remembers_a_move_through_its_own_restart` |  |  |
| R14-arrival-once | one arrival makes a disk suspect at every start | `a_left_folder_that_an_operator_has_trusted_is_not_suspected_again` |  |  |
| R14-arrival-synced | a list of arrivals is confirmed before it is synced | `a_node_is_told_of_a_move_until_it_has_synced_it` |  |  |
| R14-arrival-made-up | an arrival that only a removed node has told of is passed on | `made_up_votes_are_dropped_though_an_arrival_is_made_up_with_them` |  |  |
| R14-arrival-last-rank | a folder is trusted though no arrival could show that it was left | `a_left_folder_loses_nothing_after_an_arrival_of_the_highest_rank_was_made_up` |  |  |
| R14-arrival-withheld | a true arrival is withheld for good | `a_true_arrival_from_a_removed_node_is_passed_on_if_no_other_voter_is_heard` |  |  |
| R14-address | a boot is taken for the node's though it hears nothing at the node's address | `a_copy_that_runs_beside_its_node_is_not_taken_for_it` |  |  |
| R14-held | the first letters of a start are lost | `the_first_letters_of_a_start_are_read_once_it_has_shown_where_it_runs` |  |  |
| R14-reinstated | peers hold the lives that ran in its place against a disk that was taken back | `a_disk_that_was_set_aside_is_taken_back_at_an_operators_word` |  |  |
| R14-reinstated-halt | a disk that was taken back halts nothing | `a_disk_that_is_taken_back_wrongly_halts_its_range_when_a_later_witness_returns` |  |  |
| bug-trust-twice | a ruling to trust a disk that finds no doubt takes back the disk that was set aside | `trusting_an_heir_twice_leaves_its_old_disk_aside` |  |  |
| bug-trust-late | a candidate takes back its disk at a ruling to trust it | `a_disk_that_is_exposed_just_before_it_is_trusted_stays_aside` |  |  |
| bug-trust-life | a word that names a life holds for any other | `a_word_that_names_a_life_does_not_trust_an_old_disk_after_a_reboot` |  |  |
| bug-trust-unsynced | an alarm is raised about a life that has not raised its anchor | `no_alarm_is_raised_about_a_life_that_has_not_raised_its_anchor` |  |  |
| R18-label | a member takes back its disk whatever label is named | `a_repeated_ruling_takes_back_no_disk_that_was_set_aside_anew` |  |  |
| R18-label-candidate | a candidate takes back its disk whatever label is named | `a_repeated_ruling_takes_back_no_disk_that_was_set_aside_anew` |  |  |
| R16-old-wish | a change is drafted after its deadline | `a_change_that_waited_behind_another_is_not_made_after_a_pause` |  |  |
| R16-old-call | a change that waited for admission begins after its deadline | `a_change_that_waited_for_admission_is_not_made_after_a_pause` |  |  |
| R18-silent | a lost member is never heard again | `the_right_folder_takes_its_place_again_after_a_second_disk_has_died` |  |  |
| R18-stale | what a lost member said before it knew of its loss counts | `a_vote_from_before_a_member_knew_of_its_loss_completes_no_quorum` |  |  |
| R18-excused | a rebooted replica does not wait for a lost member that may have come back | `a_disk_from_before_a_lost_members_return_does_not_go_on_without_it` and 2 more |  |  |
| R18-disowned-later | a member that is disowned between two reboots is excused, although it may have run before that | `a_disk_from_before_a_lost_members_return_waits_although_that_member_is_then_disowned` |  |  |
| R18-gap | a lost member cannot tell that messages to it were dropped | `a_member_that_is_lost_while_it_runs_gets_the_notice_of_the_only_other_witness` and 1 more |  |  |
| R18-sighting | what was seen of a disk is forgotten when it is given up | `an_old_copy_of_a_lost_disk_is_still_found_out` |  |  |
| R18-condemned | a condemned disk goes on by itself | `a_condemned_disk_is_taken_back_only_when_a_range_needs_it` |  |  |
| R18-needed | a disk is taken back though no range needs it | `a_condemned_disk_is_taken_back_only_when_a_range_needs_it` |  |  |
| R18-room | a disk that was taken back frees its heir's on the word of its own old map | `a_disk_that_was_taken_back_does_not_free_its_heirs_for_room` |  |  |
| R18-pardon | a restart condemns a disk that was taken back | `a_condemned_disk_is_taken_back_only_when_a_range_needs_it` |  |  |
| map-fork | another map for one epoch goes unnoticed | `a_node_stops_while_it_hears_of_another_map_for_its_epoch` |  |  |
| map-fork-restart | a start forgets the hashes of earlier maps | `a_node_that_has_leapt_finds_a_fork_by_itself_even_after_a_restart` |  |  |
| map-fork-leap | a whole map comes without the hashes of the maps that its taker leaps over | `a_node_that_has_leapt_finds_a_fork_by_itself_even_after_a_restart` |  |  |
| map-fork-joined | a node that lacks the hashes of earlier maps is not given them | `a_node_asks_for_the_hashes_that_did_not_come_with_its_map` |  |  |
| map-fork-invited | an invitation comes without the hashes of earlier maps | `a_fork_is_found_by_a_node_that_has_only_just_joined` |  |  |
| map-fork-unread | a whole map is taken from a letter that is not read, and its hashes are not | `a_fork_is_found_by_a_node_that_has_leapt_by_a_letter_which_it_did_not_read` |  |  |
| map-fork-dead-end | a node goes on serving under a forged map that has the hash of a true one | `a_node_whose_forged_map_has_the_hash_of_a_true_one_stops_when_it_hears_from_a_member` |  |  |
| map-fork-told | a node that is behind is not told that its map has forked | `a_node_that_is_behind_on_another_branch_is_told_of_the_fork` |  |  |
| orphan-forgotten | an attempt waits in silence for a range that has forgotten it | `attempts_that_a_resumed_range_has_forgotten_are_ended_in_their_other_ranges` |  |  |
| orphan-retired | an attempt waits in silence for a generation that is retired | `attempts_whose_generation_a_resumed_range_has_retired_are_ended_in_their_other_ranges` |  |  |
| orphan-late | an operator's word ends an attempt that is only late | `an_attempt_that_is_only_late_is_not_ended` |  |  |
| R14-body-whole | a disk that is whole waits for a body that only a dead voter has | `a_replica_that_was_only_killed_goes_on_without_the_only_voter_of_a_large_write` |  |  |
| R14-body-doubted | a disk that may be old goes on without a body that only a dead voter has | `a_replica_that_has_rebooted_names_the_only_voter_of_a_large_write_and_goes_on_at_a_word` |  |  |
| R14-body-untold | a replica that waits for such a body does not say that its disk is a copy | `a_copy_that_waits_for_the_only_voter_of_a_large_write_says_that_it_is_suspect` |  |  |
| R14-halt | a rollback that is found late halts nothing | `a_rollback_that_is_found_at_a_later_start_halts_what_it_touched` and 1 more |  |  |
| R14-halt-told | an old disk is set aside before another replica knows of the halt | `a_rollback_that_is_found_late_halts_what_it_touched` |  |  |
| R11-lost-rows | a replica whose store has lost rows goes on executing | `lost_rows_cost_neither_votes_nor_other_ranges_and_are_copied_again` |  |  |
| R11-lost-elsewhere | lost rows of one range cost all the node's replicas theirs | `lost_rows_cost_neither_votes_nor_other_ranges_and_are_copied_again` |  |  |
| bug-growth | a coordinator takes no notice of a voter's full disk | `two_low_disks_stop_growth_and_nothing_else_until_one_has_room` |  |  |
| room-veto | one voter that is short of room stops its range's growth | `one_short_disk_has_no_veto` |  |  |
| room-split | a voter without room refuses aloud, although the others are a quorum | `one_short_disk_does_not_split_the_vote` |  |  |
| room-vote | a voter without room votes for growth if the others have none either | `two_tight_disks_refuse_growth_themselves` |  |  |
| room-bodies | a replica without room fetches the writes that it gave no vote | `a_tight_disk_takes_on_no_growth_and_gives_no_stale_answer` |  |  |
| room-computed | a replica without room writes the large values that small appends have made | `a_tight_disk_computes_no_large_values_and_gives_no_stale_answer` |  |  |
| room-needed | a replica without room fetches nothing, although its range needs it | `a_tight_disk_fetches_what_the_range_cannot_forget_without_it` |  |  |
| room-blocks | a replica replays a backlog until its disk is full | `a_replica_replays_no_backlog_into_a_tight_disk` |  |  |
| room-copy | a replica waits for ever for room to replay a backlog | `a_replica_that_stays_without_room_for_the_backlog_turns_to_a_copy` |  |  |
| room-stranded | coordinators count on a replica that has no room to catch up | `no_attempt_counts_on_a_replica_that_has_no_room_to_catch_up` |  |  |
| bug-endless-copy | a copy goes on however long its tail is | `a_move_over_a_link_that_is_slower_than_the_writers_is_turned_back_and_refuses_nothing` and 1 more |  |  |
| bug-restarting-newcomer | a broken connection counts as endless silence | `a_newcomers_restart_does_not_end_its_move` |  |  |
| bug-slow-source | a slow source is never left | `a_copy_comes_from_the_leaver_and_leaves_one_that_is_slow` |  |  |
| bug-same-newcomer | a range does not remember who was turned back | `a_drain_tries_each_newcomer_and_then_says_that_it_is_stranded` |  |  |
| bug-unvouched-successor | a replica that a split makes ignores the requests of that turn | `a_split_or_a_merge_delays_no_write` |  |  |
| bug-silent-source | a replica that waits for a witness ignores requests for blocks and copies | `a_backlog_is_not_awaited_from_a_replica_that_waits_for_a_witness` and 1 more |  |  |
| bug-silent-straggler | a replica whose copy is outrun does not say that it is too slow | `a_straggler_that_cannot_keep_up_is_replaced_by_the_autopilot` and 1 more |  |  |
| bug-restless-straggler | a replica whose copy is outrun begins the next at once | `a_straggler_that_cannot_keep_up_says_so_and_refuses_nothing` |  |  |
| R14-halt-needless | a replica that goes on without an absent holder halts, though its disk is sound | `an_acknowledged_write_survives_a_power_cut_of_every_node` and 87 more |  |  |
| R19-stand-in | a system range of three passes between two folders of one node, though another node could take it | `a_system_range_of_three_among_four_nodes_outlasts_a_dead_disk_at_each_step_of_a_refill` |  |  |
| R19-back | a joint step that is turned back still needs the new set | `a_range_that_is_between_two_folders_of_one_node_outlasts_a_dead_disk`, `a_joint_step_is_turned_back_under_the_folder_that_the_system_range_needs` |  |  |
| R19-overtaken | a joint step goes on to the heir although the first folder is back | `a_joint_step_does_not_go_on_to_the_heir_once_the_first_folder_is_back` |  |  |
| R19-wrong-set | a joint step that is turned back does without the old set | `a_move_that_is_turned_back_still_needs_its_old_set` |  |  |
| R19-forward | the last step between two folders still needs the old set | `a_range_that_is_between_two_folders_of_one_node_outlasts_a_dead_disk` |  |  |
| R19-vouch | a holder does not tell its fellows that an attempt is finished | `a_write_to_ranges_that_need_different_folders_is_finished_in_turns` |  |  |
| R19-applied | a restart undoes a quorum that has applied an attempt | `a_write_to_ranges_that_need_different_folders_is_finished_in_turns` |  |  |
| R19-applied-any-node | a quorum that has applied an attempt outlasts the restart of a node that has only one folder | `a_restarted_replica_is_asked_again_although_a_quorum_had_applied` |  |  |
| R19-kept | a restart undoes a quorum that a recovery has had | `a_write_to_ranges_that_need_different_folders_is_finished_in_turns` |  |  |
| R19-rivals | a recovery that waits for another folder is outbid | `a_write_to_ranges_that_need_different_folders_is_finished_in_turns` |  |  |
| R19-ended | an attempt is left to a recovery that is no longer heard from | `a_healthy_range_does_not_wait_for_a_recovery_that_has_ended` |  |  |
| R19-silent | a recovery that waits for another folder does not tell those that have answered | `a_write_to_ranges_that_need_different_folders_is_finished_in_turns` |  |  |
| R19-any-node | a recovery keeps the promise of a restarted node that has only one folder | `a_recovery_discounts_a_restarted_voter_although_it_had_a_quorum` |  |  |
| bug-scan-queue | scans are let in however many wait for the disks | `statements_that_would_wait_for_the_disks_are_refused_unvoted` |  |  |
| bug-scan-burst | a burst of scans takes all of a coordinator's room | `a_burst_of_statements_leaves_room_for_writers` |  |  |
| bug-void-scan | a scan that has lost its snapshot is answered with no rows | `a_scan_whose_rows_are_replaced_under_it_is_run_again` |  |  |
| journal-short | an effect is journaled without its body although its vote precedes the last checkpoint | `an_effect_is_replayed_though_its_vote_was_trimmed` |  |  |
| archive-ring | the journal's ring is dropped while archived records refer to it | `lost_rows_cost_neither_votes_nor_other_ranges_and_are_copied_again` |  |  |
| archive-checkpoint | a checkpoint leaves out the archived records | `an_archived_record_outlasts_a_checkpoint` |  |  |
| archive-reopened | a late notice opens an archived attempt again | `a_node_that_keeps_crashing_replays_no_more_each_time` |  |  |
| archive-witnessed | an archived record has witnessed only its own vote | `an_archived_record_has_witnessed_its_commit` |  |  |
| steady-unfollowed | a steady replica heeds a notice from a stream that it does not follow | `a_notice_from_before_a_restart_certifies_nothing` |  |  |
| steady-message | a replica stays steady after any message about its range | `a_notice_from_before_a_restart_certifies_nothing` |  |  |
| steady-halt | a replica stays steady after a halt | `a_replica_applies_nothing_from_the_moment_that_it_halts` |  |  |
| stranded-untold | letters do not say in which ranges their sender is stranded | `a_range_whose_replicas_cannot_hear_each_other_refuses_until_they_can` |  |  |
| stranded-witness | a replica that waits for a witness is not stranded | `a_range_that_waits_for_a_witness_leaves_nothing_in_doubt_in_another` |  |  |
| stranded-cut-off | a replica that hears no quorum is not stranded | `a_range_whose_replicas_cannot_hear_each_other_refuses_until_they_can` |  |  |
| stranded-votes | a stranded replica votes for an attempt over several ranges | `a_range_whose_replicas_cannot_hear_each_other_refuses_until_they_can` |  |  |
| bug-short-partway | a copy that runs short of room partway is tried for ever | `a_copy_that_runs_short_twice_at_the_same_point_is_turned_back` |  |  |
| bug-short-anywhere | any two shortages turn a copy back | `a_copy_outlasts_two_passing_shortages` |  |  |
| bug-overwrites | a copy is given up once the tail is twice its rows | `a_copy_ends_beside_overwrites_that_are_five_times_as_fast` |  |  |
| bug-underestimate | a source forgets how large an earlier pass found the range | `a_drain_from_slow_disks_ends_beside_overwrites_although_the_size_of_its_range_is_underestimated` |  |  |
| copy-retry-limited | a copy keeps to the rate limit although the last one was outrun | `a_drain_ends_although_its_range_grows_five_times_as_fast_as_the_rate_limit` |  |  |
| copy-slowly-outrun | a copy goes on for ever if its range grows less than twice as fast as it is read | `a_drain_ends_although_its_range_grows_a_little_faster_than_the_rate_limit` |  |  |
| copy-unverified | a replay installs whatever copy is staged under the id that the journal names | `a_belated_vote_is_above_what_the_replica_has_forgotten` and 9 more | one_move |  |
| copy-outrun-by-one | one transaction that waits for the window is taken for a tail that piles up | `a_long_copy_ends_beside_rare_writes_that_are_each_larger_than_a_tail` |  |  |
| copy-small-rows | a write is taken to add no more to a copy's rows than to its tail | `a_drain_ends_although_batches_of_small_rows_outgrow_the_rate_limit` |  |  |
| copy-long-homes | the zeros of an outcome's home are taken to count only once in a copy's rows | `a_drain_ends_although_outcomes_with_long_homes_outgrow_the_rate_limit` |  |  |
| bug-source-hangs | a source whose rows have stopped is never left | `a_source_whose_reads_hang_is_left_although_its_writes_still_come` |  |  |
| bug-source-hangs-again | such a source is left only once | `a_source_that_hangs_a_second_time_is_left_again` |  |  |
| bug-source-patience | the wait for such a source does not grow | `a_copy_ends_although_every_source_takes_longer_to_read_than_it_is_first_given` |  |  |
| bug-lone-complaint | any one replica turns a move back | `a_drain_ends_although_the_first_planner_cannot_reach_the_only_taker` and 1 more |  |  |
| bug-unheard-complaint | replicas do not hear that the newcomer is silent to others | `a_dead_newcomer_is_turned_back_by_a_bare_majority` |  |  |
| bug-own-pause | a node counts its own pause towards a peer's absence | `replicas_do_not_hold_their_own_pause_against_the_newcomer` |  |  |
| bug-one-planner | only the first planner plans | `a_drain_ends_although_the_first_planner_cannot_reach_the_only_taker` |  |  |
| bug-stranded-planner | a planner that cannot write keeps its place | `a_planner_that_cannot_write_leaves_even_the_optional_work_to_the_next` |  |  |
| bug-two-sizes | the first planner shrinks the system range while a later one grows it | `planners_that_hear_different_nodes_do_not_resize_the_system_range_back_and_forth` |  |  |
| bug-system-range-stays-small | only the first planner grows the system range | `the_system_range_grows_although_its_first_replica_hears_too_few_nodes` |  |  |
| bug-system-range-stays-even | a system range of four waits for ever for a dead fifth node | `a_system_range_that_loses_its_fifth_node_while_it_grows_goes_back_to_three` |  |  |
| bug-regrowth-outages | every outage lengthens the pause before the system range grows again | `the_system_range_grows_back_promptly_after_each_of_many_outages` |  |  |
| bug-regrowth | the system range grows again as soon as its growth was undone | `a_fifth_node_that_cannot_take_the_system_range_has_it_resized_ever_more_rarely` |  |  |
| bug-paused-watch | silent neighbours are not reported while the autopilot is paused | `the_system_range_misses_dead_nodes_while_the_autopilot_is_paused` |  |  |
| bug-old-guess | a node never asks again whether the system range is back | `other_nodes_miss_the_system_range` |  |  |
| bug-sized-too-soon | a comparison looks in the store before a copy has replaced its lost rows | `a_comparison_reads_no_lost_rows_while_their_copy_is_on_its_way_to_the_store` |  |  |
| bug-never-carried | the vote of a replica that hears no quorum never counts | `the_map_changes_although_a_bare_majority_has_a_broken_link` and 1 more |  |  |
| bug-carried-forgets-nothing | a replica that hears no quorum does not forget on its carrier's word | `the_system_range_moves_although_its_bare_majority_has_a_broken_link` and 1 more |  |  |
| bug-hopeless-scan | a scan gets a vote behind a writer that has long been in doubt | `a_scan_is_refused_behind_a_writer_that_has_long_been_in_doubt` |  |  |
| bug-abandoned-scan | a scan stays in line after its call has ended | `a_scan_that_has_outlived_its_call_holds_up_no_writer` and 1 more |  |  |
| R6-scan-unconfirmed | a replica confirms a scan that it has fenced | `results_that_a_writer_has_passed_are_not_confirmed` |  |  |
| R6-scan-minority | a replica lets writers pass a scan on its own fence | `a_fence_that_only_a_minority_has_lets_no_writer_pass` |  |  |
| R14-scan-fence-lost | a fence on scans is not recollected | `a_fence_on_scans_is_recollected` |  |  |
| bug-paused-judge | a replica counts its own pause towards the time for which the newcomer was stranded | `an_outage_of_the_range_is_not_held_against_the_newcomer` |  |  |
| bug-stranded-judge | a replica that is stranded itself holds that time against the newcomer | `an_outage_of_the_range_is_not_held_against_the_newcomer` |  |  |
| bug-full-draw | a node whose records are full has no place for the winner of a draw | `a_node_whose_records_are_full_still_answers_some_reads_of_several_ranges` |  |  |
| bug-winners-places | the winners of a full node's draws take the places of all other attempts | `the_winners_of_draws_leave_room_for_writers_of_one_range` |  |  |
| bug-one-slow-echo | one slow echo makes a coordinator count as late | `a_replica_that_was_paused_does_not_take_its_coordinator_for_late` |  |  |
| bug-one-waiter | an attempt is taken from a very slow proposer only if its queue is long | `one_waiter_is_enough_to_take_an_attempt_from_a_coordinator_that_hears_late` |  |  |
| bug-late-coordinator | a coordinator that hears far too late gets every vote | `a_coordinator_that_hears_far_too_late_holds_one_key_at_a_time` |  |  |
| bug-late-coordinator-starved | it gets none | `a_node_that_hears_late_still_commits_one_request_at_a_time` |  |  |
| stranded-admitted | a coordinator begins attempts that need a stranded replica | `a_range_whose_replicas_cannot_hear_each_other_refuses_until_they_can` |  |  |
| bug-stranded-newcomer | a newcomer that one replica hears is waited for, though it hears no majority | `a_newcomer_that_hears_no_majority_is_turned_back` |  |  |
| steady-gap | a replica stays steady after a gap in a stream | `a_notice_that_follows_a_gap_certifies_nothing` |  |  |
| slots-unstored | a slot is released before the store has its write | `a_notice_from_before_a_restart_certifies_nothing` |  |  |
| slots-void | slots keep their rows when a copy is installed | `a_copy_voids_the_rows_that_were_loaded_before_it` |  |  |
| slots-released | what was witnessed for a slot goes with it | `h3_a_floor_speaks_for_one_generation` |  |  |
| R14-unsubscribed | a replica that is no longer vouched for does not end its streams | `the_echo_of_a_replica_that_is_no_longer_vouched_for_serves_no_read` |  |  |
| weight-compute | heavy attempts compute writes however many wait for the store | `small_appends_to_a_large_value_wait_for_the_store_and_nothing_else_does` |  |  |
| weight-records | heavy attempts go at full speed however much memory the records take | `small_appends_to_a_large_value_slow_down_while_the_records_take_much_memory` |  |  |
| bulk-votes | a large share gets a vote whatever the node holds in all | `large_shares_go_by_the_sum_of_what_a_node_holds_and_small_ones_do_not` |  |  |
| bulk-reserve | what other ranges remember keeps every large share out | `a_range_without_a_majority_keeps_no_large_share_out_of_another_for_good` |  |  |
| bulk-period | a large share keeps its replica's room until it is forgotten | `a_large_attempt_in_doubt_keeps_no_other_out_of_its_range` |  |  |
| bulk-draw | only the first large share of a period gets room, however wide the others are | `a_wide_large_request_is_not_kept_out_by_streams_of_others` |  |  |
| bulk-medium | a share of up to 4 KiB gets a vote whatever the node holds in all | `a_flood_of_medium_shares_goes_by_the_account_and_keeps_nobody_else_out` |  |  |
| bulk-allowance | a replica's allowance for medium shares is never renewed | `a_full_node_takes_medium_shares_again_in_each_period` |  |  |
| bulk-requests | large requests have as much room at their coordinator as small ones | `large_requests_have_a_smaller_room_at_their_coordinator_than_small_ones` |  |  |
| weight-surcharge | computed writes slow heavy attempts down no sooner than other records do | `computed_writes_slow_down_sooner_than_other_records` |  |  |
| weight-written | a written row is kept for as long as any attempt waits for its cell | `values_that_were_written_for_attempts_that_must_wait_are_dropped_too` |  |  |
| weight-overwritten | a written row is dropped as soon as the store has any earlier write of its cell | `a_written_value_is_not_dropped_when_the_store_has_only_the_one_before` |  |  |
| weight-turns | the range that works first has all the room for heavy writes | `a_queue_of_heavy_attempts_does_not_starve_those_of_another_range` |  |  |
| weight-follow | a replica whose records take much memory is slow even in what its peers have applied | `a_replica_is_not_slowed_down_in_what_its_peers_have_applied` |  |  |
| weight-window | large results and bodies leave however much the peer has yet to read | `bodies_that_a_restarted_replica_asks_for_leave_no_faster_than_it_reads` and 1 more |  |  |
| weight-forsaken | heavy reads hold up their keys for a coordinator that is down | `large_reads_whose_coordinator_has_died_hold_up_no_writer_for_long` |  |  |
| weight-loads | every row that is loaded is kept | `values_that_are_loaded_beyond_the_bound_are_dropped_and_loaded_again` |  |  |
| weight-waiting | a heavy attempt keeps its writes while it waits for its other ranges | `heavy_attempts_keep_nothing_large_while_they_wait_for_another_range` |  |  |
| wide-limits | an attempt may reach any number of ranges, with any number of scans | `a_read_whose_scans_can_be_no_wider_gives_a_short_page_or_fails` and 2 more |  |  |
| wide-room | wide attempts are admitted by the bytes of their requests alone | `wide_attempts_are_admitted_by_their_shares_and_keep_no_others_out` |  |  |
| wide-rest | a wide attempt gives up its room as soon as it is answered | `a_wide_attempt_keeps_its_room_for_longer_than_it_took` |  |  |
| wide-recovery | each replica of a wide attempt has its recovery repeated to all the others | `recovering_a_wide_attempt_takes_messages_in_proportion_to_its_ranges` |  |  |
| start-one-batch | a start writes all records again in its first batch | `a_start_with_many_records_takes_no_more_memory_than_the_life_before` |  |  |
| start-afresh | each start begins anew to write many records again | `lives_that_are_too_short_to_write_many_records_again_do_it_between_them` |  |  |
| bug-ready-behind | a node does not say that it has yet to catch up | `a_node_that_has_missed_writes_is_behind_from_its_start_until_it_has_them` |  |  |
| bug-ready-stalled | a node does not say that its disk has stalled | `a_node_says_that_its_disk_has_stalled_for_as_long_as_it_has` |  |  |
| start-early-trim | a start trims to an earlier checkpoint before the last records that it wrote again are synced | `a_crash_before_the_last_records_are_written_again_loses_none` |  |  |
| bug-highest-node | listing what a node holds takes the number after its own | `condemning_the_highest_node_number_changes_nothing` |  |  |
| R11-no-patch | a replica that has lost some rows gives none of its others | `replicas_that_have_each_lost_two_thirds_of_a_range_patch_each_other` |  |  |
| R11-old-patch | a hole is patched from a replica that lacks what the taker has forgotten | `a_hole_is_not_patched_with_older_rows_and_meanwhile_no_payer_is_held_up` |  |  |
| R11-patch-in-merge | a hole is patched only from a replica that is behind in neither half of a merge | `holes_are_patched_by_replicas_that_are_each_behind_in_one_half` |  |  |
| R11-straggler-gives-nothing | a replica that is behind patches no hole, though it has missed no write there | `a_straggler_patches_the_holes_in_which_it_has_missed_no_write` |  |  |
| R11-reprieve-misses-nothing | nothing is kept or noted for a lost member that may come back | `the_right_folder_patches_a_hole_in_the_only_replica_that_is_up_to_date` |  |  |
| R11-missed-write | a replica that is behind patches a hole in which it has missed a write | `a_hole_is_not_patched_with_older_rows_and_meanwhile_no_payer_is_held_up` |  |  |
| R11-backlog-unread | a node that has lost rows does not read the backlog of its earlier lives | `a_replica_that_has_lost_rows_brings_a_straggler_up_to_date_from_the_backlog_of_an_earlier_life` |  |  |
| R11-patch-ends-backlog | a patch empties the backlog of a replica that still has holes | `a_replica_that_has_lost_rows_brings_a_straggler_up_to_date_from_the_backlog_of_an_earlier_life` |  |  |
| R11-holes-replay-nothing | a straggler that has holes replays no block, though nobody can patch it until it has | `a_straggler_that_has_holes_too_replays_the_backlog` |  |  |
| R11-half-gives-no-patch | a replica that is unfilled in one half of a merge, and has a hole in the other, gives nothing | `a_replica_that_is_unfilled_in_one_half_and_has_a_hole_in_the_other_gives_the_rest` |  |  |
| R11-copy-notes-nothing | a whole copy makes its taker forget writes without a note of where they lie | `a_straggler_patches_a_hole_in_a_replica_that_has_taken_a_copy_since` |  |  |
| R11-copy-notes-no-key | a copy's note covers the floors that it makes its taker forget, and names none of their keys | `a_straggler_does_not_patch_a_row_whose_write_a_copy_has_made_the_taker_forget` |  |  |
| R11-copy-notes-unseen | a taker that is behind claims to know where the writes lie that it never had | `a_taker_that_was_behind_takes_no_patch_that_lacks_a_write_of_its_copy` |  |  |
| R11-refused-once | a damaged replica stops voting because of one refusal long ago | `a_replica_that_was_refused_once_goes_on_voting_while_it_waits_for_its_copy` |  |  |
| R11-copy-brings-no-note | a copy does not bring its source's note of missed writes | `a_straggler_patches_a_hole_in_replicas_that_were_behind_when_they_took_a_copy` |  |  |
| R11-joined-note-has-no-key | a note that is taken over names none of its keys | `a_taker_that_was_behind_takes_no_patch_that_lacks_a_write_of_its_copy` |  |  |
| R11-stale-gives-nothing | a replica that has missed a generation gives no rows | `a_straggler_that_has_missed_a_split_patches_a_hole` |  |  |
| R11-stale-passes-for-new | rows of an earlier generation count as rows of a later one | `a_straggler_that_has_missed_a_merge_gives_only_the_rows_that_are_unchanged` |  |  |
| R11-stale-ends-a-copy | a source that misses a generation goes on with its copy of the whole range | `a_source_that_misses_a_generation_ends_no_copy_of_the_whole_range` |  |  |
| R11-stale-unsaved | a restart forgets what stale rows amount to | `stale_rows_outlast_restarts` |  |  |
| R11-retired-unnoted | writes that are retired before they are forgotten are in no note | `a_write_that_is_retired_before_it_is_forgotten_is_not_patched_away` |  |  |
| R11-note-ends-with-its-generation | a note of missed writes is dropped as soon as a new generation forgets anything | `a_straggler_that_has_missed_a_merge_gives_only_the_rows_that_are_unchanged` |  |  |
| R11-bookmark-none | every copy begins anew, however often its source has restarted | `a_copy_ends_though_its_only_source_keeps_restarting` |  |  |
| R11-bookmark-no-tail | a copy goes on from a bookmark without the writes since | `a_copy_that_goes_on_has_what_was_written_behind_its_bookmark` |  |  |
| R11-bookmark-outdated | a copy goes on from a bookmark though its source has forgotten a write since | `a_copy_begins_anew_if_a_write_behind_its_bookmark_is_forgotten` |  |  |
| R11-bookmark-ahead | a copy goes on from a bookmark that has a write which its source has lost | `a_copy_does_not_go_on_from_a_source_that_has_less_than_its_bookmark` |  |  |
| R11-bookmark-retired | a copy goes on from a bookmark though a write since has ended with its generation | `a_copy_begins_anew_if_a_write_behind_its_bookmark_is_retired` |  |  |
| R11-bookmark-no-patch | a patch begins anew, however often its source has restarted | `a_patch_ends_though_its_only_source_keeps_restarting` |  |  |
| R11-bookmark-patch-unchecked | a patch goes on from a bookmark that its source cannot go on from | `a_patch_begins_anew_if_a_copy_has_brought_its_source_a_write_that_is_forgotten` |  |  |
| R11-bookmark-stale-rows | a patch goes on from stale rows that a copy has since replaced | `a_patch_begins_anew_if_a_copy_has_replaced_the_stale_rows_of_its_source` |  |  |
| R11-bookmark-half-unchecked | a half goes on from a bookmark that its source cannot go on from | `a_half_begins_anew_if_its_source_has_taken_the_other_half` |  |  |
| R11-shortcut-unchecked | a patch that was asked for on a guess is installed, however old its rows are | `a_patch_that_was_asked_for_on_a_guess_is_not_installed_if_a_row_is_stale` |  |  |
| R11-no-shortcut | a replica with a small hole copies its whole range, though another holder is silent | `a_small_hole_is_mended_though_its_replica_keeps_restarting` |  |  |
| R11-repair-unsynced | a repair is reported while a kill can still undo it | `a_repair_is_reported_only_when_no_kill_can_undo_it` |  |  |
| R11-repair-ready | a node is ready while a kill can still undo its repair | `a_node_is_ready_only_when_no_kill_can_undo_its_repair` |  |  |
| R11-repair-split | a split reports a repair that a kill can still undo | `a_split_does_not_report_a_repair_that_a_kill_can_undo` |  |  |
| R16-word-unsynced | a replica says that it holds its rows before their copy is synced | `no_disk_is_given_up_on_the_word_of_a_repair_that_is_not_synced` |  |  |
| R11-patch-fills-all | one patch makes a replica forget all its holes | `replicas_that_have_each_lost_two_thirds_of_a_range_patch_each_other` |  |  |
| R11-beyond-help | a range in which no replica can execute goes on voting for new attempts | `a_hole_is_not_patched_with_older_rows_and_meanwhile_no_payer_is_held_up` |  |  |
| copy-leaver | a newcomer copies a replica that stays, so a wrong row gains a vote | `a_move_does_not_drop_the_last_right_row` and 2 more |  |  |
| copy-leaver-for-ever | a newcomer waits for ever for a leaver that is dead or refuses | `a_move_ends_although_its_leaver_is_dead_or_refuses_for_ever` |  |  |
| copy-leaver-crashes | a newcomer insists on a leaver that crashes during every copy | `a_move_ends_although_its_leaver_crashes_during_every_copy` |  |  |
| copy-sequel | the taker of a copy depends on a backlog for what was forgotten before it installed that | `a_drain_ends_although_its_copy_is_behind_when_it_is_installed` and 1 more |  |  |
| copy-sequel-index | blocks that are kept for a taker cannot be found once the backlog's budget is used up | `a_voter_catches_up_although_its_copy_is_behind_when_it_is_installed` |  |  |
| copy-sequel-bound | a source keeps any number of blocks in memory for a taker | `a_source_keeps_no_more_for_a_taker_than_a_tail_may_hold` |  |  |
| system-quiet | the system range is fenced as seldom as any quiet range | `the_system_range_comes_to_rest_after_each_step_of_the_horizon` |  |  |
| impossible-read | a message that no sound node writes is read like any other | `a_share_from_the_end_of_time_does_not_end_the_node` |  |  |
| impossible-delta | a delta that does not decode ends the replicas of the system range | `a_delta_that_does_not_decode_ends_no_node` |  |  |
| impossible-rows | a copy goes on without a chunk that was refused | `a_copy_with_an_outcome_row_that_does_not_decode_ends_no_node` |  |  |
| quarantine-none | what a removed node told a member that was out of touch is passed on | `a_node_that_was_away_passes_on_no_row_that_a_removed_node_gave_it` |  |  |
| quarantine-early | a replica in quarantine takes its copy before the others have forgotten what it was told | `a_node_that_was_away_passes_on_no_votes_that_a_removed_node_made_up` |  |  |
| quarantine-needed | a replica stays in quarantine though its range needs it | `a_replica_leaves_its_quarantine_when_its_range_needs_it` |  |  |
| quarantine-called | a coordinator that lacks a quorum does not call for a replica in quarantine | `a_quarantine_ends_for_a_coordinator_that_misses_another_replica` |  |  |
| quarantine-whole | a replica with a whole disk waits for one in quarantine, and so ends that | `made_up_votes_are_dropped_though_another_replica_is_killed_and_started` |  |  |
| quarantine-starts | two starts of other replicas are taken for a lasting need of one in quarantine | `a_quarantine_outlasts_a_restart_of_the_other_replicas_in_turn` |  |  |
| quarantine-paused | a pause of its node ends a quarantine | `a_quarantine_outlasts_a_pause_of_its_node` |  |  |
| quarantine-cut-off | a quarantine ends while its node hears nobody | `a_quarantine_outlasts_another_absence_of_its_node` |  |  |
| quarantine-trial | a replica is replaced because the copy that its quarantine sought did not fit | `a_replica_is_not_replaced_for_lack_of_room_for_a_copy_that_it_did_not_need` |  |  |
| quarantine-restart | a start ends a quarantine | `made_up_votes_are_dropped_whenever_the_node_restarts` |  |  |
| quarantine-informants | a start forgets whom the node has heard while out of touch | `made_up_votes_are_dropped_whenever_the_node_restarts` |  |  |
| quarantine-checkpoint | a checkpoint drops whom the node has heard while out of touch | `made_up_votes_are_dropped_whenever_the_node_restarts` |  |  |
| quarantine-rumour | a restart that only a removed node told of is passed on, though the earlier life still runs | `a_made_up_restart_is_dropped_whenever_the_node_restarts` |  |  |
| quarantine-always | a removal costs a copy though the node was in touch | `a_removal_costs_no_copy_if_nobody_hears_the_node_while_out_of_touch` |  |  |
| seal-unshown | a letter is read, and can stop its reader, though it does not show the reader's seals | `a_map_that_lacks_a_seal_stops_only_the_node_that_has_it` |  |  |
| seal-missed | a node does not notice that an earlier map than its own has a seal that it lacks | `a_map_that_lacks_a_seal_stops_its_node_though_it_has_leapt_without_the_hashes` |  |  |
| seal-unheard | a node that has missed a removal holds the letters of peers that have restarted for ever | `a_node_that_has_missed_a_removal_catches_up` |  |  |
| seal-wishes | what a removed node asked for is done once its removal is known | `what_a_removed_node_asks_of_one_that_was_away_is_not_done` |  |  |
| copy-leaver-outrun | a move is turned back, and its newcomer blamed, because its leaver is slower than the writers | `a_move_ends_although_its_leavers_link_is_slower_than_the_writers` |  |  |
| seal-unmet | an old disk that lacks a seal is still taken to have the boots that it has lost | `an_old_disk_that_lacks_a_seal_no_longer_vouches_for_a_boot` |  |  |
