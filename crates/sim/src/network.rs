//! Links that keep order, as TCP does, until the weather or a rule says otherwise.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_protocol::Envelope;
use tessera_protocol::map::Address;
use tessera_protocol::message::{Message, ToRange};

use crate::dice::Dice;
use crate::machine::{Input, Life};
use crate::store::encode;
use crate::trace::describe_envelope;
use crate::world::{Breach, Checked, Happening, World};
use crate::{MachineId, Topic};

/// An envelope on its way.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub from: MachineId,
    pub to: MachineId,
    pub envelope: Envelope,
    /// Ties its lines in a trace together.
    number: u64,
    /// The sender's, for as long as a crash of the sender can still lose it.
    life: Option<Life>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RuleId(u64);

pub enum Target {
    Parcels(Box<dyn Fn(&Parcel) -> bool>),
    /// Never notices: the protocol relies on noticing their loss, as it can on a real link.
    Messages(MessageTest),
}

type MessageTest = Box<dyn Fn(&Parcel, &Message) -> bool>;

/// Stops what it targets as that arrives.
pub struct Rule {
    pub target: Target,
    /// What it keeps until it is lifted. `None` if it drops them.
    pub held: Option<Vec<Parcel>>,
}

impl Rule {
    fn stops(&self, parcel: &Parcel) -> bool {
        matches!(&self.target, Target::Parcels(test) if test(parcel))
    }

    fn stops_message(&self, parcel: &Parcel, message: &Message) -> bool {
        matches!(&self.target, Target::Messages(test) if test(parcel, message))
            && !matches!(message, Message::Range(_, ToRange::Notice(_)))
    }
}

/// A chance that holds until some time.
#[derive(Clone, Copy, Default)]
pub struct Spell {
    pub percent: u32,
    pub until: Duration,
}

impl Spell {
    pub fn at(self, now: Duration) -> u32 {
        if now < self.until { self.percent } else { 0 }
    }
}

#[derive(Default)]
pub struct Network {
    pub loss: Spell,
    pub duplication: Spell,
    pub reordering: Spell,
    /// Its percentage is that of `Timing::quiet` which a hop takes.
    pub delay: Spell,
    rules: BTreeMap<RuleId, Rule>,
    rules_made: u64,
    /// By sender and receiver.
    last_arrivals: Vec<Vec<Duration>>,
    sent: u64,
}

impl Network {
    /// More would overflow a real link's buffers.
    const HELD_MAX: usize = 2000;

    pub fn new(machines: usize) -> Self {
        Self { last_arrivals: vec![vec![Duration::ZERO; machines + 1]; machines + 1], ..Self::default() }
    }

    pub fn impose(&mut self, rule: Rule) -> RuleId {
        self.rules_made += 1;
        self.rules.insert(RuleId(self.rules_made), rule);
        RuleId(self.rules_made)
    }

    pub fn rules(&self) -> Vec<RuleId> {
        self.rules.keys().copied().collect()
    }

    pub fn held(&self, rule: RuleId) -> &[Parcel] {
        self.rules.get(&rule).and_then(|rule| rule.held.as_deref()).unwrap_or_default()
    }
}

impl World {
    pub fn send(&mut self, from: MachineId, address: &Address, mut envelope: Envelope) -> Checked {
        let to = self.machines.iter().find(|machine| machine.address == *address).map(|machine| machine.id);
        let to = to.ok_or_else(|| Breach::new("unknown address", format!("{from} writes to {address}")))?;
        if self.plan.encoded {
            let bytes = encode(&envelope);
            self.absorb(&bytes);
            envelope = postcard::from_bytes(&bytes).expect("envelopes decode as they were encoded");
        }
        self.network.sent += 1;
        let parcel =
            Parcel { from, to, envelope, number: self.network.sent, life: Some(self.machines[from].life) };
        self.trace_parcel(from, Topic::Send, "->", to, &parcel);
        self.intercept(&parcel);

        let (now, quiet, network) = (self.now, self.plan.timing.quiet, &self.network);
        let [loss, duplication, reordering, delay] =
            [network.loss, network.duplication, network.reordering, network.delay].map(|spell| spell.at(now));
        let arrival = now + self.rng.around(self.plan.hop.max(quiet * delay / 100));
        if self.rng.percent(duplication) {
            let late = self.rng.spread(self.plan.hop..=quiet * 16);
            self.agenda.add(arrival + late, Happening::Arrival(Parcel { life: None, ..parcel.clone() }));
        }
        if self.rng.percent(loss) {
            self.trace_parcel(from, Topic::Lost, "lost ->", to, &parcel);
        } else if self.rng.percent(reordering) {
            let late = self.rng.spread(self.plan.hop..=quiet * 4);
            self.agenda.add(arrival + late, Happening::Arrival(Parcel { life: None, ..parcel }));
        } else {
            let last = &mut self.network.last_arrivals[from.0 as usize][to.0 as usize];
            *last = arrival.max(*last);
            self.agenda.add(*last, Happening::Arrival(parcel));
        }
        Ok(())
    }

