//! Ticks while timestamps are ahead of the clocks.

use tessera_model::Timestamp;

use super::*;

const TWO_DAYS_MS: i64 = 48 * 3_600_000;
const APART: &[&[u32]] = &[&[1, 2, 3], &[4, 5, 6]];

/// All clocks are ahead for a while, and are set right. Only the first range is written.
fn jump_and_return(cluster: &mut Script, ahead_ms: i64) {
    for ahead in [ahead_ms, 0] {
        (1..=OPERATOR).for_each(|machine| cluster.set_clock(machine, ahead));
        cluster.run_for(TICK * 45);
        cluster.commit(7, &["k0"]);
    }
}

/// The same with a small jump, of which timestamps are still two seconds ahead. They give back an eighth of the time that passes.
fn lead_by_two_seconds(cluster: &mut Script) {
    for (ahead, length) in [(2500, TICK * 45), (0, ms(4000))] {
        (1..=OPERATOR).for_each(|machine| cluster.set_clock(machine, ahead));
        cluster.run_for(length);
        cluster.commit(7, &["k0"]);
    }
    assert!(
        (cluster.true_time() + ms(1900)..cluster.true_time() + ms(2100)).contains(&cluster.latest_answered())
    );
}

/// Returns the timestamp of a new write. It asks for no cut, since that would fence the idle range.
fn write(cluster: &mut Script) -> Timestamp {
    cluster.commit(7, &["k0"]);
    cluster.latest_answered()
}

#[track_caller]
fn writes_reach_the_archive(mut cluster: Script) {
    for _ in 0..5 {
        let written = write(&mut cluster);
        assert!(written > cluster.true_time() + TICK * 3600);
        cluster.run_for(TICK * 3);
        assert!(cluster.archived_until() > Some(written));
    }
    cluster.finish();
}

/// `C2-by-the-clocks`.
#[test]
fn the_archive_goes_on_after_all_clocks_were_ahead() {
    let mut cluster = backed_up(plan(APART));
    jump_and_return(&mut cluster, TWO_DAYS_MS);
    writes_reach_the_archive(cluster);
}

#[test]
fn the_archive_goes_on_after_a_zone_that_serves_alone_has_stood_still() {
    let mut cluster = backed_up(Plan { zones: 3, ..plan(&[&[1, 2, 4], &[1, 3, 7]]) });
    (1..=12).filter(|machine| machine % 3 != 1).for_each(|machine| cluster.kill(machine));
    for machine in [1, 4, 7, 10] {
        cluster.suspend(machine, ms(2000), false);
        cluster.run_for(ms(4000));
    }
    let written = write(&mut cluster);
    cluster.run_for(TICK * 20);
    assert!(cluster.archived_until() > Some(written));
}

/// `C2-lead-untold`.
#[test]
fn holders_that_have_seen_no_leading_timestamp_are_told_of_them() {
    let mut cluster = cluster(APART);
    jump_and_return(&mut cluster, TWO_DAYS_MS);
    cluster.start_backup(OPERATOR, TICK);
    writes_reach_the_archive(cluster);
}

/// `C2-lead-forgotten`, `C2-lead-feeds-itself`.
#[test]
fn leading_ticks_outlast_a_restart_of_all_and_let_the_clocks_catch_up() {
    let mut cluster = backed_up(plan(APART));
    jump_and_return(&mut cluster, TWO_DAYS_MS);
    restart(&mut cluster, &Vec::from_iter(1..=OPERATOR));
    cluster.run_for(TICK * 10);
    let before = cluster.archived_until().unwrap();
    cluster.run_for(TICK * 80);
    assert!((before + TICK * 68..before + TICK * 72).contains(&cluster.archived_until().unwrap()));
    writes_reach_the_archive(cluster);
}

/// `C2-lag-by-the-clocks`.
#[test]
fn an_archive_that_is_away_is_seen_to_lag_while_timestamps_lead() {
    let mut cluster = backed_up(plan(APART));
    jump_and_return(&mut cluster, TWO_DAYS_MS);
    cluster.set_clock(4, TWO_DAYS_MS * 2);
    cluster.take_archive_away(TICK * 21);
    cluster.run_for(TICK * 20);
    for machine in 1..=6 {
        let duty = cluster.node(machine).duties().remove(0);
        let end = duty.archived.unwrap().end;
        assert!((end + TICK * 17..end + TICK * 21).contains(&duty.now));
    }
    cluster.finish();
}

/// `C2-believed-clock`.
#[test]
fn a_holder_whose_clock_is_a_little_fast_fences_no_time_that_is_yet_to_come() {
    let mut cluster = one_range();
    cluster.set_clock(1, 1900);
    for _ in 0..100 {
        cluster.run_for(ms(100));
        assert!(cluster.node(2).duties()[0].resolved < cluster.true_time());
    }
    finish_without_a_gap(cluster);
}

/// `C3-no-fence`. The lead is too small for ticks to follow it.
#[test]
fn a_cut_that_is_a_little_ahead_of_the_clocks_does_not_wait_for_them() {
    let mut cluster = backed_up(plan(APART));
    lead_by_two_seconds(&mut cluster);
    let question = cluster.ask_now(7);
    let cut = cluster.await_now(question).unwrap();
    cluster.run_until(|cluster| Some(cut) <= cluster.archived_until());
    assert!(cluster.true_time() < cut);
    cluster.finish();
}

/// `C2-tick-for-a-round`.
#[test]
fn ticks_that_are_a_little_behind_an_attempt_do_not_keep_it_from_being_forgotten() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.start_backup(OPERATOR, ms(50));
    lead_by_two_seconds(&mut cluster);
    let written = cluster.latest_answered();
    assert!(cluster.report(1).records > 0);
    cluster.run_until(|cluster| cluster.report(1).records == 0);
    assert!(cluster.true_time() < written);
}

/// `C2-pass-begins-again`.
#[test]
fn ranges_are_archived_though_a_pass_over_them_takes_longer_than_a_tick() {
    let mut cluster = cluster(&[&[1, 2, 3][..]; 10]);
    cluster.start_backup(OPERATOR, ms(1));
    catch_up(&mut cluster);
}
