//! Other work gives way to transactions on a node that is short of processor time, and still ends.

use tessera_map::Change;
use tessera_model::{Key, Operation, Request, Scan, Span, Transaction, Value};
use tessera_protocol::report::{Chore, Condition};
use tessera_protocol::{Limits, Timing};
use tessera_sim::Trace;

use super::*;

/// Too short to be a lag, and long enough to leave other work only its least share.
const WAIT: Duration = ms(5);
const ROW_BYTES: usize = 40 << 10;

/// One range on 1, 2 and 3, which 4 could take.
struct Busy {
    cluster: Script,
    writes: usize,
    /// What any node has said that it holds back.
    held_back: Vec<(u32, Chore)>,
}

impl Busy {
    fn new() -> Self {
        let mut plan =
            Plan { backlog_bytes: 1 << 30, limits: Limits::default(), ..Plan::calm(4, &[&[1, 2, 3]]) };
        (plan.timing, plan.settings.copy_bytes_per_second) = (Timing::default(), 1 << 30);
        Self { cluster: Script::traced(plan, Trace::default()), writes: 0, held_back: vec![] }
    }

    /// With 200 rows, which take 8 MB.
    fn filled() -> Self {
        let mut busy = Self::new();
        busy.write_until(ROW_BYTES, |busy| busy.writes == 200);
        busy.cluster.run_for(FORGETTING);
        busy
    }

    fn put(&mut self, key: String, bytes: usize) {
        let operations = vec![Operation::Put(Key::new(key), Value::new("x".repeat(bytes)))];
        self.cluster.submit(1, Request::Transact(Transaction { operations, ..Transaction::default() }));
    }

    /// A hundred rows a second, or none if they have no bytes. Returns the milliseconds that it took.
    #[track_caller]
    fn write_until(&mut self, bytes: usize, is_over: impl Fn(&Self) -> bool) -> usize {
        for step in 0..3000 {
            if is_over(self) {
                return step * 10;
            } else if bytes > 0 {
                // A copy has soon passed the place of the others.
                let kind = if bytes == ROW_BYTES { "large" } else { "extra" };
                self.put(format!("{kind}.{:04}", self.writes), bytes);
                self.writes += 1;
            }
            self.cluster.run_for(ms(10));
            for node in (1..=4).filter(|&node| self.cluster.is_running(node)) {
                self.held_back
                    .extend(self.cluster.report(node).cpu.held_back.into_iter().map(|it| (node, it)));
            }
        }
        panic!("it has not ended in 30 s")
    }

    fn write(&mut self, bytes: usize, millis: usize) {
        let end = self.writes + millis / 10;
        self.write_until(bytes, |busy| busy.writes == end);
    }

    fn report_waits(&mut self) {
        (1..=3).for_each(|node| self.cluster.report_wait(node, WAIT));
    }

    fn has_held_back(&self, chore: Chore) -> bool {
        self.held_back.iter().any(|(_, held)| *held == chore)
    }

    /// Node 3 misses six seconds of writes. Returns how long it takes to catch up, while they go on.
    fn catch_up(&mut self, at_return: impl FnOnce(&mut Self)) -> usize {
        self.cluster.kill(3);
        self.write(ROW_BYTES, 6000);
        self.cluster.start(3);
        let is =
            |busy: &Self, condition| replica(&busy.cluster, 3).is_some_and(|it| it.condition == condition);
        self.write_until(ROW_BYTES, |busy| is(busy, Condition::Behind));
        at_return(self);
        self.write_until(ROW_BYTES, |busy| is(busy, Condition::Current))
    }

    /// Returns how long the new replica takes to be filled.
    fn copy(&mut self, written_bytes: usize) -> usize {
        self.cluster.begin_move(1, 1, 3, 4);
        let is_filled = |busy: &Self| replica(&busy.cluster, 4).is_some_and(|it| it.is_filled_but_for_holes);
        self.write_until(written_bytes, is_filled)
    }

    fn scan(&mut self, prefix: &str) -> usize {
        let span = Span { start: Key::new(format!("{prefix}.")), end: Key::new(format!("{prefix}/")) };
        let operations = vec![Operation::Scan(Scan { span, limit: 20, reverse: false })];
        self.cluster.submit(1, Request::Transact(Transaction { operations, ..Transaction::default() }))
    }
}