    pub fn arrive(&mut self, parcel: Parcel) {
        let (from, to) = (parcel.from, parcel.to);
        let orphan = parcel.life.is_some_and(|life| life != self.machines[from].life);
        if orphan && self.is_stormy() && self.rng.percent(30) {
            return self.trace_parcel(from, Topic::Lost, "died with its sender ->", to, &parcel);
        }
        if let Some((&id, _)) = self.network.rules.iter().find(|(_, rule)| rule.stops(&parcel)) {
            self.stop(id, parcel);
        } else if self.machines[to].process.is_some() {
            let parcel = self.sift(parcel);
            self.give(to, Input::Envelope(parcel));
        } else {
            self.trace_parcel(from, Topic::Lost, "found nobody ->", to, &parcel);
            if self.rng.bool() {
                self.hint_unreachable(from, to);
            }
        }
    }

    /// Takes out the messages that rules stop. Those that are held arrive later, in what looks like a
    /// repeat of the envelope.
    fn sift(&mut self, mut parcel: Parcel) -> Parcel {
        let stopper = |network: &Network, parcel: &Parcel| {
            let stops =
                |rule: &Rule| parcel.envelope.messages().iter().any(|one| rule.stops_message(parcel, one));
            network.rules.iter().find(|(_, rule)| stops(rule)).map(|(&id, _)| id)
        };
        while let Some(id) = stopper(&self.network, &parcel) {
            let (rule, whole, mut stopped) = (&self.network.rules[&id], parcel.clone(), parcel.clone());
            parcel.envelope.retain(|message| !rule.stops_message(&whole, message));
            stopped.envelope.retain(|message| rule.stops_message(&whole, message));
            self.stop(id, stopped);
        }
        parcel
    }

    fn stop(&mut self, id: RuleId, parcel: Parcel) {
        let holds = self.network.rules[&id].held.as_ref().is_some_and(|held| held.len() < Network::HELD_MAX);
        let verb = if holds { "held ->" } else { "dropped ->" };
        self.trace_parcel(parcel.from, Topic::Lost, verb, parcel.to, &parcel);
        if let Some(held) =
            self.network.rules.get_mut(&id).and_then(|rule| rule.held.as_mut()).filter(|_| holds)
        {
            held.push(Parcel { life: None, ..parcel });
        }
    }

    /// Ends the rule, and delivers what it held, unless another rule stops that.
    pub fn lift(&mut self, id: RuleId) {
        let Some(rule) = self.network.rules.remove(&id) else { return };
        note!(self, None, Fault, "{id:?} is lifted");
        rule.held.into_iter().flatten().for_each(|parcel| self.arrive(parcel));
    }

    pub fn hint_unreachable(&mut self, id: MachineId, peer: MachineId) {
        let delay = self.rng.around(self.plan.hop);
        self.after(delay, Happening::Input(id, self.machines[id].life, Input::Unreachable(peer)));
    }

    pub fn trace_parcel(
        &mut self,
        id: MachineId,
        topic: Topic,
        verb: &str,
        peer: MachineId,
        parcel: &Parcel,
    ) {
        if self.trace.covers(self.now) {
            for line in describe_envelope(&parcel.envelope) {
                self.trace.tell(
                    self.now,
                    Some(id),
                    topic,
                    &format!("{verb} {peer} [{}] {line}", parcel.number),
                );
            }
        }
    }
}
