//! A node whose store takes no writes stops applying, and must not rely on itself meanwhile.

use tessera_model::{Key, Operation, Request, RequestId, Transaction, Value};
use tessera_protocol::Limits;
use tessera_sim::Trace;

use super::*;

#[test]
fn a_node_whose_store_is_stuck_still_answers_by_its_peers() {
    let limits = Limits { unstored_bytes: 256 << 10, ..Limits::default() };
    let mut cluster = Script::traced(Plan { limits, ..Plan::calm(3, &[&[1, 2, 3]]) }, Trace::default());
    cluster.commit(1, &["k0"]);
    cluster.stall_store(1, ms(30_000));
    for row in 0..10 {
        let key = Key::new(format!("k0.{row}"));
        let id = Some(RequestId { home: key.clone(), uuid: cluster.fresh_uuid() });
        let operations = vec![Operation::Append(key, Value::new("x".repeat(8 << 10) + ","))];
        let call = cluster.submit(2, Request::Transact(Transaction { id, guards: vec![], operations }));
        cluster.await_reply(call).expect("two are a quorum");
    }
    for _ in 0..20 {
        let call = cluster.append(1, &["k0"]);
        let wait = cluster.await_wait(call);
        assert!(wait < ms(500), "{wait:?}: {:?}", cluster.reply(call));
        cluster.run_for(ms(500));
    }
    cluster.finish();
}
