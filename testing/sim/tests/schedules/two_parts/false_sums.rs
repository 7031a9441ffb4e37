//! A replica ships no sums that it has worked out from a wrong row, once anybody has seen a sign of that.

use std::iter;

use super::seals::{WITH_SEALS, archived, assert_the_archive_goes_on, credit, pass_a_debit};
use super::*;

/// It then ships all that it has.
fn keep_news_of_shipments_from_1(cluster: &mut Script) {
    cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && matches!(message, Message::Archived(..)));
}

/// The sums of its forged row add up, so 1 has marked them.
fn with_false_sums_in_its_log(versions: Versions) -> Script {
    let mut cluster = archived(versions);
    // No log is read while an upload lasts.
    cluster.slow_archive_by(FORGETTING * 8);
    cluster.run_for(FORGETTING);
    cluster.slow_archive_by(Duration::ZERO);
    cluster.plant(1, PAYER, Some("90"));
    pass_a_debit(&mut cluster, iter::empty());
    cluster.run_for(FORGETTING * 2);
    keep_news_of_shipments_from_1(&mut cluster);
    cluster
}

fn outvote_1(cluster: &mut Script) {
    assert_eq!(cluster.read(1, PAYER), "10");
    cluster.run_until(|cluster| cluster.count(Event::Outvoted) > 0);
}

/// `C5-outvoted-log-kept`.
#[test]
fn an_outvoted_replica_ships_nothing_of_its_old_log() {
    for versions in WITH_SEALS {
        for (is_repaired, restarts) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
            let mut cluster = with_false_sums_in_its_log(versions);
            if !is_repaired {
                cluster.stall_bulk(1, FORGETTING * 20);
            }
            outvote_1(&mut cluster);
            cluster.run_until(|cluster| !is_repaired || cluster.count(Event::CopyInstalled) > 0);
            for _ in 0..restarts {
                cluster.run_for(ms(20));
                restart(&mut cluster, &[1]);
            }
            cluster.run_for(FORGETTING * 20);
            assert_the_archive_goes_on(&mut cluster);
        }
    }
}

#[test]
fn an_outvoted_replica_that_leaves_ships_nothing_of_its_old_log() {
    for versions in WITH_SEALS {
        let mut cluster = with_false_sums_in_its_log(versions);
        cluster.stall_bulk(1, ms(600_000));
        outvote_1(&mut cluster);
        move_range(&mut cluster, 1, 1, 7);
        cluster.run_for(FORGETTING * 20);
        assert_the_archive_goes_on(&mut cluster);
    }
}

/// `C1-marks-in-doubt`. 3 returns with no hash of the sum, so the dispute ends without a winner. The pages that show one are slow.
#[test]
fn the_parties_of_a_dispute_that_nobody_has_won_mark_nothing_until_they_have_compared_its_keys() {
    for versions in WITH_SEALS {
        let mut cluster = archived(versions);
        cluster.kill(3);
        cluster.plant(1, PAYER, Some("90"));
        cluster.run_for(ms(1000));
        credit(&mut cluster, [PAYER.into()]);
        await_halt(&mut cluster, 1);
        keep_news_of_shipments_from_1(&mut cluster);
        (1..=3).for_each(|machine| cluster.slow_scans(machine, ms(1000)));
        cluster.start(3);
        cluster.run_for(FORGETTING * 10);
        assert_balance(&cluster, RANGES[0], PAYER, "11");
        assert_the_archive_goes_on(&mut cluster);
    }
}

/// `W12-void-not-replayed`. A put has hidden the wrong row, so 1 seals it anew. The power cut may spare that, and not the log's note.
#[test]
fn a_power_cut_brings_back_no_log_that_had_hidden_sums() {
    for versions in WITH_SEALS {
        Script::with_and_without_early_parts(|| {
            for delay in 0..8 {
                let mut cluster = archived(versions);
                cluster.corrupt(1, PAYER, Some("90"));
                cluster.slow_proofs(ms(1500));
                pass_a_debit(&mut cluster, iter::empty());
                let put = cluster.write(11, vec![], vec![Operation::Put(Key::new(PAYER), Value::new("5"))]);
                assert_eq!(verdict(&mut cluster, put), COMMITTED);
                keep_news_of_shipments_from_1(&mut cluster);
                cluster.run_until(|cluster| cluster.count(Event::SealedAnew) > 0);
                cluster.run_for(ms(30 + 10 * delay));
                restart(&mut cluster, &[1]);
                cluster.run_for(FORGETTING * 5);
                assert_the_archive_goes_on(&mut cluster);
            }
        });
    }
}
