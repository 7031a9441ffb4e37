//! Stars that meet restarts, old disks, changes of the map and lost packets, at every step of their lives.

use tessera_map::Change;
use tessera_model::Failure;
use tessera_sim::{Fault, LanePlan, Trace};

use super::*;

/// As [`bank`], but quicker to open, and judged by the reference model only if the plan says so.
fn small_bank(mut plan: Plan) -> Script {
    (plan.limits.busy_adds, plan.limits.spokes) = (2, 2);
    let mut cluster = Script::traced(plan, Trace::default());
    let call = cluster.write(7, vec![], ["k0", "k1", "k2"].map(|key| put(key, 100)).into());
    assert_eq!(verdict(&mut cluster, call), DONE);
    cluster
}

/// The hub and the first spoke are on the same machines, and so can be merged.
fn mergeable() -> Plan {
    Plan { tallies: true, ..plan(&[&HUB, &HUB, &FIRST, &[10, 11, 12]]) }
}

/// Each payment must have its one verdict, whatever has become of its star.
#[track_caller]
fn resend_and_end(mut cluster: Script, calls: [usize; 2]) {
    for (call, expected) in calls.into_iter().zip([DECLINED, DONE]) {
        let resend = |_| {
            let resend = cluster.submit(8, cluster.request(call));
            cluster.run_for(ms(200));
            cluster.await_reply(resend).ok()
        };
        let Some(Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) = (0..30).find_map(resend) else {
            panic!("no resend has an outcome");
        };
        assert_eq!(outcome.verdict, expected);
    }
    cluster.run_for(FORGETTING);
    assert_eq!(["k0", "k1", "k2"].map(|key| balance(&mut cluster, 8, key)), [120, 100, 80]);
    assert!(cluster.count(Event::Star) > 0);
    cluster.finish();
}

/// The coordinator is lost with the mishap, at each moment from before the votes until after the rulings.
fn at_every_step(mishap: impl Fn(&mut Script)) {
    let mut seen = [false; 3];
    for step in 1..=16 {
        let lanes = LanePlan::Fixed(1 + step as usize % 2);
        let mut cluster = small_bank(Plan { lanes, ..mergeable() });
        warm_up(&mut cluster);
        [1, 4].into_iter().for_each(|machine| cluster.back_up(machine));
        let calls = pay_busy_merchant(&mut cluster, [500, 20]);
        cluster.run_for(Duration::from_micros(150 * step));
        let is_answered = cluster.reply(calls[1]).is_some();
        cluster.crash(COORDINATOR);
        mishap(&mut cluster);
        cluster.run_for(ms(3000));
        cluster.start(COORDINATOR);
        let [invalid, recovered] =
            [Event::InvalidByBallot, Event::RecoveredCommit].map(|event| cluster.count(event) > 0);
        seen = [seen[0] || invalid, seen[1] || recovered, seen[2] || is_answered];
        resend_and_end(cluster, calls);
    }
    assert_eq!(seen, [true; 3]);
}

fn reshape(cluster: &mut Script, begin: impl FnOnce(&mut Script)) {
    let epoch = cluster.map().epoch();
    begin(cluster);
    cluster.run_until(|it| it.map().epoch() > epoch && it.map().ranges().all(|range| range.step().is_none()));
}

#[test]
fn a_star_outlasts_a_restart_of_its_hub_or_of_a_spoke() {
    [HUB, FIRST].iter().for_each(|machines| at_every_step(|cluster| restart(cluster, machines)));
}

#[test]
fn a_star_outlasts_an_old_disk_in_its_hub_or_in_a_spoke() {
    for machine in [1, 4] {
        at_every_step(|cluster| {
            cluster.roll_back(machine);
            cluster.start(machine);
        });
    }
}

#[test]
fn a_star_outlasts_a_move_of_its_hub_or_of_a_spoke() {
    for (range, from) in [(1, 1), (3, 4)] {
        at_every_step(|cluster| reshape(cluster, |cluster| cluster.begin_move(8, range, from, 7)));
    }
}

#[test]
fn a_star_outlasts_a_split_of_its_hub_and_a_merge_with_a_spoke() {
    at_every_step(|cluster| reshape(cluster, |it| it.propose(8, Change::Split(Key::new("k0")))));
    at_every_step(|cluster| reshape(cluster, |it| it.propose(8, it.merge_of(1))));
}

