//! The estimates against the true counts. With `--nocapture` the errors are printed, and `--ignored` times the counting.

use std::collections::HashMap;
use std::hint::black_box;
use std::time::Duration;

use tessera_access::Holder;
use tessera_api::pb::{Measure, TopEntry};
use tessera_model::{Guard, Key, Operation, Request, RequestId, Test, Transaction, Uuid};

use super::*;

const ACCOUNTS: usize = 1_000_000;
/// Just short of two periods.
const WINDOW: Duration = Duration::from_millis(9999);

struct Zipf(Vec<f64>, fastrand::Rng);

impl Zipf {
    fn new(exponent: f64) -> Self {
        let sums = (1..=ACCOUNTS).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-exponent);
            Some(*sum)
        });
        Self(sums.collect(), fastrand::Rng::with_seed(1))
    }

    fn account(&mut self) -> Key {
        let point = self.1.f64() * self.0[ACCOUNTS - 1];
        Key::new(format!("acct/{}", self.0.partition_point(|&sum| sum < point)))
    }
}

fn origin(name: &str) -> Origin {
    Origin::new(Holder::Name(name.into()), ([10, 0, 0, 9], 5000).into())
}

/// With a row of the ledger, which no other request names.
fn transfer(number: u32, payer: &Key, payee: &Key) -> Body {
    let ledger = Operation::Put(Key::new(format!("ledger/{number}")), tessera_model::Value::new([0; 40]));
    Request::Transact(Transaction {
        id: Some(RequestId { home: payer.clone(), uuid: Uuid([7; 16]) }),
        guards: vec![Guard { key: payer.clone(), test: Test::AtLeast(1) }],
        operations: vec![Operation::Add(payer.clone(), -1), Operation::Add(payee.clone(), 1), ledger],
    })
    .into()
}

fn requests(entry: &TopEntry) -> f64 {
    entry.usage.unwrap().requests * WINDOW.as_secs_f64()
}

/// How many of the ten hottest keys are shown, and the worst error of a key that is shown and of a caller with a hundredth of
/// the load. Any node may get any request, which is the hardest case for the sum.
fn errors(nodes: usize, per_second: u32, exponent: f64) -> (usize, f64, f64) {
    fastrand::seed(2);
    let (began, mut zipf, mut truth) = (Instant::now(), Zipf::new(exponent), HashMap::<Key, f64>::new());
    let (tops, origins) =
        (Vec::from_iter((0..nodes).map(|_| Top::new(began))), ["small", "large"].map(origin));
    let all = 10 * per_second;
    for number in 0..all {
        let (payer, payee) = (zipf.account(), zipf.account());
        let (from, now) = (&origins[usize::from(number % 100 > 0)], began + WINDOW * number / all);
        tops[zipf.1.usize(..nodes)].count_request(&transfer(number, &payer, &payee), from, now);
        *truth.entry(payee.clone()).or_default() += f64::from(payer != payee);
        *truth.entry(payer).or_default() += 1.0;
    }
    let question = TopRequest { limit: 64, order: Measure::Rows.into() };
    let answers = Vec::from_iter(tops.iter().map(|top| top.read(&question, began + WINDOW)));
    let keys = merge(answers.iter().flat_map(|it| it.keys.clone()), Measure::Rows, 10);
    let callers = merge(answers.iter().flat_map(|it| it.callers.clone()), Measure::Rows, 10);
    let mut counts = Vec::from_iter(truth.values().copied());
    counts.sort_by(|a, b| b.total_cmp(a));
    let true_count = |entry: &TopEntry| truth.get(&entry.name[..]).copied().unwrap_or(1.0);
    let found = keys.iter().filter(|entry| true_count(entry) >= counts[9]).count();
    let worst = keys.iter().map(|it| (requests(it) / true_count(it) - 1.0).abs()).fold(0.0, f64::max);
    let caller = (requests(&callers[1]) / f64::from(all / 100) - 1.0).abs();
    println!(
        "{nodes} nodes, {per_second}/s, Zipf {exponent}: {found} of 10, keys {worst:.3}, caller {caller:.3}"
    );
    (found, worst, caller)
}

#[test]
fn the_hottest_keys_and_a_small_caller_are_estimated_well_under_zipf() {
    for nodes in [3, 600] {
        let (found, keys, caller) = errors(nodes, 150_000, 0.99);
        assert!(found >= 9 && keys < 0.15 && caller < 0.15);
    }
}

#[test]
fn a_quiet_node_is_exact() {
    let (found, keys, caller) = errors(1, 200, 1.2);
    assert!(found == 10 && keys < 1e-9 && caller < 1e-9);
}

#[test]
fn after_a_flood_the_figures_lapse_and_a_single_request_counts_again() {
    let (began, key, from) = (Instant::now(), Key::new("k"), origin("app"));
    let (top, request) = (Top::new(began), transfer(0, &key, &key));
    (0..1_000_000).for_each(|_| top.count_request(&request, &from, began));
    let total =
        |seconds| top.read(&TopRequest::default(), began + Duration::from_secs(seconds)).total.unwrap();
    assert!((total(8).requests / 125_000.0 - 1.0).abs() < 0.05);
    assert_eq!(total(10).requests, 0.0);
    top.count_request(&request, &from, began + Duration::from_secs(10));
    assert_eq!(total(10).requests, 0.2);
}

#[test]
#[ignore = "a measurement"]
fn measure() {
    for (nodes, exponent) in
        [1, 3, 600].into_iter().flat_map(|nodes| [0.6, 0.8, 0.99, 1.2].map(|it| (nodes, it)))
    {
        errors(nodes, 150_000, exponent);
    }
    let (mut zipf, from) = (Zipf::new(0.99), origin("app"));
    let bodies = Vec::from_iter((0..10_007).map(|number| transfer(number, &zipf.account(), &zipf.account())));
    for per_second in [250, 5_000, 50_000, 150_000] {
        let (began, all) = (Instant::now(), 10 * per_second);
        let (top, times) = (Top::new(began), Vec::from_iter((0..all).map(|it| began + WINDOW * it / all)));
        let start = Instant::now();
        times.iter().zip(bodies.iter().cycle()).for_each(|(&now, body)| top.count_request(body, &from, now));
        let (took, start) = (start.elapsed(), Instant::now());
        black_box(top.read(&TopRequest { limit: 64, order: 0 }, began + WINDOW));
        println!(
            "{per_second}/s: {:?} a request, {:?} a second, {:?} to read",
            took / all,
            took / 10,
            start.elapsed()
        );
    }
}
