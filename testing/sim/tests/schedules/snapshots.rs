//! Snapshots (V1 to V6).

use tessera_model::Key;
use tessera_protocol::disk::Headroom;
use tessera_protocol::snapshot::{AboutSnapshot, SnapshotFailure};

use super::*;

const APART: &[&[u32]] = &[&[1, 2, 3], &[4, 5, 6]];
const ONE: &[&[u32]] = &[&[1, 2, 3]];
const HOUR: Duration = Duration::from_hours(1);

fn about(message: &Message) -> Option<&AboutSnapshot> {
    if let Message::Snapshot(_, about) = message { Some(about) } else { None }
}

fn is_cut(message: &Message) -> bool {
    matches!(about(message), Some(AboutSnapshot::Cut(..)))
}

/// No attempt in the range of 4, 5 and 6 is decided until the rule is lifted.
fn stall_second_range(cluster: &mut Script) -> RuleId {
    cluster.hold_messages(|parcel, message| {
        (4..=6).contains(&parcel.from.0) && matches!(message, Message::Share(..) | Message::Proposer(..))
    })
}

/// Begins a snapshot, and returns once it has a time.
fn choose_time(cluster: &mut Script) -> usize {
    cluster.run_for(ms(2));
    let cuts = cluster.hold_messages(|_, message| is_cut(message));
    let snapshot = cluster.begin_snapshot(8, HOUR);
    cluster.run_until(|cluster| !cluster.held(cuts).is_empty());
    cluster.lift(cuts);
    cluster.run_for(ms(2));
    snapshot
}

fn read(cluster: &mut Script, snapshot: usize) -> Result<String, SnapshotFailure> {
    cluster.read_snapshot(7, snapshot)
}

fn restart(cluster: &mut Script, machine: u32) {
    cluster.kill(machine);
    cluster.start(machine);
    cluster.run_until(|cluster| cluster.report(machine).serving);
}

fn move_and_settle(cluster: &mut Script, from: u32, to: u32) {
    cluster.begin_move(OPERATOR, 1, from, to);
    cluster.run_until(|cluster| cluster.stored_rows(from).is_empty());
}

/// A snapshot of `k0=1,`, which has since been overwritten.
fn outdated(ranges: &[&[u32]]) -> (Script, usize) {
    let mut cluster = cluster(ranges);
    cluster.commit(7, &["k0"]);
    let snapshot = cluster.snapshot(7);
    cluster.commit(7, &["k0"]);
    (cluster, snapshot)
}

/// `V1-own-clock`. The opener has not heard of the write, whose coordinator's clock is ahead.
#[test]
fn a_snapshot_has_what_a_faster_clock_has_answered() {
    let mut cluster = cluster(APART);
    cluster.set_clock(1, 1500);
    cluster.commit(1, &["k0"]);
    let snapshot = cluster.snapshot(7);
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1,");
    cluster.finish();
}

/// `V1-no-probe`. The write is answered in a generation of which the voters that pin first know nothing.
#[test]
fn a_snapshot_waits_for_a_holder_that_has_heard_a_quorum() {
    let mut cluster = cluster(ONE);
    cluster.commit(7, &["k0"]);
    let rule =
        cluster.discard_messages(|parcel, message| parcel.to.0 <= 3 && matches!(message, Message::Echo(_)));
    let told = cluster.hold_messages(|_, message| is_cut(message));
    let snapshot = cluster.begin_snapshot(7, HOUR);
    cluster.run_for(ms(30));
    assert!(cluster.held(told).is_empty() && cluster.pins(1) == 1);
    [rule, told].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.await_snapshot(snapshot).unwrap();
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1,");
    cluster.finish();
}

/// `V1-answers-unfenced`.
#[test]
fn a_snapshot_lacks_what_a_slower_clock_sends_once_it_is_open() {
    let mut cluster = cluster(ONE);
    cluster.set_clock(4, -1500);
    let snapshot = cluster.begin_snapshot(7, HOUR);
    cluster.await_snapshot(snapshot).unwrap();
    cluster.commit(4, &["k0"]);
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "");
    cluster.finish();
}

