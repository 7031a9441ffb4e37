//! A failure or a return under load costs payments milliseconds. A story names the mutants that it catches.

use std::cell::Cell;
use std::rc::Rc;

use tessera_model::{Key, Operation};
use tessera_protocol::report::{Condition, Event};
use tessera_sim::{LanePlan, Parcel, Trace};

use super::*;

/// Few and wide, on six nodes in three zones. Node 5 is the first of one range, and 6 of another.
const RANGES: [[u32; 3]; 4] = [[1, 3, 5], [2, 4, 6], [5, 1, 3], [6, 2, 4]];
/// About what a packet waits for a node near its peak.
const HOP: Duration = ms(4);
/// When a client gives up on a silent node, and sends its calls to the next.
const CLIENT_PATIENCE: u64 = 50;

struct Payment {
    range: usize,
    began: Duration,
    /// The node and the call of its last sending.
    sent: (u32, usize),
}

/// Each range gets a payment every 4 ms. A third go to its busiest account, and a fifth to that of another range.
struct Bank {
    cluster: Script,
    now: Duration,
    count: usize,
    open: Vec<Payment>,
    /// The nodes that the client avoids.
    shunned: Vec<u32>,
    longest_wait: Duration,
}

impl Bank {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(change: impl FnOnce(&mut Plan)) -> Self {
        let ranges = RANGES.each_ref().map(|it| &it[..]);
        let mut plan =
            Plan { tallies: true, backlog_bytes: 1 << 30, lanes: LanePlan::Fixed(2), ..plan(&ranges) };
        change(&mut plan);
        let mut cluster = Script::traced(plan, Trace::default());
        (1..=6).for_each(|machine| cluster.delay(machine, HOP));
        let (now, open, shunned, longest_wait) = Default::default();
        let mut bank = Self { cluster, now, count: 0, open, shunned, longest_wait };
        bank.pay(600);
        bank
    }

    /// Returns the longest wait of the payments that were answered meanwhile, or are still open.
    fn pay(&mut self, millis: u64) -> Duration {
        for _ in 0..millis {
            self.begin();
            self.cluster.run_for(ms(1));
            self.now += ms(1);
            std::mem::take(&mut self.open).into_iter().for_each(|payment| self.attend(payment));
        }
        std::mem::take(&mut self.longest_wait)
    }

    fn begin(&mut self) {
        self.count += 1;
        let (turn, range) = (self.count / RANGES.len(), self.count % RANGES.len());
        let payee = match turn {
            _ if turn % 5 == 0 => format!("k{}.hot", (range + 1 + turn / 5 % 3) % RANGES.len()),
            _ if turn % 3 == 0 => format!("k{range}.hot"),
            _ => format!("k{range}.payee{}", turn % 7),
        };
        let adds = [(format!("k{range}.payer{}", turn % 11), -1), (payee, 1)];
        let adds = adds.map(|(key, delta)| Operation::QuietAdd(Key::new(key), delta));
        let node = self.trusted(RANGES[range].into_iter());
        let sent = (node, self.cluster.write(node, vec![], adds.into()));
        self.open.push(Payment { range, began: self.now, sent });
    }

    fn attend(&mut self, mut payment: Payment) {
        self.longest_wait = self.longest_wait.max(self.now - payment.began);
        let (node, call) = payment.sent;
        match self.cluster.reply(call) {
            Some(Ok(_)) => return,
            None if !self.shunned.contains(&node) => {}
            _ => {
                let in_turn = RANGES[payment.range].into_iter().cycle();
                let next = self.trusted(in_turn.skip_while(|&it| it != node).skip(1));
                payment.sent = (next, self.cluster.submit(next, self.cluster.request(call)));
            }
        }
        self.open.push(payment);
    }

    fn trusted(&self, mut nodes: impl Iterator<Item = u32>) -> u32 {
        nodes.find(|node| !self.shunned.contains(node)).unwrap()
    }

    /// The longest wait in the half second after these nodes have fallen silent.
    fn wait_after_silence_of(&mut self, nodes: &[u32]) -> Duration {
        let first = self.pay(CLIENT_PATIENCE);
        self.shunned = nodes.to_vec();
        first.max(self.pay(450))
    }

    /// Kills 5 for so long, and starts it again.
    fn leave_out(&mut self, millis: u64) {
        self.cluster.kill(5);
        self.shunned = vec![5];
        self.pay(millis);
        self.cluster.start(5);
    }

