//! Exact adds to busy keys in two ranges, each of which waits for the other's parts.

use tessera_model::{Failure, Key, Operation};
use tessera_protocol::report::Event;
use tessera_sim::{Fault, Trace};

use super::*;

/// `B5-chains-go-alone`, `B5-chains-are-divided`. Each transfer debits an account of its own, and credits a fee account and
/// one of twelve merchants. One by one, fewer than half of them could get through, and a caller who is refused sends again.
#[test]
fn exact_adds_in_two_busy_ranges_keep_up_through_a_move_that_parts_those_ranges() {
    const TRANSFERS: usize = 3000;
    let layout = plan(&[&[1, 2, 3], &[3, 4, 5], &[6, 7, 8], &[7, 8, 9], &[8, 9, 10], &[9, 10, 11]]);
    let mut cluster = Script::traced(Plan { hop: ms(5), tallies: true, ..layout }, Trace::default());
    let mut random = fastrand::Rng::with_seed(0);
    let (mut open, mut refusals) = (Vec::<(usize, u32, usize)>::new(), 0);
    for now in 0..TRANSFERS + 1000 {
        if now == 1000 {
            cluster.begin_move(OPERATOR, 2, 3, 6);
        }
        if now < TRANSFERS {
            let home = random.u32(2..6);
            let keys = [format!("k{home}.{}", now % 40), format!("k1.{}", random.u8(..12)), "k0".into()];
            let adds =
                keys.into_iter().zip([-2, 1, 1]).map(|(key, delta)| Operation::Add(Key::new(key), delta));
            open.push((now, home + 4, cluster.write(home + 4, vec![], adds.collect())));
        }
        cluster.run_for(ms(1));
        open.retain(|&(_, _, call)| !cluster.reply(call).is_some_and(Result::is_ok));
        for (sent_at, machine, call) in &mut open {
            assert!(now - *sent_at < 1000, "the transfer of {sent_at} ms is late, after {refusals} refusals");
            if now % 20 == *sent_at % 20 && cluster.reply(*call).is_some() {
                (*call, refusals) = (cluster.submit(*machine, cluster.request(*call)), refusals + 1);
            }
        }
    }
    assert!(open.is_empty() && refusals < TRANSFERS / 10, "{refusals} were refused");
    assert!(cluster.map().moving().next().is_none() && cluster.count(Event::Rider) > TRANSFERS as u64 / 2);
    assert_eq!(cluster.read(1, "k0"), TRANSFERS.to_string());
    cluster.finish();
}

/// `B5-chains-lapse`. Four transfers come in the time of a decision. Bundles leave no queue, but one by one they would.
#[test]
fn exact_adds_stay_in_bundles_once_those_have_shortened_their_queue() {
    let layout = plan(&[&[1, 2, 3], &[4, 5, 6], &[7, 8, 9]]);
    let mut cluster = Script::traced(Plan { hop: ms(10), tallies: true, ..layout }, Trace::default());
    cluster.name_timeout(ms(10_000));
    let mut attempts_for = |transfers| {
        let attempts = |cluster: &Script| cluster.count(Event::FastPath) + cluster.count(Event::SlowPath);
        let before = attempts(&cluster);
        for _ in 0..transfers {
            cluster.write(7, vec![], ["k2", "k1", "k0"].map(|key| Operation::Add(Key::new(key), 1)).into());
            cluster.run_for(ms(5));
        }
        attempts(&cluster) - before
    };
    let [_, attempts] = [200, 400].map(&mut attempts_for);
    assert!((50..=110).contains(&attempts), "{attempts} attempts");
    cluster.run_for(ms(200));
    assert_eq!(cluster.read(1, "k0"), "600");
    cluster.finish();
}

/// `B2-expires-in-a-chain`. The coordinator stands still while the outcome is dropped, and its range gets a generation that
/// has no fence yet.
#[test]
fn a_resend_whose_id_expires_while_it_waits_for_its_bundle_does_not_run_again() {
    for versions in SERVED {
        let mut plan = plan(&[&[1, 2, 3], &[4, 5, 6], &[4, 5, 6]]);
        plan.versions = versions;
        plan.faults.push((Fault::ShortRetention, 0));
        (plan.settings.retention, plan.limits.checkpoint_bytes, plan.limits.busy_adds) =
            (ms(2000), 2 << 10, 1);
        let mut cluster = Script::with(Plan { tallies: true, ..plan });
        let add = |cluster: &mut Script, amount| {
            cluster.write(
                4,
                vec![],
                ["k0", "k1", "k2"].map(|key| Operation::Add(Key::new(key), amount)).into(),
            )
        };
        let payments = [10, 20].map(|amount| add(&mut cluster, amount));
        let parts = cluster.hold_messages(|_, message| gives_part(message));
        cluster.run_for(ms(50));
        cluster.lift(parts);
        assert!(payments.iter().all(|&call| cluster.await_reply(call).is_ok()));

        add(&mut cluster, 0);
        cluster.run_for(ms(10));
        let resends = payments.map(|call| cluster.submit(4, cluster.request(call)));
        cluster.run_for(ms(10));
        assert_eq!(resends.map(|call| cluster.reply(call)), [None; 2]);
        cluster.freeze(4, ms(9000));
        for number in 0..120 {
            cluster.write(1, vec![], vec![Operation::Put(Key::new(format!("k0.{number}")), 1.into())]);
            cluster.run_for(ms(50));
        }
        move_range(&mut cluster, 1, 1, 7);
        assert!(!cluster.stores_outcome(2, cluster.request(payments[0]).id().unwrap()));

        assert_eq!(resends.map(|call| cluster.await_reply(call)), [const { Err(Failure::IdExpired) }; 2]);
        assert_eq!(cluster.read(2, "k0"), "30");
        cluster.finish();
    }
}
