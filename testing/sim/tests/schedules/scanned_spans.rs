//! A write is voted above the scans that cover one of its keys, and keeps its fast path beside all others.

use tessera_model::{Operation, Request, Scan, Span, Transaction};
use tessera_protocol::message::ToProposer;

use super::*;

/// It has one scan for each prefix.
pub fn scan(cluster: &mut Script, machine: u32, prefixes: &[String]) {
    let scan = |prefix: &String| Scan { span: Span::of_prefix(prefix.as_bytes()), limit: 1, reverse: false };
    let operations = prefixes.iter().map(scan).map(Operation::Scan).collect();
    let call = cluster.submit(machine, Request::Transact(Transaction { operations, ..Default::default() }));
    cluster.await_reply(call).expect("nothing has failed");
}

/// Whether a replica votes above the id of a write to k0 that these scans have overtaken.
fn is_voted_above(versions: Versions, prefixes: &[String]) -> bool {
    is_voted_above_after(versions, |cluster| scan(cluster, 5, prefixes))
}

fn is_voted_above_after(versions: Versions, overtake: impl Fn(&mut Script)) -> bool {
    let mut cluster = Script::with(Plan { versions, ..plan(&[&[1, 2, 3]]) });
    // A replica's first vote is above all that it has witnessed (L3).
    cluster.commit(4, &["k0.first"]);
    cluster.run_for(ms(10));
    let detour = cluster.hold(|parcel| parcel.from.0 == 4);
    let write = cluster.append(4, &["k0"]);
    cluster.run_for(ms(1));
    overtake(&mut cluster);
    let above_the_id = cluster.hold_messages(
        |_, message| matches!(message, Message::Proposer(id, ToProposer::Vote(at)) if *at > id.attempt.time),
    );
    cluster.lift(detour);
    cluster.run_until(|cluster| cluster.reply(write).is_some() || !cluster.held(above_the_id).is_empty());
    let is_above = cluster.reply(write).is_none();
    cluster.lift(above_the_id);
    cluster.await_reply(write).expect("nothing has failed");
    cluster.finish();
    is_above
}

fn others(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|number| format!("k0-{number:03}"))
}

#[test]
fn a_write_keeps_its_fast_path_beside_scans_of_other_keys() {
    assert!(!is_voted_above(Versions::Newest, &Vec::from_iter(others(100))));
    assert!(is_voted_above(Versions::Newest, &Vec::from_iter(others(100).chain(["k0".into()]))));
}

#[test]
fn a_write_is_voted_above_a_scan_whose_span_is_no_longer_listed() {
    assert!(is_voted_above(Versions::Newest, &Vec::from_iter(["k0".into()].into_iter().chain(others(200)))));
}

/// A build of that version would conclude after a restart that it has.
#[test]
fn a_write_is_voted_above_any_scan_of_the_previous_version() {
    assert!(is_voted_above(Versions::Nine, &Vec::from_iter(others(1))));
}

/// Shares of version 9 have no limit of ages, so none has a higher one than the last.
#[test]
fn a_write_keeps_its_fast_path_beside_later_writes_of_other_keys() {
    for versions in SERVED {
        assert!(!is_voted_above_after(versions, |cluster| cluster.commit(5, &["k0.other"])), "{versions:?}");
    }
}