    fn count_messages(&mut self, test: impl Fn(&Parcel, &Message) -> bool + 'static) -> Rc<Cell<usize>> {
        let count = Rc::new(Cell::new(0));
        let sum = count.clone();
        self.cluster.discard(move |parcel| {
            sum.set(sum.get() + parcel.envelope.messages().filter(|it| test(parcel, it)).count());
            false
        });
        count
    }

    fn has_behind(&self, machine: u32) -> bool {
        self.cluster.report(machine).ranges.iter().any(|range| range.condition != Condition::Current)
    }

    /// Returns how long that has taken.
    fn pay_until(&mut self, test: impl Fn(&Self) -> bool) -> Duration {
        let began = self.now;
        while !test(self) {
            assert!(self.now - began < ms(5000), "it never came about");
            self.pay(5);
        }
        self.now - began
    }

    fn finish(mut self) {
        (1..=6).for_each(|machine| self.cluster.delay(machine, Duration::ZERO));
        self.cluster.finish();
    }
}

#[track_caller]
fn assert_within(wait: Duration, millis: u64) {
    assert!(wait <= ms(millis), "{wait:?}");
}

#[test]
fn no_payment_waits_long_when_a_node_or_a_zone_is_killed() {
    for victims in [&[5][..], &[5, 6]] {
        let mut bank = Bank::new();
        victims.iter().for_each(|&victim| bank.cluster.kill(victim));
        bank.shunned = victims.to_vec();
        assert_within(bank.pay(500), 60);
        bank.finish();
    }
}

/// The longest are the payments that the node had begun, and they have waited for some time when it fails.
#[test]
fn no_payment_waits_long_when_a_node_freezes_or_is_cut_off() {
    let faults: [fn(&mut Script); 2] = [|it| it.pause(5, ms(1000)), |it| _ = it.isolate(&[5])];
    for fault in faults {
        let mut bank = Bank::new();
        fault(&mut bank.cluster);
        assert_within(bank.wait_after_silence_of(&[5]), 100);
        bank.finish();
    }
}

/// `stalled-with-calls-open`. It goes on coordinating for most of a second, and has ended its calls when it falls silent.
#[test]
fn no_payment_waits_long_when_a_disk_stalls() {
    let mut bank = Bank::new();
    bank.cluster.stall_journal(5, ms(2000));
    assert_within(bank.pay(1500), 50);
    bank.finish();
}

/// `quiet-unnoticed`, `quiet-explained-by-lag`. The lag alone would explain 320 ms.
#[test]
fn a_node_that_freezes_while_its_peers_lag_holds_its_keys_no_longer_than_its_silence_shows() {
    let mut bank = Bank::new();
    (1..=6).for_each(|machine| bank.cluster.report_wait(machine, ms(20)));
    bank.pay(100);
    bank.cluster.pause(5, ms(1000));
    assert_within(bank.wait_after_silence_of(&[5]), 240);
    bank.finish();
}

/// `rejoining-asks`, `rejoining-coordinates`.
#[test]
fn a_node_that_returns_asks_about_no_attempt_and_coordinates_none_until_it_keeps_up() {
    let mut bank = Bank::new();
    bank.leave_out(3000);
    bank.pay_until(|bank| bank.cluster.count(Event::BlockReplayed) > 0);
    let questions = bank.count_messages(|parcel, message| {
        parcel.from.0 == 5 && matches!(message, Message::Share(_, ToShare::Ask { .. }))
    });
    bank.pay_until(|bank| !bank.has_behind(5));
    let call = bank.cluster.append(5, &["k2"]);
    bank.pay(1);
    assert!(matches!(bank.cluster.reply(call), Some(Err(_))));
    assert_within(bank.pay_until(|bank| !bank.cluster.report(5).behind), 700);
    assert_eq!(questions.get(), 0);
    bank.shunned.clear();
    assert_within(bank.pay(500), 40);
    bank.finish();
}

/// `rejoining-ends-before-the-store`. A replay leaves a store much to do, and the replica executes nothing until that is done.
#[test]
fn a_node_that_returns_is_not_relied_on_while_its_store_lacks_its_last_block() {
    let mut bank = Bank::new();
    bank.leave_out(3000);
    bank.pay_until(|bank| bank.cluster.count(Event::BlockReplayed) > 0 && !bank.has_behind(5));
    bank.pay(50);
    bank.cluster.stall_store(5, ms(2000));
    bank.shunned.clear();
    for _ in 0..19 {
        assert_within(bank.pay(100), 50);
        assert!(bank.cluster.report(5).behind);
    }
    assert_within(bank.pay(600), 50);
    assert!(!bank.cluster.report(5).behind);
    assert_eq!(bank.cluster.count(Event::VoteRefused), 0);
    bank.finish();
}

