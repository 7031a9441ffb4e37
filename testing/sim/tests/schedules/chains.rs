//! Exact adds to busy keys in two ranges, each of which waits for the other's parts.

use tessera_model::{Key, Operation};
use tessera_protocol::report::Event;
use tessera_sim::Trace;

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
