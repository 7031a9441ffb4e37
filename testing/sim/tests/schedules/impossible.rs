//! Letters that are well formed, but that no sound node writes.

use tessera_model::Timestamp;
use tessera_protocol::message::Share;

use super::*;

/// Machine 2 gets the forgery in the place of a share, and must go on serving.
fn survives(forge: impl Fn(Share) -> Message) {
    let mut cluster = Script::new(3, &[&[1, 2, 3], &[1, 2, 3]]);
    cluster.run_for(ms(100));
    let late = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (1, 2));
    let call = cluster.append(1, &["k0"]);
    cluster.run_for(ms(5));
    let letters = cluster.held(late).to_vec();
    let originals = cluster.discard(|_| true);
    cluster.lift(late);
    cluster.lift(originals);
    let mut forged = 0;
    for mut letter in letters {
        letter.envelope.rewrite(|message| match message {
            Message::Share(_, ToShare::PreAccept(share)) => {
                forged += 1;
                Some(forge(share))
            }
            other => Some(other),
        });
        cluster.deliver(letter);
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

/// An open bug. See "Known issues" in the README. It stands for many such letters.
#[test]
#[should_panic(expected = "attempt to add with overflow")]
fn a_share_from_the_end_of_time_does_not_end_the_node() {
    survives(|mut share| {
        share.id.attempt.time = Timestamp::MAX;
        Message::Share(share.id, ToShare::PreAccept(share))
    });
}