/// Its two replicas have some twenty blocks each to replay, and each takes a round trip of 44 ms.
fn far_behind() -> Bank {
    let mut bank = Bank::new();
    bank.leave_out(8000);
    bank.cluster.delay(5, ms(40));
    bank.pay_until(|bank| bank.cluster.count(Event::BlockReplayed) > 0);
    bank
}

fn is_vote(message: &Message) -> bool {
    matches!(message, Message::Proposer(_, tessera_protocol::message::ToProposer::Vote(_)))
}

/// `passive-only-with-many-ranges`.
#[test]
fn a_node_with_few_ranges_leaves_new_attempts_to_the_others_while_it_has_a_long_way() {
    let mut bank = far_behind();
    bank.pay(50);
    let votes = bank.count_messages(|parcel, message| parcel.from.0 == 5 && is_vote(message));
    bank.pay(100);
    assert!(bank.has_behind(5));
    assert_eq!(votes.get(), 0);
    bank.finish();
}

/// `passed-over-forgotten`. Their coordinator would send them again only after a quarter of a second.
#[test]
fn a_passive_replica_votes_for_what_it_has_just_passed_over_when_a_fellow_freezes() {
    let mut bank = far_behind();
    bank.pay(50);
    bank.cluster.pause(3, ms(1000));
    let call = bank.cluster.append(1, &["k0"]);
    let decided = |bank: &Bank| bank.cluster.count(Event::SlowPath);
    bank.cluster.run_for(ms(50));
    let before = decided(&bank);
    bank.cluster.run_for(ms(170));
    assert!(decided(&bank) > before);
    assert!(bank.cluster.await_reply(call).is_ok());
    bank.finish();
}

/// `blocks-one-at-a-time`.
#[test]
fn the_next_blocks_are_fetched_while_one_waits_for_its_rows() {
    let mut bank = far_behind();
    bank.cluster.stall_store(5, ms(300));
    let blocks = bank.count_messages(|parcel, message| {
        parcel.to.0 == 5 && matches!(message, Message::Range(_, ToRange::Block(_, Some(_))))
    });
    bank.pay(290);
    assert!((6..=10).contains(&blocks.get()), "{}", blocks.get());
    bank.finish();
}

/// `blocks-read-past-the-store`.
#[test]
fn a_row_that_a_block_has_written_is_not_loaded_until_the_store_has_it() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    let apart = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.stall_store(3, ms(1500));
    cluster.lift(apart);
    cluster.run_until(|cluster| cluster.count(Event::BlockReplayed) > 0);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.stored_value(3, "k0").as_deref(), Some("1,2,3,"));
    cluster.finish();
}

/// 2 and 3 have each just replayed a block, and each then misses the bodies of writes that the other has.
/// A block with those writes would have only 1 as its witness.
#[test]
fn two_replicas_that_await_blocks_at_once_fetch_the_bodies_after_all() {
    let mut cluster = Script::with(unbundled(plan(&[&[1, 2, 3]])));
    let miss = |cluster: &mut Script, machine: u32, count: usize| {
        let lost = cluster.withhold(2 + machine, &[machine], nothing);
        (0..count).for_each(|number| _ = cluster.append(2 + machine, &[&format!("k0.{machine}.{number}")]));
        cluster.run_for(ms(5));
        cluster.lift(lost);
    };
    let unfetched =
        cluster.discard_messages(|_, message| matches!(message, Message::Share(_, ToShare::Body(_))));
    for machine in [2, 3] {
        let replayed = cluster.count(Event::BlockReplayed);
        miss(&mut cluster, machine, 1);
        // It is rejoining for as long as its store lacks the block.
        cluster.stall_store(machine, ms(3000));
        cluster.run_until(|cluster| cluster.count(Event::BlockReplayed) > replayed);
    }
    [2, 3].into_iter().for_each(|machine| miss(&mut cluster, machine, 50));
    cluster.lift(unfetched);
    cluster.run_for(ms(6000));
    assert!((1..=3).all(|machine| !cluster.report(machine).behind));
    cluster.commit(1, &["k0"]);
    cluster.finish();
}

