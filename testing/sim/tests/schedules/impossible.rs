//! Packets that are well formed, but that no sound node writes.

use tessera_map::{Change, Range};
use tessera_model::{Cell, Key, Opaque, Operation, Request, Timestamp, Transaction, Value, Version};
use tessera_protocol::disk::Writes;
use tessera_protocol::message::{Ballot, Decision, Notice, Piece, Share};

use tessera_protocol::report::Event;

use super::*;

/// Machine 2 gets the forgery in the place of a share, and must go on serving.
fn survives(forge: impl Fn(Share) -> Message) {
    let mut cluster = Script::new(3, &[&[1, 2, 3], &[1, 2, 3]]);
    cluster.run_for(ms(100));
    let late = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (1, 2));
    let call = cluster.append(1, &["k0"]);
    cluster.run_for(ms(5));
    let packets = cluster.held(late).to_vec();
    let originals = cluster.discard(|_| true);
    cluster.lift(late);
    cluster.lift(originals);
    let mut forged = 0;
    for mut packet in packets {
        packet.envelope.rewrite(|message| match message {
            Message::Share(_, ToShare::PreAccept(share)) => {
                forged += 1;
                Some(forge(share))
            }
            other => Some(other),
        });
        cluster.deliver(packet);
    }
    assert_eq!(forged, 1);
    assert!(cluster.await_reply(call).is_ok());
    cluster.commit(2, &["k0"]);
    cluster.finish();
}

#[test]
fn a_share_that_cannot_be_decoded_counts_as_lost() {
    survives(|share| {
        Message::Share(share.id, ToShare::PreAccept(Share { route: Default::default(), ..share }))
    });
}

#[test]
fn a_share_from_the_end_of_time_does_not_end_the_node() {
    survives(|mut share| {
        share.id.attempt.time = Timestamp::MAX;
        Message::Share(share.id, ToShare::PreAccept(share))
    });
}

#[test]
fn no_other_number_at_the_end_of_its_range_ends_the_node() {
    let (end, last) = (Timestamp::MAX, Ballot { round: u32::MAX, ..Ballot::default() });
    for message in [
        ToShare::Accept(Ballot::default(), Decision::Commit(end)),
        ToShare::Decide(Decision::Commit(end)),
        ToShare::Prepare(last),
    ] {
        survives(|share| Message::Share(share.id, message.clone()));
    }
    survives(|Share { id, .. }| {
        Message::Range(id.generation, ToRange::Notice(Notice::Witnessed { id, at: end, voted: false }))
    });
}

#[test]
fn a_body_under_another_generations_id_counts_as_lost() {
    survives(|share| {
        let mut id = share.id;
        id.generation = id.generation.next();
        Message::Share(id, ToShare::Body(share))
    });
}

/// No client may write that key, so this stands for a coordinator that lies.
#[test]
fn a_delta_that_does_not_decode_ends_no_node() {
    let mut cluster = Script::new(3, &[&[1, 2, 3]]);
    cluster.run_for(ms(100));
    let operations = vec![Operation::Put(Key::new(b"\xffdelta"), Value::new("?"))];
    let call = cluster.submit(1, Request::Transact(Transaction { operations, ..Transaction::default() }));
    assert!(cluster.await_reply(call).is_ok());
    cluster.commit(2, &["k0"]);
}

/// Machine 4 gets forged pieces in its first copy, and must end the move all the same.
fn survives_a_copy(forge: impl Fn(&mut Piece)) -> Script {
    let mut cluster = Script::new(4, &[&[1, 2, 3], &[1, 2, 3]]);
    cluster.run_for(ms(100));
    let call = cluster.append(1, &["k0"]);
    cluster.run_for(FORGETTING);
    let rows = cluster.hold_messages(|_, message| match message {
        Message::Range(_, ToRange::Piece { piece, .. }) => matches!(**piece, Piece::Rows(..)),
        _ => false,
    });
    cluster.begin_move(1, 1, 3, 4);
    cluster.run_until(|cluster| !cluster.held(rows).is_empty());
    let packets = cluster.held(rows).to_vec();
    let originals = cluster.discard(|_| true);
    cluster.lift(rows);
    cluster.lift(originals);
    for mut packet in packets {
        packet.envelope.rewrite(|mut message| {
            if let Message::Range(_, ToRange::Piece { piece, .. }) = &mut message {
                forge(piece);
            }
            Some(message)
        });
        cluster.deliver(packet);
    }
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    assert!(cluster.count(Event::CopyAbandoned) > 0);
    let again = cluster.submit(4, cluster.request(call));
    _ = cluster.await_reply(again);
    cluster
}

/// Only a store can read the rows of a copy.
#[test]
fn a_copy_with_an_outcome_row_that_does_not_decode_ends_no_node() {
    survives_a_copy(|piece| {
        if let Piece::Rows(rows, _) = piece {
            // The row has 35 bytes, a version of 12 to 16, and a count of keys. Its first says that a digest follows.
            let mut bytes = rows.to_vec();
            let row = bytes.windows(2).position(|start| matches!(start, [48..=52, 1])).unwrap();
            bytes[row + 1] = 7;
            *rows = Opaque::new(bytes);
        }
    })
    .finish();
}

/// The monitors take the forgery for a write that all replicas lack, so the story is not finished.
#[test]
fn a_copy_with_a_write_of_another_range_is_given_up() {
    let cluster = survives_a_copy(|piece| {
        if let Piece::Rows(..) = piece {
            let write = (Cell::Value(Key::new("k1")), Some(Value::new("?")));
            *piece = Piece::Tail(vec![Writes::of(Version::default(), [write])]);
        }
    });
    assert!(cluster.stored_value(4, "k0").is_some() && cluster.stored_value(4, "k1").is_none());
}

/// Machine 2 is invited to a later map, in which the second range is not as it should be.
#[test]
fn an_impossible_map_is_not_adopted() {
    let forgeries: [fn(&mut Range); 4] = [
        |range| range.span.end = Key::new("k2"),
        |range| range.current[0].sets[0].clear(),
        |range| range.current[0].sets[0].push(NodeId(99)),
        |range| range.current[0].id.0 = 1,
    ];
    for forge in forgeries {
        let mut cluster = Script::new(3, &[&[1, 2, 3], &[1, 2, 3]]);
        let packets = cluster.hold(|parcel| parcel.to.0 == 2);
        cluster.run_until(|cluster| !cluster.held(packets).is_empty());
        let mut parcel = cluster.held(packets)[0].clone();
        cluster.lift(packets);

        let (map, change) = (cluster.map(), Change::Split(Key::new("k0a")));
        let next = map.advance(&map.draft([&change]).0.unwrap()).unwrap();
        let sound = next.range_of(b"k1");
        let mut forged = Range::clone(sound);
        forge(&mut forged);
        // A tuple is encoded as the variant with that number is.
        let mut bytes = postcard::to_stdvec(&(5u8, &next)).unwrap();
        let old = postcard::to_stdvec(sound).unwrap();
        let at = bytes.windows(old.len()).position(|it| it == old).unwrap();
        bytes.splice(at..at + old.len(), postcard::to_stdvec(&forged).unwrap());
        parcel.envelope = postcard::from_bytes(&bytes).unwrap();
        cluster.deliver(parcel);
        cluster.commit(2, &["k0", "k1"]);
        assert!(cluster.node(2).map().unwrap().epoch() < next.epoch());
        cluster.finish();
    }
}
