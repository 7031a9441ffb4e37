//! An outcome row must last as long as any attempt may yet need it (R8).

use tessera_protocol::report::Event;
use tessera_sim::{Fault, Trace};

use super::*;

/// A resend is committed in good time, but stands behind a transfer that is stuck. The floors go past both, as
/// exceptions, until the id is older than the retention. After a restart the row can come only from the store.
#[test]
fn an_outcome_is_kept_for_a_resend_that_is_an_exception_to_the_floor() {
    let mut plan = plan(&[&[1, 2, 3], &[5, 6, 7]]);
    plan.faults.push((Fault::ShortRetention, 0));
    plan.settings.retention = ms(2000);
    plan.limits.checkpoint_bytes = 2 << 10;
    let mut cluster = Script::traced(plan, Trace::default());
    let payment = cluster.append(1, &["k0"]);
    cluster.await_reply(payment).expect("nothing has failed yet");
    let stuck = cluster.withhold(7, &[1, 2, 3], |message| {
        !matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
    });
    cluster.commit(7, &["k0", "k1"]);
    cluster.submit(4, cluster.request(payment));

    for number in 0..300 {
        cluster.commit(1, &[&format!("k0.{number}")]);
        cluster.run_for(ms(50));
    }
    assert!(cluster.count(Event::FloorWithExceptions) > 0 && cluster.count(Event::Checkpoint) > 9);
    restart(&mut cluster, &[1, 2, 3]);
    cluster.lift(stuck);
    assert_eq!(cluster.read(1, "k0"), "1,2,");
    cluster.finish();
}
