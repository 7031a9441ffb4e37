//! One replica of three is short of room, and could not protect itself by its vote.

use tessera_model::{Failure, Key, Reply, Request, RequestId};
use tessera_protocol::disk::Headroom;

use super::*;

/// Holds no replica, so it learns of a full disk only from the answers to its own attempts.
const COORDINATOR: u32 = 7;

fn append(cluster: &mut Script) -> Reply {
    let call = cluster.append(COORDINATOR, &["k0"]);
    cluster.await_reply(call)
}

fn ask(cluster: &mut Script, request: impl FnOnce(RequestId) -> Request) -> Reply {
    let id = RequestId { home: Key::new("k0"), uuid: cluster.fresh_uuid() };
    let call = cluster.submit(COORDINATOR, request(id));
    cluster.await_reply(call)
}

/// Machine 3 has this headroom, and the coordinator has heard from it since.
fn short_of_room(headroom: Headroom) -> Script {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.fill(3, headroom, ms(60_000));
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.run_for(ms(10));
    cluster
}

#[test]
fn one_low_disk_stops_growth_and_nothing_else_until_it_has_room() {
    let mut cluster = short_of_room(Headroom::Low);
    assert!(matches!(append(&mut cluster), Err(Failure::DiskFull(_))));
    assert_eq!(cluster.read(COORDINATOR, "k0"), "1,");
    assert!(ask(&mut cluster, Request::Close).is_ok());

    cluster.run_for(ms(100));
    cluster.fill(3, Headroom::Ample, ms(0));
    _ = append(&mut cluster);
    cluster.run_for(ms(10));
    assert!(append(&mut cluster).is_ok());
    cluster.finish();
}

#[test]
fn closed_ids_cannot_use_up_a_disk_either() {
    let mut cluster = short_of_room(Headroom::Critical);
    assert!(matches!(ask(&mut cluster, Request::Close), Err(Failure::DiskFull(_))));
    assert!(ask(&mut cluster, Request::Peek).is_ok());
    assert_eq!(cluster.read(COORDINATOR, "k0"), "1,");
    cluster.fill(3, Headroom::Ample, ms(0));
    cluster.finish();
}

#[test]
fn a_range_grows_again_once_it_has_left_the_full_disk() {
    let mut cluster = short_of_room(Headroom::Critical);
    (8..=OPERATOR).for_each(|machine| cluster.fill(machine, Headroom::Critical, ms(60_000)));
    move_range(&mut cluster, 1, 3, 4);
    cluster.run_for(FORGETTING);
    assert!(append(&mut cluster).is_ok());
    (1..=OPERATOR).for_each(|machine| cluster.fill(machine, Headroom::Ample, ms(0)));
    cluster.finish();
}

#[test]
fn a_node_without_any_room_stands_aside_and_catches_up_later() {
    let mut cluster = short_of_room(Headroom::Low);
    cluster.fill(3, Headroom::Exhausted, ms(60_000));
    assert!(matches!(append(&mut cluster), Err(Failure::DiskFull(_))));
    let applied = replica(&cluster, 3).unwrap().applied;
    cluster.run_for(ms(1500));
    assert!(append(&mut cluster).is_ok());
    cluster.run_for(FORGETTING);
    assert_eq!(replica(&cluster, 3).unwrap().applied, applied);

    cluster.fill(3, Headroom::Ample, ms(0));
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(3, "k0"), cluster.read(1, "k0"));
    cluster.finish();
}