/// `V2-unresolved`, `V2-no-overlay`. The write has its timestamp before the pins, and is applied after them. Nobody waits for the
/// snapshot meanwhile.
#[test]
fn a_write_that_is_under_way_at_the_pin_is_whole_and_later_ones_pass() {
    let mut cluster = cluster(APART);
    let undecided = stall_second_range(&mut cluster);
    let write = cluster.append(7, &["k0", "k1"]);
    let snapshot = choose_time(&mut cluster);
    cluster.run_for(ms(60));
    let later = cluster.append(9, &["k0a"]);
    assert!(cluster.await_wait(later) < ms(10) && !cluster.has_answered_reader(snapshot));
    cluster.lift(undecided);
    cluster.await_reply(write).unwrap();
    cluster.await_snapshot(snapshot).unwrap();
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1, k1=1,");
    cluster.finish();
}

/// `V2-unstored`. The replicas have applied the write, and its batch has yet to go to their stores.
#[test]
fn a_snapshot_is_ready_only_once_it_has_seen_the_last_write_go_to_the_store() {
    let mut plan = plan(ONE);
    plan.timing.lazy_store = ms(400);
    let mut cluster = Script::with(plan);
    cluster.commit(7, &["k0"]);
    let snapshot = cluster.snapshot(7);
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1,");
    cluster.finish();
}

/// `V2-sum-for-delta`. The later add passes the earlier, whose sum then has both.
#[test]
fn an_add_that_a_later_one_has_passed_counts_alone() {
    let mut cluster = tallies::opened(plan(APART));
    let slow = stall_second_range(&mut cluster);
    let earlier = tallies::add(&mut cluster, 7, &[("k0", -1), ("k1", 1)]);
    let snapshot = choose_time(&mut cluster);
    let later = tallies::add(&mut cluster, 1, &[("k0", -10), ("k0a", 10)]);
    cluster.await_reply(later).unwrap();
    assert!(cluster.reply(earlier).is_none());
    cluster.lift(slow);
    cluster.await_snapshot(snapshot).unwrap();
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=99 k1=101");
    cluster.finish();
}

/// `V2-late-pin`. 3 pins its rows when they have a later write. With one replica believed, it alone would answer.
#[test]
fn a_pin_that_is_made_after_the_time_was_chosen_is_dropped() {
    let mut plan = plan(ONE);
    plan.verifies_all_writes = false;
    let mut cluster = Script::with(plan);
    let late = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (7, 3));
    let snapshot = cluster.begin_snapshot(7, HOUR);
    cluster.await_snapshot(snapshot).unwrap();
    cluster.commit(8, &["k0"]);
    cluster.run_until(|cluster| cluster.stored_value(3, "k0").is_some());
    let cuts = cluster.hold_messages(|parcel, message| parcel.to.0 == 3 && is_cut(message));
    cluster.lift(late);
    cluster.run_until(|cluster| cluster.pins(3) == 1);
    cluster.lift(cuts);
    cluster.run_for(ms(500));
    assert_eq!(cluster.pins(3), 0);
    for _ in 0..8 {
        assert_eq!(read(&mut cluster, snapshot).unwrap(), "");
    }
    cluster.finish();
}

/// `V3-kept-through-a-clear`. 1 and 2 each leave and return, and their pins would agree that the range is empty.
#[test]
fn a_snapshot_outlasts_one_move_and_is_lost_with_a_second() {
    let (mut cluster, snapshot) = outdated(ONE);
    move_and_settle(&mut cluster, 1, 4);
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1,");
    for (from, to) in [(2, 1), (4, 2)] {
        move_and_settle(&mut cluster, from, to);
    }
    assert_eq!(read(&mut cluster, snapshot), Err(SnapshotFailure::Lost(RangeId(1))));
    cluster.finish();
}

/// `V3-read-through-a-clear`. 1 is asked first, and leaves the range while its store has the read. Its other range
/// keeps the pin from ending.
#[test]
fn a_page_that_was_read_while_its_rows_were_cleared_is_not_given() {
    let mut plan = plan(&[&[1, 2, 3], &[1, 2, 3]]);
    (plan.verifies_all_writes, plan.timing.request) = (false, ms(30_000));
    let mut cluster = Script::with(plan);
    cluster.commit(7, &["k0"]);
    let snapshot = cluster.snapshot(7);
    let unasked = cluster.discard_messages(|parcel, message| {
        parcel.to.0 != 1 && matches!(about(message), Some(AboutSnapshot::Read(..)))
    });
    cluster.hang_pages(1, ms(20_000));
    cluster.begin_page(7, snapshot);
    cluster.run_for(ms(1500));
    move_and_settle(&mut cluster, 1, 4);
    let pages = cluster.hold_messages(|_, message| matches!(about(message), Some(AboutSnapshot::Page(..))));
    cluster.run_for(ms(19_000));
    assert!(cluster.held(pages).is_empty());
    [unasked, pages].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.await_pages(7, snapshot).unwrap(), "k0=1,");
    cluster.finish();
}

