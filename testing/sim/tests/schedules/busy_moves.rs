//! A range that takes writes all through a long copy goes on as it did at rest.

use tessera_model::{Key, Operation, Value};
use tessera_protocol::report::Event;
use tessera_sim::{LanePlan, Trace};

use super::*;

/// Machine 4 is copying the range from 3, which takes it four seconds.
fn amid_a_move(adjust: impl FnOnce(&mut Plan)) -> Script {
    let mut plan = Plan { lanes: LanePlan::Fixed(2), ..Plan::calm(4, &[&[1, 2, 3]]) };
    (plan.limits.chunk_bytes, plan.settings.copy_bytes_per_second) = (8 << 10, 100_000);
    adjust(&mut plan);
    let mut cluster = Script::traced(plan, Trace::default());
    for row in 0..400 {
        let word = Value::new("x".repeat(999) + ",");
        cluster.write(1, vec![], vec![Operation::Append(Key::new(format!("k0.{row}")), word)]);
        cluster.run_for(ms(2));
    }
    cluster.run_for(FORGETTING);
    cluster.begin_move(1, 1, 3, 4);
    cluster.run_until(|cluster| copied_bytes(cluster) > Some(20_000));
    cluster
}

fn copied_bytes(cluster: &Script) -> Option<u64> {
    Some(replica(cluster, 4)?.copy?.bytes)
}

/// One write every 10 ms, by each of the voters in turn. Returns how often the events came meanwhile.
fn write<const N: usize>(cluster: &mut Script, count: u32, events: [Event; N]) -> [u64; N] {
    let before = events.map(|event| cluster.count(event));
    for number in 0..count {
        cluster.commit(1 + number % 3, &[&format!("k0.busy{}", number % 50)]);
        cluster.run_for(ms(10));
    }
    std::array::from_fn(|index| cluster.count(events[index]) - before[index])
}

/// `L-moving-left`, `W4-not-while-moving`.
#[test]
fn a_range_that_is_copied_keeps_its_lanes_and_its_forecasts() {
    let mut cluster = amid_a_move(|_| {});
    let [taken, left, forecasts] =
        write(&mut cluster, 60, [Event::TakenInLane, Event::LeftByLane, Event::SecondedByForecast]);
    assert!(copied_bytes(&cluster).is_some());
    assert!(taken > 600 && left < 10, "the lanes took {taken} messages, and left {left}");
    assert!(forecasts >= 55, "{forecasts} writes took one round trip");
    cluster.finish();
}
