//! The state of the links: the weather, and the rules that hold or drop what arrives.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_protocol::Envelope;
use tessera_protocol::message::{Message, ShareId};

use crate::id::{Incarnation, MachineId};
use crate::store::encode;

/// An envelope on its way.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub from: MachineId,
    pub to: MachineId,
    pub envelope: Envelope,
    /// Ties its lines in a trace together.
    pub(crate) number: u64,
    /// The sender's, for as long as a crash of the sender can still lose it.
    pub(crate) incarnation: Option<Incarnation>,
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
pub struct Rule {
    target: Target,
    pub holds: bool,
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
                    parcel.envelope.messages().any(|message| stops(&message))
                }
            }
    }

    fn removes(&self, parcel: &Parcel, message: &Message) -> bool {
        matches!(&self.target, Target::Messages(test) if test(parcel, message))
    }

    pub fn keep(&mut self, parcel: Parcel) {
        if !self.stalled_links.contains(&(parcel.from, parcel.to)) {
            self.stalled_links.push((parcel.from, parcel.to));
        }
        if self.held.len() < Self::HELD_MAX {
            self.held.push(Parcel { incarnation: None, ..parcel });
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

/// All that is sent to one machine takes its turn on this.
pub struct NarrowLink {
    bytes_per_second: u64,
    busy_until: Duration,
    pub carried_bytes: u64,
}

impl NarrowLink {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, busy_until: Duration::ZERO, carried_bytes: 0 }
    }

    /// Returns when the last byte is through.
    fn carry(&mut self, parcel: &Parcel, from: Duration) -> Duration {
        let bytes = encode(&parcel.envelope).len() as u64;
        self.carried_bytes += bytes;
        self.busy_until =
            self.busy_until.max(from) + Duration::from_micros(bytes * 1_000_000 / self.bytes_per_second);
        self.busy_until
    }
}

#[derive(Default)]
pub struct Network {
    pub loss: Spell,
    pub duplication: Spell,
    pub reordering: Spell,
    /// Its percentage is that of `Timing::quiet` which a hop takes.
    pub delay: Spell,
    /// Added to whatever is sent to these machines.
    pub lateness: BTreeMap<MachineId, Duration>,
    pub narrow_links: BTreeMap<MachineId, NarrowLink>,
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

    /// Numbers the envelope.
    pub fn wrap(
        &mut self,
        from: MachineId,
        incarnation: Incarnation,
        to: MachineId,
        envelope: Envelope,
    ) -> Parcel {
        self.sent += 1;
        Parcel { from, to, envelope, number: self.sent, incarnation: Some(incarnation) }
    }

    /// When the parcel arrives, if it overtakes no other on its link.
    pub fn line_up(&mut self, parcel: &Parcel, earliest: Duration) -> Duration {
        let earliest =
            self.narrow_links.get_mut(&parcel.to).map_or(earliest, |link| link.carry(parcel, earliest));
        let last = &mut self.last_arrivals[parcel.from.0 as usize][parcel.to.0 as usize];
        *last = (earliest + self.lateness.get(&parcel.to).copied().unwrap_or_default()).max(*last);
        *last
    }

    /// The first rule that stops the parcel.
    pub fn stopper(&mut self, parcel: &Parcel) -> Option<&mut Rule> {
        self.rules.values_mut().find(|rule| rule.stops(parcel))
    }

    /// Takes out the messages that rules drop, and returns them if there are any.
    pub fn sift(&self, parcel: &mut Parcel) -> Option<Parcel> {
        let removed =
            |parcel: &Parcel, one: &Message| self.rules.values().any(|rule| rule.removes(parcel, one));
        if self.rules.is_empty() || !parcel.envelope.messages().any(|message| removed(parcel, &message)) {
            return None;
        }
        let (whole, mut lost) = (parcel.clone(), parcel.clone());
        parcel.envelope.retain(|message| !removed(&whole, message));
        lost.envelope.retain(|message| removed(&whole, message));
        Some(lost)
    }

    /// Ends the rule, and returns what it held.
    pub fn lift(&mut self, rule: RuleId) -> Option<Vec<Parcel>> {
        self.rules.remove(&rule).map(|rule| rule.held)
    }
}

/// The share that a message is about.
pub fn share(message: &Message) -> Option<ShareId> {
    match message {
        Message::Share(share, _) | Message::Proposer(share, _) | Message::Evaluated(share, ..) => {
            Some(*share)
        }
        _ => None,
    }
}