#[test]
fn a_snapshot_outlasts_a_split_and_the_death_of_its_opener_and_a_holder() {
    let mut cluster = cluster(ONE);
    cluster.commit(7, &["k0", "k1"]);
    let snapshot = cluster.snapshot(1);
    cluster.kill(1);
    cluster.propose(OPERATOR, tessera_map::Change::Split(Key::new("k1")));
    cluster.run_until(|cluster| {
        cluster.map().ranges().all(|range| range.step().is_none()) && cluster.map().ranges().count() == 3
    });
    cluster.commit(7, &["k0", "k1"]);
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1, k1=1,");
    cluster.start(1);
    restart(&mut cluster, 2);
    assert!(matches!(read(&mut cluster, snapshot), Err(SnapshotFailure::Lost(_))));
    cluster.finish();
}

#[test]
fn a_snapshot_opens_beside_a_dead_holder_and_not_without_a_majority() {
    let mut cluster = cluster(APART);
    cluster.commit(7, &["k0", "k1"]);
    cluster.kill(4);
    let snapshot = cluster.snapshot(7);
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1, k1=1,");
    cluster.kill(5);
    let second = cluster.begin_snapshot(7, HOUR);
    assert_eq!(cluster.await_snapshot(second), Err(SnapshotFailure::Unanswered(RangeId(2))));
    cluster.run_until(|cluster| cluster.pins(1) == 1);
    [4, 5].into_iter().for_each(|machine| cluster.start(machine));
    cluster.finish();
}

/// `V4-one-page`, `V4-no-suspicion`.
#[test]
fn a_wrong_row_in_one_pin_reaches_no_page_and_is_found() {
    let mut cluster = cluster(ONE);
    cluster.commit(7, &["k0", "k0a"]);
    cluster.run_for(FORGETTING);
    cluster.expect_outvoting();
    cluster.plant(1, "k0", Some("9,"));
    let snapshot = cluster.snapshot(7);
    for _ in 0..8 {
        assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1, k0a=1,");
    }
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.stored_value(1, "k0").unwrap(), "1,");
    cluster.finish();
}

/// `V4-secondhand`, `V4-beside-a-silent-witness`. 2 has copied the wrong row of 1, and 3 has no pin to contradict them with.
#[test]
fn a_copy_of_a_wrong_row_seconds_no_page() {
    let mut cluster = cluster(ONE);
    cluster.commit(7, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.expect_outvoting();
    cluster.plant(1, "k0", Some("9,"));
    // No comparison ends the mark, and 3 gives no copy.
    cluster.discard_messages(|parcel, message| {
        matches!(message, Message::Share(id, ToShare::PreAccept(share)) if share.read_only && id.generation.0 > 0)
            || parcel.to.0 == 3 && matches!(message, Message::Range(_, ToRange::WantCopy(_)))
    });
    cluster.lose_rows(2, 1);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.stored_value(2, "k0").is_some_and(|value| value == "9,"));
    cluster.run_for(ms(100));
    let snapshot = cluster.snapshot(7);
    restart(&mut cluster, 3);
    assert_eq!(read(&mut cluster, snapshot), Err(SnapshotFailure::Unconfirmed(RangeId(1))));
}

/// `V5-pin-for-ever`, `V5-pin-on-a-full-disk`, `V5-orphaned-pin`.
#[test]
fn a_pin_goes_when_it_is_closed_or_old_or_its_disk_is_short_or_its_opener_has_died() {
    let mut cluster = cluster(ONE);
    let closed = cluster.snapshot(7);
    cluster.close_snapshot(8, closed);
    cluster.run_for(ms(10));
    assert_eq!([1, 2, 3].map(|machine| cluster.pins(machine)), [0; 3]);

    let brief = cluster.begin_snapshot(7, ms(2000));
    cluster.await_snapshot(brief).unwrap();
    cluster.run_for(ms(2500));
    assert_eq!(read(&mut cluster, brief), Err(SnapshotFailure::Lost(RangeId(1))));

    cluster.snapshot(7);
    cluster.fill(1, Headroom::Low, ms(1000));
    cluster.run_for(ms(500));
    assert_eq!([1, 2].map(|machine| cluster.pins(machine)), [0, 1]);
    cluster.fill(2, Headroom::Low, ms(500));
    let refused = cluster.begin_snapshot(7, HOUR);
    assert_eq!(cluster.await_snapshot(refused), Err(SnapshotFailure::DiskShort(RangeId(1))));
    cluster.run_for(ms(1000));

    cluster.discard_messages(|_, message| is_cut(message));
    cluster.begin_snapshot(7, HOUR);
    cluster.run_until(|cluster| cluster.pins(1) == 1);
    cluster.kill(7);
    cluster.run_for(ms(11_000));
    assert_eq!(cluster.pins(1), 0);
    cluster.start(7);
    cluster.finish();
}

