//! What the survivors do for a node that is away, and when it returns, is little and comes evenly.

use std::cell::Cell;
use std::rc::Rc;

use tessera_model::{Key, Operation, Value};
use tessera_protocol::message::ToProposer;
use tessera_protocol::report::{Condition, Event};
use tessera_sim::{LanePlan, Trace};

use super::*;

const RANGES: usize = 20;

/// Twenty ranges on 1, 2 and 3, each of which gets a hundred new rows a second.
struct Loaded {
    cluster: Script,
    calls: Vec<usize>,
}

impl Loaded {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(change: impl FnOnce(&mut Plan)) -> Self {
        let mut plan = Plan { backlog_bytes: 1 << 30, ..plan(&[&[1, 2, 3][..]; RANGES]) };
        change(&mut plan);
        let cluster = Script::traced(plan, Trace::default());
        let mut loaded = Self { cluster, calls: Vec::new() };
        loaded.write(2000);
        loaded
    }

    fn write(&mut self, millis: usize) {
        for _ in 0..2 * millis {
            let key = format!("k{:02}.{:x}", self.calls.len() % RANGES, self.calls.len().reverse_bits());
            let append = Operation::Append(Key::new(key), Value::new("x,"));
            self.calls.push(self.cluster.write(1, vec![], vec![append]));
            self.cluster.run_for(ms(1) / 2);
        }
    }

    /// By how much a count grows in so long.
    fn growth(&mut self, millis: usize, count: impl Fn(&Script) -> u64) -> u64 {
        let before = count(&self.cluster);
        self.write(millis);
        count(&self.cluster) - before
    }

    fn has_caught_up(&self) -> bool {
        self.cluster.report(3).ranges.iter().all(|range| range.condition == Condition::Current)
    }

    /// No write was refused, even for a moment.
    #[track_caller]
    fn finish(mut self) {
        assert!(self.calls.iter().all(|&call| self.cluster.await_reply(call).is_ok()));
        self.cluster.finish();
    }
}

#[test]
fn the_ranges_of_a_dead_node_spill_at_different_times_and_soon_stop_waiting_for_it() {
    let mut loaded = Loaded::new();
    loaded.cluster.kill(3);
    let spills = Vec::from_iter((0..24).map(|_| loaded.growth(250, |it| it.count(Event::BlockSpilled))));
    // Each of two survivors spills for each range, a little more often than once a second.
    assert!((160..320).contains(&spills.iter().sum::<u64>()), "{spills:?}");
    assert!(spills.iter().all(|&blocks| blocks <= 24), "{spills:?}");
    assert!(loaded.cluster.report(1).records < 2500, "{}", loaded.cluster.report(1).records);
    loaded.finish();
}

#[test]
fn an_outage_adds_little_to_the_journal() {
    let mut loaded = Loaded::new();
    let journaled = |cluster: &Script| cluster.node(1).journaled_bytes().0;
    let at_rest = loaded.growth(2000, journaled);
    loaded.cluster.kill(3);
    loaded.write(3000);
    let in_outage = loaded.growth(2000, journaled);
    assert!(in_outage < at_rest * 4 / 3, "{at_rest} and {in_outage}");
    loaded.finish();
}

#[test]
fn a_node_that_returns_is_answered_a_few_ranges_at_a_time() {
    let mut loaded = Loaded::new();
    loaded.cluster.kill(3);
    loaded.write(1700);
    let (listed, remembered) = (Rc::new(Cell::new(0)), loaded.cluster.report(1).records as u64);
    let sum = listed.clone();
    loaded.cluster.discard(move |parcel| {
        for message in parcel.envelope.messages().filter(|_| (parcel.from.0, parcel.to.0) == (1, 3)) {
            let records = match message {
                Message::Range(_, ToRange::Recollected(_, memory)) => memory.stances.len(),
                Message::Range(_, ToRange::Subscribed { notices, .. }) => notices.len() / 2,
                _ => 0,
            };
            sum.set(sum.get() + records as u64);
        }
        false
    });
    loaded.cluster.start(3);
    let steps = Vec::from_iter((0..1700).map(|_| loaded.growth(1, |_| listed.get())));
    let (most, all) = (steps.iter().max().unwrap(), steps.iter().sum::<u64>());
    assert!(remembered > 1500 && *most < 1400 && all > remembered, "{most} of {all}, {remembered}");
    assert!(loaded.has_caught_up());
    loaded.finish();
}