/// `rejoining-for-ever`, `rejoining-renewed-by-old-blocks`.
/// Both fellows offer 3 a run of blocks. It begins with writes that 3 has, and goes on with
/// writes whose only witness is 1, since 2 has a copy of its rows. So 3 goes from one source to the other, and each begins anew.
#[test]
fn blocks_that_bring_nothing_keep_no_replica_from_fetching_bodies() {
    let mut plan = Plan { backlog_bytes: 0, ..unbundled(plan(&[&[1, 2, 3]])) };
    plan.limits.chunk_bytes = 128;
    let mut cluster = Script::with(plan);
    let apart = cluster.isolate(&[2]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    let unvetted = cluster.withhold(2, &[1, 3], nothing);
    cluster.lift(apart);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) > 0);
    (0..5).for_each(|number| cluster.commit(1, &[&format!("k0.shared{number}")]));
    let lost = cluster.withhold(4, &[3], nothing);
    let missed = Vec::from_iter((0..100).map(|number| format!("k0.missed{number}")));
    missed.iter().for_each(|key| _ = cluster.append(4, &[key]));
    cluster.run_for(ms(20));
    cluster.run_until(|cluster| cluster.count(Event::BlockReplayed) > 20);
    cluster.lift(lost);
    cluster.lift(unvetted);
    cluster.run_for(ms(4000));
    assert!(missed.iter().all(|key| cluster.stored_value(3, key).is_some()));
    cluster.finish();
}

fn count_questions(bank: &mut Bank) -> Rc<Cell<usize>> {
    bank.count_messages(|parcel, message| {
        parcel.from.0 == 5 && matches!(message, Message::Share(_, ToShare::Ask { .. }))
    })
}

/// `replaying-fetches-bodies`. Near the peak, those questions made the other fellow quiet in its turn.
#[test]
fn a_replica_that_replays_asks_for_no_body_when_a_fellow_pauses() {
    let mut bank = Bank::new();
    bank.leave_out(4000);
    bank.cluster.stall_store(5, ms(1500));
    bank.pay(1000);
    let questions = count_questions(&mut bank);
    bank.cluster.pause(3, ms(100));
    bank.pay(150);
    assert!(bank.has_behind(5));
    assert_eq!(questions.get(), 0);
    bank.finish();
}

/// `rejoining-ends-with-a-pause`.
#[test]
fn a_replica_that_rejoins_asks_nothing_when_a_fellow_pauses_briefly() {
    let mut bank = Bank::new();
    bank.leave_out(3000);
    bank.pay_until(|bank| bank.cluster.count(Event::BlockReplayed) > 0 && !bank.has_behind(5));
    let questions = count_questions(&mut bank);
    bank.cluster.pause(3, ms(100));
    bank.pay(150);
    assert_eq!(questions.get(), 0);
    bank.finish();
}

/// `far-straggler-awaited`.
#[test]
fn nothing_is_remembered_for_a_replica_that_has_seconds_to_replay() {
    let mut bank = Bank::new();
    bank.leave_out(6000);
    let while_away = bank.cluster.report(1).records;
    bank.cluster.stall_store(5, ms(2500));
    bank.pay(2000);
    let records = bank.cluster.report(1).records;
    assert!(bank.has_behind(5) && records < while_away * 3 / 2, "{records} after {while_away}");
    bank.finish();
}

/// `backlog-let-go-early`, `backlog-kept-for-good`.
#[test]
fn the_store_keeps_blocks_for_as_long_as_a_holder_lacks_them() {
    let mut cluster = cluster(&[&[1, 2, 3], &[1, 2, 4]]);
    let absences = [(3, "k0"), (4, "k1")].map(|(machine, key)| {
        let apart = cluster.isolate(&[machine]);
        cluster.commit(1, &[key]);
        cluster.run_for(FORGETTING * 2);
        (apart, cluster.needed_blocks(1))
    });
    assert!(absences[0].1 > 0 && absences[1].1 > absences[0].1);
    cluster.lift(absences[0].0);
    cluster.run_for(FORGETTING * 2);
    assert!((1..absences[1].1).contains(&cluster.needed_blocks(1)));
    cluster.lift(absences[1].0);
    cluster.run_for(FORGETTING * 2);
    assert_eq!((cluster.needed_blocks(1), cluster.count(Event::CopyInstalled)), (0, 0));
    cluster.finish();
}

/// `passive-only-for-blocks`.
#[test]
fn a_voter_that_takes_a_copy_on_crowded_cores_leaves_new_attempts_to_the_others() {
    let mut bank = Bank::with(|plan| (plan.backlog_bytes, plan.lanes) = (0, LanePlan::Fixed(1)));
    [1, 3].into_iter().for_each(|source| bank.cluster.hang_chunks(source, ms(6000)));
    bank.leave_out(3000);
    bank.cluster.report_core_wait(5, ms(3));
    bank.pay(1500);
    let votes = bank.count_messages(|parcel, message| parcel.from.0 == 5 && is_vote(message));
    bank.pay(100);
    assert!(bank.has_behind(5));
    assert_eq!(votes.get(), 0);
    bank.finish();
}