#[test]
fn a_snapshot_is_refused_before_the_upgrade_is_finalized() {
    let mut plan = plan(ONE);
    plan.versions = Versions::Nine;
    let mut cluster = Script::with(plan);
    let snapshot = cluster.begin_snapshot(7, HOUR);
    assert_eq!(cluster.await_snapshot(snapshot), Err(SnapshotFailure::OldVersion));
    cluster.finish();
}

/// `V5-one-caller-takes-all`. It asks through two nodes in turn.
#[test]
fn a_caller_takes_only_half_of_the_pins_that_others_leave() {
    let mut cluster = cluster(ONE);
    let opened = ["greedy", "second", "third", "greedy"].map(|caller| {
        let open = |turn: &u32| {
            let snapshot = cluster.begin_snapshot_as(caller, 7 + turn % 2, HOUR);
            let opening = cluster.await_snapshot(snapshot);
            opening.inspect_err(|failure| assert_eq!(*failure, SnapshotFailure::TooMany)).is_ok()
        };
        (0..70).take_while(open).count()
    });
    assert_eq!(opened, [64, 32, 16, 0]);
    cluster.finish();
}

fn pins(cluster: &Script) -> [usize; 3] {
    [1, 2, 3].map(|machine| cluster.pins(machine))
}

/// `V5-twins-take-places`, `V5-twins-without-end`.
#[test]
fn the_sendings_of_one_opening_take_one_place() {
    let mut cluster = cluster(ONE);
    let first = cluster.snapshot(7);
    let twin = |cluster: &mut Script, machine| {
        let twin = cluster.begin_twin(machine, first);
        cluster.await_snapshot(twin).err()
    };
    assert_eq!([8, 9, 7].map(|machine| twin(&mut cluster, machine)), [None, None, None]);
    assert_eq!(fill_places(&mut cluster), 63);
    assert_eq!(twin(&mut cluster, 8), Some(SnapshotFailure::TooMany));
    cluster.finish();
}

/// `V5-twins-refuse-a-fifth`. The sixth needs no free place.
#[test]
fn a_fifth_sending_of_an_opening_takes_a_second_place() {
    let mut cluster = cluster(ONE);
    let first = cluster.snapshot(7);
    for machine in [8, 9, 7, 8] {
        let twin = cluster.begin_twin(machine, first);
        cluster.await_snapshot(twin).unwrap();
    }
    assert_eq!(fill_places(&mut cluster), 62);
    let sixth = cluster.begin_twin(9, first);
    cluster.await_snapshot(sixth).unwrap();
    cluster.finish();
}

/// Returns how many snapshots that took.
fn fill_places(cluster: &mut Script) -> usize {
    let open = |_: &u32| {
        let snapshot = cluster.begin_snapshot(7, HOUR);
        cluster.await_snapshot(snapshot).is_ok()
    };
    (0..70).take_while(open).count()
}

/// `V6-twins-stay`, `V6-late-twin`, `V6-abandons-the-family`.
#[test]
fn all_the_sendings_of_an_opening_are_closed_together_even_one_that_comes_later() {
    let (mut cluster, first) = outdated(ONE);
    let [_, given_up] = [8, 9].map(|machine| {
        let twin = cluster.begin_twin(machine, first);
        cluster.await_snapshot(twin).map(|_| twin).unwrap()
    });
    cluster.abandon_snapshot(9, given_up);
    cluster.run_for(ms(500));
    assert_eq!((pins(&cluster), read(&mut cluster, first).unwrap().as_str()), ([2; 3], "k0=1,"));
    cluster.close_snapshot(7, first);
    cluster.run_for(ms(10));
    assert_eq!(pins(&cluster), [0; 3]);
    let late = cluster.begin_twin(8, first);
    assert_eq!(cluster.await_snapshot(late), Err(SnapshotFailure::Closed));
    cluster.finish();
}