/// Kills 3 for long enough, and slows its replay down. Returns how many votes it has sent.
fn begin_replay(loaded: &mut Loaded) -> Rc<Cell<u64>> {
    loaded.cluster.kill(3);
    loaded.write(8000);
    let votes = Rc::new(Cell::new(0));
    let sum = votes.clone();
    loaded.cluster.discard(move |parcel| {
        let is_vote = |message: &Message| {
            parcel.from.0 == 3 && matches!(message, Message::Proposer(_, ToProposer::Vote(_)))
        };
        sum.set(sum.get() + parcel.envelope.messages().filter(is_vote).count() as u64);
        false
    });
    loaded.cluster.start(3);
    loaded.cluster.delay(3, ms(20));
    assert!((0..1000).any(|_| loaded.growth(1, |it| it.count(Event::BlockReplayed)) > 0));
    loaded.write(60);
    votes
}

#[test]
fn a_node_that_replays_leaves_new_attempts_to_the_others() {
    let mut loaded = Loaded::new();
    let votes = begin_replay(&mut loaded);
    assert_eq!(loaded.growth(50, |_| votes.get()), 0);
    loaded.write(2000);
    assert!(loaded.has_caught_up() && loaded.growth(50, |_| votes.get()) >= 90);
    loaded.cluster.delay(3, Duration::ZERO);
    loaded.finish();
}

/// How long a write takes in a range that 3 is replaying, just after 2 has died.
fn wait_beside_a_replay(change: impl FnOnce(&mut Plan)) -> Duration {
    let mut loaded = Loaded::with(change);
    begin_replay(&mut loaded);
    loaded.cluster.kill(2);
    loaded.cluster.run_for(ms(30));
    let behind =
        loaded.cluster.report(3).ranges.into_iter().find(|range| range.condition == Condition::Behind);
    let call = loaded.cluster.append(1, &[&format!("k{:02}", behind.unwrap().range.0 - 1)]);
    let wait = loaded.cluster.await_wait(call);
    assert!(loaded.cluster.await_reply(call).is_ok());
    loaded.cluster.delay(3, Duration::ZERO);
    loaded.finish();
    wait
}

#[test]
fn a_node_that_replays_votes_as_soon_as_it_is_needed() {
    assert!(wait_beside_a_replay(|plan| plan.verifies_all_writes = false) < ms(80));
    // The rest of the replay takes 75 ms. A write that 3 had passed over would take 400 ms.
    assert!(wait_beside_a_replay(|_| {}) < ms(125));
}

/// A stated cost. The answer waits until the node has caught up, and can bear the other replica out (W7).
#[test]
#[should_panic(expected = "the answer waits for the replay")]
fn a_write_is_answered_at_once_while_one_replica_is_dead_and_another_replays() {
    assert!(wait_beside_a_replay(|_| {}) < ms(80), "the answer waits for the replay");
}

#[test]
fn a_replica_that_lacks_an_old_body_calls_no_key_jammed_and_is_not_waited_for() {
    let mut cluster = Script::traced(plan(&[&[1, 2, 3]]), Trace::default());
    cluster.withhold(4, &[3], nothing);
    cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 3 && matches!(message, Message::Share(_, ToShare::Body(_)))
    });
    cluster.commit(4, &["k0.other"]);
    cluster.run_for(ms(50));
    for machine in [1, 3].repeat(100) {
        let call = cluster.append(machine, &["k0"]);
        assert!(cluster.await_wait(call) < ms(10) && cluster.await_reply(call).is_ok());
    }
    assert_eq!(cluster.count(Event::VoteRefused), 0);
    cluster.finish();
}

#[test]
fn a_node_replays_and_passes_over_new_attempts_in_its_lanes() {
    let mut loaded = Loaded::with(|plan| plan.lanes = LanePlan::Fixed(3));
    let streams = Rc::new(Cell::new(0));
    let sum = streams.clone();
    loaded.cluster.discard(move |parcel| {
        let is_start = |message: &Message| {
            parcel.from.0 == 3 && matches!(message, Message::Range(_, ToRange::Subscribed { .. }))
        };
        sum.set(sum.get() + parcel.envelope.messages().filter(is_start).count());
        false
    });
    begin_replay(&mut loaded);
    // No lane takes the start of a stream.
    assert!((0..100).any(|_| loaded.growth(1, |_| streams.get() as u64) == 0 && streams.get() >= 2 * RANGES));
    let replayed = loaded.cluster.count(Event::BlockReplayed);
    let left = loaded.growth(50, |it| it.count(Event::LeftByLane));
    let replayed = loaded.cluster.count(Event::BlockReplayed) - replayed;
    // Each request for a block is left, at its source.
    assert!(replayed >= 20 && left < 2 * replayed, "{left} for {replayed} blocks");
    loaded.write(2000);
    assert!(loaded.has_caught_up());
    loaded.cluster.delay(3, Duration::ZERO);
    loaded.finish();
}