#[test]
fn replay_gives_way_on_crowded_cores_and_still_gains_on_the_writers() {
    let [free, slow_thread, crowded] =
        [(ms(0), ms(0)), (WAIT, ms(0)), (ms(0), WAIT)].map(|(wait, core_wait)| {
            let mut busy = Busy::new();
            busy.cluster.report_wait(3, wait);
            busy.cluster.report_core_wait(3, core_wait);
            (busy.catch_up(|_| {}), busy.held_back.contains(&(3, Chore::Replay)))
        });
    assert!(matches!([free, slow_thread], [(..1500, false), (..1500, false)]), "{free:?} {slow_thread:?}");
    assert!(matches!(crowded, (3000..15_000, true)), "{crowded:?}");
}

#[test]
fn replay_is_not_held_back_while_the_range_needs_its_replica() {
    let mut busy = Busy::new();
    busy.report_waits();
    busy.cluster.report_core_wait(3, WAIT);
    let took = busy.catch_up(|busy| busy.cluster.kill(2));
    assert!(took < 1000, "{took}");
}

#[test]
fn a_busy_node_serves_blocks_more_slowly() {
    let free = Busy::new().catch_up(|_| {});
    let mut busy = Busy::new();
    busy.report_waits();
    let took = busy.catch_up(|_| {});
    assert!(took > free + 300 && took < 6000 && busy.has_held_back(Chore::Blocks), "{took} and {free}");
}

#[test]
fn a_copy_gives_way_only_to_transactions_that_wait() {
    let [free, idle, pressed] = [(false, 10), (true, 0), (true, 10)].map(|(has_waits, written_bytes)| {
        let mut busy = Busy::filled();
        has_waits.then(|| busy.report_waits());
        (busy.copy(written_bytes), busy.has_held_back(Chore::Copy))
    });
    assert!(matches!([free, idle], [(..700, false), (..700, _)]), "{free:?} {idle:?}");
    assert!(matches!(pressed, (1300..3000, true)), "{pressed:?}");
}

#[test]
fn a_copy_that_gives_way_keeps_twice_the_writers_speed() {
    let mut busy = Busy::filled();
    busy.report_waits();
    let took = busy.copy(2 * ROW_BYTES);
    assert!(took < 1000, "{took}");
}

/// Its source may have left the range by then.
#[test]
fn a_read_that_is_held_back_ends_with_its_copy() {
    let spent = |busy: &Busy| -> Duration {
        let accounts = (1..=3).flat_map(|node| busy.cluster.report(node).cpu.spent);
        accounts.filter(|(chore, _)| *chore == Chore::Copy).map(|(_, spent)| spent).sum()
    };
    let mut busy = Busy::filled();
    busy.report_waits();
    busy.cluster.begin_move(1, 1, 3, 4);
    busy.write_until(10, |busy| busy.has_held_back(Chore::Copy));
    // Just after a chunk, the next has long to wait.
    let before = spent(&busy);
    busy.write_until(10, |busy| spent(busy) > before + ms(1));
    let since = busy.cluster.map().range(RangeId(1)).unwrap().movement.as_ref().unwrap().since;
    busy.cluster.propose(1, Change::Cancel(RangeId(1), since));
    let before = spent(&busy);
    busy.write(10, 2000);
    assert!(spent(&busy) < before + ms(1), "{:?} after {before:?}", spent(&busy));
}

#[test]
fn large_scans_take_turns_beside_transactions_and_small_ones_pass_them() {
    let mut busy = Busy::filled();
    busy.report_waits();
    busy.write(10, 500);
    let large = Vec::from_iter((0..4).map(|_| {
        busy.write(10, 20);
        busy.scan("large")
    }));
    let small = busy.scan("extra");
    let is_answered = |busy: &Busy, call| busy.cluster.reply(call).is_some_and(Result::is_ok);
    let small_took = busy.write_until(10, |busy| is_answered(busy, small));
    let large_took = busy.write_until(10, |busy| large.iter().all(|&call| is_answered(busy, call)));
    assert!(small_took <= 20 && (100..600).contains(&large_took), "{small_took} and {large_took}");
    assert!(busy.has_held_back(Chore::Scan));
}

#[test]
fn a_node_is_full_while_its_transactions_wait_long() {
    let mut busy = Busy::new();
    busy.cluster.report_core_wait(2, ms(10));
    busy.write(10, 4000);
    assert_eq!([1, 2].map(|node| busy.cluster.report(node).cpu.is_full), [false, true]);
    busy.cluster.run_for(ms(1500));
    assert!(!busy.cluster.report(2).cpu.is_full);
}