/// No replica of the hub gets a ballot of its own through. Each spoke knows only of itself.
#[test]
fn spokes_that_recover_a_star_apart_find_what_the_hub_has_accepted() {
    for (acceptors, balances) in [(&HUB[..0], [100; 3]), (&HUB[..2], [130, 90, 80])] {
        let mut cluster = bank(layout());
        warm_up(&mut cluster);
        cluster.cut(&FIRST, &SECOND);
        cluster.discard_messages(move |parcel, message| match message {
            Message::Share(_, ToShare::Prepare(_)) => HUB.contains(&parcel.from.0),
            Message::Share(_, ToShare::Accept(..)) => {
                parcel.from.0 == COORDINATOR && !acceptors.contains(&parcel.to.0)
            }
            Message::Proposer(_, ToProposer::Accepted(..)) => parcel.to.0 == COORDINATOR,
            _ => false,
        });
        pay_busy_merchant(&mut cluster, [10, 20]);
        cluster.run_for(ms(5));
        cluster.crash(COORDINATOR);
        cluster.run_for(ms(5000));
        assert_eq!([(4, "k1"), (7, "k2")].map(|(at, key)| balance(&mut cluster, at, key)), balances[1..]);
        end(cluster, balances);
    }
}

/// The first spoke has voted, and is away while the star is found invalid and the hub's generation retires.
#[test]
fn a_spoke_ends_a_star_that_its_hub_has_forgotten_or_left_behind_in_a_move() {
    for moves in [false, true] {
        let mut cluster = bank(layout());
        warm_up(&mut cluster);
        cluster.cut(&[COORDINATOR], &SECOND);
        pay_busy_merchant(&mut cluster, [10, 20]);
        cluster.run_for(ms(5));
        cluster.crash(COORDINATOR);
        cluster.isolate(&FIRST);
        cluster.run_for(FORGETTING * 2);
        for (from, to) in [(1, 10), (10, 1)].into_iter().filter(|_| moves) {
            reshape(&mut cluster, |cluster| cluster.begin_move(8, 1, from, to));
        }
        cluster.lift_all();
        cluster.run_until(|cluster| cluster.count(Event::InvalidAsGone) > 0);
        end(cluster, [100; 3]);
    }
}

/// Whole packets are lost, so the coordinator sees the gaps.
fn lose_parts_of(cluster: &mut Script, machines: [u32; 2]) {
    let is_part = |message| gives_part(&message);
    cluster
        .discard(move |parcel| machines.contains(&parcel.from.0) && parcel.envelope.messages().any(is_part));
}

/// `S2-rulings-second-nothing`. One replica's part reaches the coordinator, and the others have applied when they are asked.
#[test]
fn riders_whose_second_part_is_lost_are_soon_answered() {
    for (mute, way) in [[2, 3], [5, 6]].into_iter().flat_map(|mute| BOTH_WAYS.map(|way| (mute, way))) {
        let mut cluster = bank(way(layout()));
        warm_up(&mut cluster);
        lose_parts_of(&mut cluster, mute);
        let calls = pay_busy_merchant(&mut cluster, [500, 20]);
        let waits = calls.map(|call| cluster.await_wait(call));
        assert!(waits.iter().all(|&wait| wait < ms(700)), "{mute:?}: {waits:?}");
        assert_eq!(calls.map(|call| verdict(&mut cluster, call)), [DECLINED, DONE]);
        end(cluster, [120, 100, 80]);
    }
}

/// `S2-rulings-second-anything`. The one part comes from a replica whose wrong balance covers the payment.
#[test]
fn a_part_that_the_rulings_contradict_answers_no_rider() {
    for ([wrong, sound @ ..], payer, payee) in [(HUB, "k0", "k1"), (FIRST, "k1", "k0")] {
        let mut cluster = small_bank(layout());
        cluster.run_for(FORGETTING);
        cluster.plant(wrong, payer, Some("1000"));
        warm_up(&mut cluster);
        lose_parts_of(&mut cluster, sound);
        let [overdraft, _] = [(payer, payee, 500), ("k2", "k0", 20)]
            .map(|it| pay(&mut cluster, COORDINATOR, Operation::QuietAdd, it));
        assert_eq!((cluster.await_reply(overdraft), cluster.count(Event::Star)), (Err(Failure::Unknown), 1));
    }
}

/// `S-expired-rides`.
#[test]
fn an_expired_id_joins_no_star_of_a_generation_that_has_no_fence_yet() {
    for versions in SERVED {
        let mut plan = mergeable();
        plan.versions = versions;
        plan.faults.push((Fault::ShortRetention, 0));
        (plan.settings.retention, plan.limits.checkpoint_bytes) = (ms(2000), 2 << 10);
        let mut cluster = small_bank(plan);
        let [_, paid] = pay_merchant(&mut cluster, [500, 20]);
        for number in 0..120 {
            cluster.write(4, vec![], vec![put(&format!("k2.{number}"), 1)]);
            cluster.run_for(ms(50));
        }
        move_range(&mut cluster, 3, 4, 7);
        assert!(!cluster.stores_outcome(5, cluster.request(paid).id().unwrap()));
        warm_up(&mut cluster);
        let fresh = pay(&mut cluster, COORDINATOR, Operation::QuietAdd, ("k1", "k0", 10));
        let resend = cluster.submit(COORDINATOR, cluster.request(paid));
        assert_eq!(
            (cluster.await_reply(resend), verdict(&mut cluster, fresh)),
            (Err(Failure::IdExpired), DONE)
        );
        cluster.finish();
    }
}
