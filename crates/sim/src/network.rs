//! Links that keep order, as TCP does, until the weather or a rule says otherwise.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_protocol::Envelope;
use tessera_protocol::map::Address;
use tessera_protocol::message::Message;

use crate::censor::share;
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
    Messages(MessageTest),
}

type MessageTest = Box<dyn Fn(&Parcel, &Message) -> bool>;

/// Acts on what it targets as that arrives.
///
/// A rule that *holds* stalls the link from there on, since a node ignores an envelope that others
/// have overtaken. One that *drops* takes messages about an attempt out of their envelope, as if
/// they had had one of their own. Any other message takes its whole envelope with it, because the
/// protocol relies on seeing the gap.
struct Rule {
    target: Target,
    holds: bool,
    stalled_links: Vec<(MachineId, MachineId)>,
    held: Vec<Parcel>,
}

impl Rule {
    /// More would overflow a real link's buffers.
    const HELD_MAX: usize = 2000;

    fn stops(&self, parcel: &Parcel) -> bool {
        self.stalled_links.contains(&(parcel.from, parcel.to))
            || match &self.target {
                Target::Parcels(test) => test(parcel),
                Target::Messages(test) => {
                    let stops = |one: &Message| (self.holds || share(one).is_none()) && test(parcel, one);
                    parcel.envelope.messages().iter().any(stops)
                }
            }
    }

    fn removes(&self, parcel: &Parcel, message: &Message) -> bool {
        matches!(&self.target, Target::Messages(test) if test(parcel, message))
    }

    fn keep(&mut self, parcel: Parcel) {
        if !self.stalled_links.contains(&(parcel.from, parcel.to)) {
            self.stalled_links.push((parcel.from, parcel.to));
        }
        if self.held.len() < Self::HELD_MAX {
            self.held.push(Parcel { life: None, ..parcel });
        }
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
    pub fn new(machines: usize) -> Self {
        Self { last_arrivals: vec![vec![Duration::ZERO; machines + 1]; machines + 1], ..Self::default() }
    }

    pub fn impose(&mut self, target: Target, holds: bool) -> RuleId {
        let rule = Rule { target, holds, stalled_links: vec![], held: vec![] };
        self.rules_made += 1;
        self.rules.insert(RuleId(self.rules_made), rule);
        RuleId(self.rules_made)
    }

    pub fn rules(&self) -> Vec<RuleId> {
        self.rules.keys().copied().collect()
    }

    pub fn held(&self, rule: RuleId) -> &[Parcel] {
        self.rules.get(&rule).map_or(&[], |rule| &rule.held)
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

    fn sift(&mut self, mut parcel: Parcel) -> Parcel {
        let removed = |parcel: &Parcel, one: &Message| {
            self.network.rules.values().any(|rule| rule.removes(parcel, one))
        };
        if parcel.envelope.messages().iter().any(|message| removed(&parcel, message)) {
            let whole = parcel.clone();
            parcel.envelope.retain(|message| !removed(&whole, message));
            let mut lost = whole.clone();
            lost.envelope.retain(|message| removed(&whole, message));
            self.trace_parcel(lost.from, Topic::Lost, "taken out ->", lost.to, &lost);
        }
        parcel
    }

    fn stop(&mut self, id: RuleId, parcel: Parcel) {
        let verb = if self.network.rules[&id].holds { "held ->" } else { "dropped ->" };
        self.trace_parcel(parcel.from, Topic::Lost, verb, parcel.to, &parcel);
        if let Some(rule) = self.network.rules.get_mut(&id).filter(|rule| rule.holds) {
            rule.keep(parcel);
        }
    }

    /// Ends the rule, and delivers what it held, unless another rule stops that.
    pub fn lift(&mut self, id: RuleId) {
        let Some(rule) = self.network.rules.remove(&id) else { return };
        note!(self, None, Fault, "{id:?} is lifted");
        rule.held.into_iter().for_each(|parcel| self.arrive(parcel));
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
