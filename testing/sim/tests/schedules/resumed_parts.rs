//! A half of a merge, or a patch from stale rows, goes on from its last bookmark. In each story 2 gives, and 3 takes.

use tessera_protocol::message::Offer;
use tessera_protocol::report::{Condition, Event};
use tessera_sim::{Parcel, RuleId};

use super::bookmarks::{LISTS, copied, with_lists_on_disk};
use super::*;

fn is_installed(cluster: &Script) -> bool {
    cluster.count(Event::HalfInstalled) > 0
}

/// Kills 2 when it has given about a tenth of the range in this incarnation.
fn interrupt(cluster: &mut Script) {
    let before = copied(cluster);
    cluster
        .run_until(|cluster| is_installed(cluster) || !(before..=before + 1000).contains(&copied(cluster)));
    let base = if copied(cluster) < before { 0 } else { before };
    cluster.run_until(|cluster| is_installed(cluster) || copied(cluster) > base + 1000);
    cluster.kill(2);
}

fn has_condition(cluster: &Script, machine: u32, condition: Condition) -> bool {
    cluster.report(machine).ranges.iter().any(|range| range.condition == condition)
}

fn interrupt_four_times(cluster: &mut Script) {
    for _ in 0..4 {
        cluster.start(2);
        interrupt(cluster);
    }
    assert!(!is_installed(cluster));
}

fn restart_source_until_installed(cluster: &mut Script) {
    for incarnations in 1.. {
        cluster.start(2);
        interrupt(cluster);
        if is_installed(cluster) {
            return cluster.start(2);
        }
        assert!(incarnations < 30, "no copy ends");
    }
}

/// 1 is dead. 3 lacks a write to the left half, which is long, and 2 one to the right. The rule keeps 2 from asking for help.
fn each_behind_in_one_half() -> (Script, RuleId) {
    let mut plan = plan(&[&[1, 2, 3], &[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.backlog_bytes) = (128, 0);
    let mut cluster = Script::with(plan);
    (0..LISTS).for_each(|number| cluster.commit(1, &[&format!("k0.{number}")]));
    let unserved = [2, 3].map(|machine| {
        cluster.discard_messages(move |parcel, message| parcel.from.0 == machine && asks_for_help(message))
    });
    let gaps = [cluster.withhold(4, &[3], pre_accept), cluster.withhold(5, &[2], pre_accept)];
    cluster.commit(4, &["k0.0"]);
    cluster.commit(5, &["k1"]);
    cluster.run_until(|cluster| [2, 3].iter().all(|&it| has_condition(cluster, it, Condition::Behind)));
    // Each has then forgotten what the other lacks.
    cluster.run_for(ms(50));
    cluster.destroy(1);
    cluster.propose(OPERATOR, cluster.merge_of(1));
    cluster.run_for(ms(1000));
    cluster.kill(2);
    gaps.into_iter().chain([unserved[1]]).for_each(|rule| cluster.lift(rule));
    (cluster, unserved[0])
}

#[test]
fn a_half_ends_though_its_only_source_keeps_restarting() {
    let (mut cluster, unserved) = each_behind_in_one_half();
    restart_source_until_installed(&mut cluster);
    assert_eq!(cluster.count(Event::HalfInstalled), 1);
    cluster.lift(unserved);
    cluster.finish();
}

/// The right half raises what 2 has forgotten, and lets it apply a write to the first chunk of the left.
/// 3 does not hear of that, so only 2 can tell that the bookmark is of no use.
#[test]
fn a_half_begins_anew_if_its_source_has_taken_the_other_half() {
    let (mut cluster, unserved) = each_behind_in_one_half();
    interrupt_four_times(&mut cluster);
    let no_copies = cluster.discard_messages(|parcel, message| parcel.from.0 == 3 && asks_for_help(message));
    cluster.discard_messages(|parcel, message| {
        let has_floors =
            matches!(message, Message::Range(_, ToRange::Progress(_) | ToRange::Subscribed { .. }));
        // The whole envelope is lost, and each piece of a copy in it would cost a resend.
        let is_piece = |other| matches!(other, Message::Range(_, ToRange::Piece { .. }));
        parcel.to.0 == 3 && has_floors && !parcel.envelope.messages().any(is_piece)
    });
    cluster.lift(unserved);
    cluster.start(2);
    cluster.run_until(is_installed);
    cluster.commit(2, &["k0.0"]);
    cluster.lift(no_copies);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) == 2);
    cluster.finish();
}