/// `V6-no-polls`. Nobody who was told of the closing remembers it.
#[test]
fn a_holder_that_has_missed_a_closing_learns_of_it_from_the_others() {
    let (mut cluster, snapshot) = outdated(&[&[1, 2, 3], &[1, 2, 3], &[1, 4, 5]]);
    let away = cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && about(message).is_some());
    cluster.close_snapshot(7, snapshot);
    cluster.run_for(ms(10));
    assert!(cluster.has_answered_reader(snapshot));
    [7, 2, 3].into_iter().for_each(|machine| restart(&mut cluster, machine));
    assert_eq!(pins(&cluster), [1, 0, 0]);
    cluster.lift(away);
    cluster.run_for(ms(3000));
    assert_eq!(pins(&cluster), [0; 3]);
    cluster.finish();
}

/// `V6-one-lack-ends-a-pin`.
#[test]
fn a_snapshot_that_nobody_reads_stays_although_one_holder_lacks_it() {
    let (mut cluster, snapshot) = outdated(ONE);
    restart(&mut cluster, 3);
    cluster.run_for(ms(30_000));
    assert_eq!(read(&mut cluster, snapshot).unwrap(), "k0=1,");
    cluster.finish();
}

/// `V6-closed-once`.
#[test]
fn a_closing_that_reaches_no_quorum_is_answered_and_goes_on() {
    let (mut cluster, snapshot) = outdated(ONE);
    let cut_off = cluster.discard_messages(|parcel, message| {
        parcel.from.0 == 7 && parcel.to.0 != 1 && about(message).is_some()
    });
    cluster.close_snapshot(7, snapshot);
    cluster.run_for(ms(20_000));
    assert_eq!((cluster.has_answered_reader(snapshot), pins(&cluster)), (true, [0, 1, 1]));
    cluster.lift(cut_off);
    cluster.run_for(ms(3000));
    assert_eq!(pins(&cluster), [0; 3]);
    cluster.finish();
}

/// `V5-empty-pin`.
#[test]
fn a_pin_goes_when_its_keys_have_left_the_node() {
    let (mut cluster, _) = outdated(ONE);
    move_and_settle(&mut cluster, 1, 4);
    cluster.run_for(ms(500));
    assert_eq!(pins(&cluster), [0, 1, 1]);
    cluster.finish();
}

/// `V5-ends-before-it-opens`.
#[test]
fn a_snapshot_whose_lifetime_is_shorter_than_its_opening_opens_and_ends() {
    let mut cluster = cluster(ONE);
    let snapshot = cluster.begin_snapshot(7, ms(1));
    cluster.await_snapshot(snapshot).unwrap();
    cluster.run_for(ms(500));
    assert_eq!(read(&mut cluster, snapshot), Err(SnapshotFailure::Lost(RangeId(1))));
    cluster.finish();
}

/// `V6-named-openings-wait`.
#[test]
fn named_openings_that_are_alike_do_not_wait_for_each_other() {
    let mut cluster = cluster(ONE);
    let earlier = cluster.snapshot(7);
    let [third, first, second] = [3, 1, 2].map(|machine| cluster.begin_twin(machine, earlier));
    cluster.await_snapshot(first).unwrap();
    cluster.run_for(ms(50));
    assert!(cluster.has_answered_reader(second) && cluster.has_answered_reader(third));
    cluster.finish();
}

/// `V6-rivals-answer-together`. Nothing but their likeness says that these are one opening.
#[test]
fn an_unnamed_opening_that_is_sent_to_each_holder_is_answered_by_one_well_before_the_others() {
    let mut cluster = cluster(ONE);
    let [third, first, second] = [3, 1, 2].map(|machine| cluster.begin_snapshot(machine, HOUR));
    cluster.await_snapshot(first).unwrap();
    cluster.run_for(ms(50));
    assert!(!cluster.has_answered_reader(second) && !cluster.has_answered_reader(third));
    cluster.abandon_snapshot(3, third);
    cluster.await_snapshot(second).unwrap();
    assert_eq!(pins(&cluster), [2; 3]);
    cluster.finish();
}
