//! Full bundles of arbitrary requests on a few keys, while ranges change and nodes restart. The reference model judges.

use fastrand::Rng;
use tessera_map::Change;
use tessera_model::{Guard, Key, Operation, Request, RequestId, Test, Transaction, Value};
use tessera_protocol::report::Event;
use tessera_sim::Trace;

use super::*;

const KEYS: [&str; 6] = ["k0", "k0/a", "k0/z", "k1", "k1/a", "k1/z"];

fn request(cluster: &mut Script, rng: &mut Rng, kinds: u8) -> Request {
    let key = |rng: &mut Rng| Key::new(rng.choice(KEYS).unwrap());
    let amount = |rng: &mut Rng| match rng.u8(..60) {
        0 => i64::MAX - rng.i64(0..20),
        1 => i64::MIN + rng.i64(0..20),
        _ => rng.i64(-20..20),
    };
    let guards = Vec::from_iter((0..rng.u8(..3)).map(|_| {
        let test = match rng.u8(..kinds) {
            0..8 => Test::AtLeast(amount(rng).saturating_sub(60)),
            8..16 => Test::AtMost(amount(rng).saturating_add(60)),
            16..22 => Test::Exists(true),
            22..24 => Test::Version(Value::default()),
            _ => Test::Equals(0.into()),
        };
        Guard { key: key(rng), test }
    }));
    let operations = Vec::from_iter((0..rng.u8(1..4)).map(|_| match rng.u8(..kinds) {
        0..20 => Operation::QuietAdd(key(rng), amount(rng)),
        20 => Operation::Add(key(rng), amount(rng)),
        21 | 22 => Operation::Get(key(rng)),
        23 | 24 => Operation::Put(key(rng), 0.into()),
        25 | 26 => Operation::Delete(key(rng)),
        _ => Operation::Append(key(rng), Value::new("x".repeat(2500))),
    }));
    let id = RequestId { home: key(rng), uuid: cluster.fresh_uuid() };
    let id = operations.iter().any(Operation::writes).then_some(id);
    Request::Transact(Transaction { id, guards, operations })
}

#[test]
fn every_answer_and_the_archive_fit_one_serial_order() {
    for seed in 0..20 {
        let mut rng = Rng::with_seed(seed);
        let plan = Plan { tallies: true, ..plan(&[&[1, 2, 3], &[3, 5, 6]]) };
        let (mut cluster, mut sent) = (Script::traced(plan, Trace::default()), Vec::new());
        cluster.start_backup(OPERATOR, ms(250));
        let kinds = rng.choice([20, 21, 27, 34]).unwrap();
        for _ in 0..30 {
            let machine = rng.u32(1..=7);
            if !cluster.is_running(machine) {
                cluster.start(machine);
            }
            for _ in 0..rng.u8(2..40) {
                let resend = rng.choice(&sent[sent.len().saturating_sub(60)..]).filter(|_| rng.u8(..8) == 0);
                let request = resend.cloned().unwrap_or_else(|| request(&mut cluster, &mut rng, kinds));
                sent.push(request.clone());
                cluster.submit(machine, request);
            }
            match rng.u8(..16) {
                0 => cluster.propose(OPERATOR, Change::Split(Key::new("k0/m"))),
                1 => cluster.propose(OPERATOR, cluster.merge_of(cluster.map().range_of(b"k0").id.0)),
                2 if (1..=7).all(|it| cluster.is_running(it)) => cluster.kill(rng.u32(1..=7)),
                3 => cluster.pause(machine % 7 + 1, ms(rng.u64(..300))),
                _ => {}
            }
            cluster.run_for(Duration::from_micros(rng.choice([1, 300, 2000, 30_000, 900_000]).unwrap()));
        }
        assert!(cluster.count(Event::Bundle) > 0, "seed {seed}");
        cluster.finish();
    }
}
