//! An attempt, as its replicas see it: one share for each generation that it touches.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_map::Electorate;
use tessera_model::{
    Ageing, AttemptId, Epoch, GenerationId, IncarnationId, NodeId, OVERHEAD_BYTES, Timestamp, Version,
};

pub use super::route::Route;
pub use super::ruling::{Bar, Cost, Part, Recorded, RiderPart, RiderRuling, Ruling};
use crate::body::Body;
use crate::disk::Writes;
use crate::updates::{UpdateWriter, Updates};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShareId {
    pub generation: GenerationId,
    pub attempt: AttemptId,
}

/// The time alone nearly tells attempts apart.
impl Hash for ShareId {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.attempt.time.0 ^ self.generation.0.rotate_right(16));
    }
}

impl ShareId {
    /// The same attempt's share in another generation.
    pub fn sibling(self, generation: GenerationId) -> Self {
        Self { generation, ..self }
    }

    /// Sorts after the generation's attempts that began before `time`, and before the rest.
    pub fn bound(generation: GenerationId, time: Timestamp) -> Self {
        Self { generation, attempt: AttemptId { time, ..AttemptId::default() } }
    }
}

/// The guards and operations of a transaction that fall in one generation.
#[derive(Clone, Debug)]
pub struct Share {
    pub id: ShareId,
    pub epoch: Epoch,
    pub route: Route,
    /// The coordinator is a replica and will use its own results, so the others need not send theirs.
    pub local: bool,
    /// No share of the attempt writes, which this one's body could not tell (Q6). Never set at version 7.
    pub read_only: bool,
    /// That of the coordinator's map.
    pub ageing: Ageing,
    pub body: Body,
}

/// A share's `local`, `read_only` and `ageing`. Version 7 has only the first, and 8 the first two.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Widened")]
pub enum Manner {
    False,
    True,
    V8(bool, bool),
    V10(bool, bool, Ageing),
}

impl Manner {
    #[inline]
    pub fn of(&Share { local, read_only, ageing, .. }: &Share) -> Self {
        match local {
            _ if ageing != Ageing::default() => Self::V10(local, read_only, ageing),
            _ if read_only => Self::V8(local, read_only),
            false => Self::False,
            true => Self::True,
        }
    }

    #[inline]
    pub fn split(self) -> (bool, bool, Ageing) {
        match self {
            Self::False => (false, false, Ageing::default()),
            Self::True => (true, false, Ageing::default()),
            Self::V8(local, read_only) => (local, read_only, Ageing::default()),
            Self::V10(local, read_only, ageing) => (local, read_only, ageing),
        }
    }
}

impl Serialize for Share {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { id, epoch, route, body, .. } = self;
        (id, epoch, route, Manner::of(self), body).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Share {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (id, epoch, route, manner, body) = Deserialize::deserialize(deserializer)?;
        let (local, read_only, ageing) = Manner::split(manner);
        Ok(Self { id, epoch, route, local, read_only, ageing, body })
    }
}

impl Share {
    /// Whether as much from every range would still fit one answer.
    pub fn has_room_for(&self, part: &Part) -> bool {
        part.answer_bytes() * self.route.len() <= tessera_model::ANSWER_BYTES_MAX
    }

    /// That of its first rider, if it commits at this timestamp.
    pub fn version(&self, at: Timestamp) -> Version {
        Version { at, attempt: self.id.attempt }.of_rider(self.route.first_rider())
    }

    /// It needs no outcome of an older request id (R8), and finds no row with an earlier expiry (L5).
    pub fn claim_time(&self) -> Timestamp {
        let least_age = self.ageing.at(self.id.attempt.time);
        self.body.claims().map(|claim| claim.uuid.time()).fold(least_age.0, Ord::min)
    }

    /// Only the coordinator's own replica is waited for. Not so in the system range, whose other
    /// replicas must not refuse a change for lack of the last epoch.
    #[inline]
    pub fn is_private(&self, electorate: &Electorate) -> bool {
        self.local && self.route.len() == 1 && !electorate.is_system
    }

    pub fn weight(&self) -> usize {
        2 * OVERHEAD_BYTES + self.route.weight() + self.body.weight()
    }
}

/// Either kind puts the attempt into the voter's stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    For(Timestamp),
    /// No proposer may count it (R14).
    Abstention,
}

impl Vote {
    pub fn time(self) -> Option<Timestamp> {
        if let Self::For(time) = self { Some(time) } else { None }
    }
}

/// Ballot zero belongs to the coordinator. Recoverers use the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u32,
    pub node: NodeId,
    pub incarnation: IncarnationId,
    /// Counts the node's recoveries, so that it never proposes twice under one ballot.
    pub serial: u32,
}

/// What consensus agrees on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// The attempt has this place in the order. Whether its guards hold is another matter.
    Commit(Timestamp),
    Invalid,
}

/// An applied share, in a form that needs neither its body nor an evaluation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Effect {
    pub id: ShareId,
    pub route: Route,
    pub at: Timestamp,
    pub ruling: Ruling,
    pub writes: Writes,
}

impl Effect {
    pub fn weight(&self) -> usize {
        OVERHEAD_BYTES + self.route.weight() + self.writes.weight()
    }
}

/// What an effect adds to the body of its share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShortEffect {
    pub at: Timestamp,
    pub ruling: Ruling,
    pub updates: Updates,
}

impl ShortEffect {
    /// That of its first rider.
    pub fn version(&self, share: &Share) -> Version {
        share.version(self.at)
    }

    pub fn add_to(&self, writes: &mut Writes, share: &Share) {
        let mut cells = Vec::with_capacity(5 * share.body.rider_count());
        share.body.cells().for_each(|(cell, _)| cells.push(cell));
        let mut writer = UpdateWriter::new(writes, self.version(share));
        for update in self.updates.iter(&share.body) {
            writer.push(cells[usize::from(update.cell)], update);
        }
    }

    pub fn in_full(&self, share: &Share) -> Effect {
        // Without room for the values that lie in the body, the last small write would double it.
        let values: usize =
            self.updates.iter(&share.body).flat_map(|update| update.value).map(<[u8]>::len).sum();
        let bytes = share.body.weight().min(4 << 10) + self.updates.weight().max(values);
        let mut writes = Writes::with_capacity(bytes);
        self.add_to(&mut writes, share);
        Effect { id: share.id, route: share.route.clone(), at: self.at, ruling: self.ruling.clone(), writes }
    }
}

impl AsRef<Part> for Part {
    fn as_ref(&self) -> &Part {
        self
    }
}
