//! Clocks that are wrong one after the other make no majority.

use super::*;

/// Three zones of so many machines each, and the machines of each zone.
fn zones_of(size: u32) -> (Script, [Vec<u32>; 3]) {
    let mut cluster = Script::with(Plan { zones: 3, ..Plan::calm(3 * size as usize, &[&[1, 2, 3]]) });
    cluster.commit(1, &["k0"]);
    (cluster, [1, 2, 3].map(|first| (first..=3 * size).step_by(3).collect()))
}

#[track_caller]
fn have_the_right_time(cluster: &mut Script, machines: &[u32], right_clock: u32) {
    for &machine in machines {
        cluster.commit(machine, &["k0"]);
        let [clock, right] = [machine, right_clock].map(|machine| cluster.report(machine).clock.unwrap());
        assert!(clock.timestamps.0.abs_diff(right.own.0) < 2_000_000_000, "m{machine} has {clock:?}");
    }
}

#[test]
fn a_wrong_clock_that_has_just_gone_does_not_side_with_the_next_one() {
    let ends = [Script::kill, Script::crash, |cluster: &mut Script, machine| cluster.set_clock(machine, 0)];
    for (size, end) in [1, 4].into_iter().flat_map(|size| ends.map(|end| (size, end))) {
        for pause in [1, 500, 2000, 3200].map(ms) {
            let (mut cluster, [_, second, third]) = zones_of(size);
            set_clocks(&mut cluster, third.clone(), TWO_DAYS_MS);
            keep_busy(&mut cluster, 1, "k0b", ms(3000));
            third.into_iter().for_each(|machine| end(&mut cluster, machine));
            cluster.run_for(pause);
            set_clocks(&mut cluster, second, TWO_DAYS_MS);
            keep_busy(&mut cluster, 2, "k0b", ms(1000));
            have_the_right_time(&mut cluster, &[1, 2], 1);
        }
    }
}

#[test]
fn a_wrong_clock_whose_packets_lay_in_a_queue_does_not_side_with_the_next_one() {
    for (next, right, lateness) in [(2, 1, 0), (1, 2, 0), (1, 2, 20)] {
        let (mut cluster, _) = zones_of(1);
        cluster.set_clock(3, TWO_DAYS_MS);
        keep_busy(&mut cluster, 1, "k0b", ms(3000));
        cluster.pause(1, ms(14_000));
        let late = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (2, 1));
        cluster.run_for(ms(3000));
        cluster.crash(3);
        cluster.run_for(ms(8000));
        cluster.set_clock(next, TWO_DAYS_MS);
        cluster.run_for(ms(2999 + lateness));
        cluster.lift(late);
        keep_busy(&mut cluster, 1, "k0b", ms(1000));
        have_the_right_time(&mut cluster, &[1, 2], right);
    }
}

/// The second clock answers the recount that it has set off, and is gone before the third goes wrong.
#[test]
fn a_recount_does_not_join_clocks_that_go_wrong_while_it_lasts() {
    let mut cluster = Script::with(Plan { zones: 3, ..Plan::calm(6, &[&[1, 2, 3]]) });
    (1..=6).for_each(|machine| cluster.commit(machine, &["k0"]));
    cluster.run_for(ms(8000));
    for zone in [[3, 6], [2, 5]].into_iter().cycle().take(6) {
        set_clocks(&mut cluster, zone, TWO_DAYS_MS);
        cluster.lift_all();
        zone.into_iter().for_each(|machine| keep_busy(&mut cluster, machine, "k0b", ms(400)));
        cluster.isolate(&zone);
        set_clocks(&mut cluster, zone, 0);
        cluster.run_for(ms(10));
    }
    cluster.lift_all();
    cluster.run_for(ms(3000));
    have_the_right_time(&mut cluster, &[1, 2, 3], 1);
}

#[test]
fn a_node_with_a_slow_clock_starts_with_the_time_of_the_others() {
    let (mut cluster, _) = zones_of(4);
    cluster.kill(4);
    cluster.set_clock(4, -TWO_DAYS_MS);
    cluster.run_for(ms(10_000));
    cluster.start(4);
    cluster.run_for(ms(100));
    let [clock, right] = [4, 1].map(|machine| cluster.report(machine).clock.unwrap());
    assert!(clock.median + ms(1000) > right.own, "{clock:?}");
}