/// 2 is down while the list is written and the range leaves 1 for 4, so its rows are stale. Then 3 loses rows.
/// The rule keeps those two from all others.
fn with_a_stale_source(list: &str) -> (Script, RuleId) {
    let mut cluster = with_lists_on_disk();
    cluster.crash(2);
    cluster.commit(1, &[list]);
    for _ in 0..20 {
        cluster.commit(1, &["k0.z"]);
        cluster.run_for(ms(500));
    }
    move_range(&mut cluster, 1, 1, 4);
    cluster.run_for(FORGETTING);
    cluster.lose_keys(3, "k0.1", "k0.9");
    let apart = cluster.cut(&[1, 4], &[2, 3]);
    cluster.start(3);
    (cluster, apart)
}

#[test]
fn a_patch_of_stale_rows_ends_though_its_only_source_keeps_restarting() {
    let (mut cluster, apart) = with_a_stale_source("k0.95");
    restart_source_until_installed(&mut cluster);
    assert!(cluster.count(Event::MissedGeneration) > 0);
    cluster.lift(apart);
    cluster.finish();
}

/// The next refusal of a whole copy by the machine, which is not delivered.
fn intercept_offer(cluster: &mut Script, machine: u32) -> Parcel {
    let offers = cluster.hold_messages(move |parcel, message| {
        parcel.from.0 == machine && matches!(message, Message::Range(_, ToRange::Holes(..)))
    });
    cluster.run_until(|cluster| !cluster.held(offers).is_empty());
    let packet = cluster.held(offers)[0].clone();
    let originals = cluster.discard(|_| true);
    [offers, originals].into_iter().for_each(|rule| cluster.lift(rule));
    packet
}

fn edit_offer(packet: &mut Parcel, mut edit: impl FnMut(&mut Offer)) {
    packet.envelope.rewrite(|mut message| {
        if let Message::Range(_, ToRange::Holes(_, offer)) = &mut message {
            edit(offer);
        }
        Some(message)
    });
}

/// 3 has had no refusal, and 4 is silent. So it asks for the patch without knowing how old its rows are.
#[test]
fn a_patch_that_was_asked_for_on_a_guess_is_not_installed_if_a_row_is_stale() {
    let (mut cluster, apart) = with_a_stale_source("k0.1");
    // 2 would refuse until it is vouched for.
    let requests = cluster.hold_messages(|parcel, message| parcel.from.0 == 3 && asks_for_help(message));
    cluster.start(2);
    cluster.run_until(|cluster| !cluster.held(requests).is_empty());
    cluster.run_for(ms(50));
    cluster.lift(requests);
    cluster.run_until(|cluster| copied(cluster) > 1000);
    cluster.run_for(FORGETTING * 3);
    assert!(!is_installed(&cluster));
    cluster.lift(apart);
    cluster.finish();
}

/// 3 is made to believe that 2 has the write to `k0.1`, as by an offer from before a power cut, and stages the stale row.
/// Then a copy fills 2, whose patch would end by saying that its rows are the latest. No floor has moved.
#[test]
fn a_patch_begins_anew_if_a_copy_has_replaced_the_stale_rows_of_its_source() {
    let (mut cluster, apart) = with_a_stale_source("k0.1");
    cluster.start(2);
    cluster.run_for(ms(1000));
    let mut latest = None;
    edit_offer(&mut intercept_offer(&mut cluster, 3), |offer| latest = Some(offer.rows.clone()));
    for _ in 0..4 {
        let mut packet = intercept_offer(&mut cluster, 2);
        edit_offer(&mut packet, |offer| offer.rows = latest.clone().unwrap());
        cluster.deliver(packet);
        interrupt(&mut cluster);
        cluster.start(2);
    }

    let no_source = cluster.cut(&[3], &[1, 2, 4]);
    cluster.lift(apart);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) == 2);
    cluster.cut(&[3], &[1, 4]);
    cluster.lift(no_source);
    cluster.run_until(|cluster| cluster.count(Event::LostRowsReplaced) == 1);
    cluster.finish();
}
