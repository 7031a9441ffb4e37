//! What replicas say of the attempts that they share with lost ranges, and what the map's plan makes of each.

use serde::{Deserialize, Serialize};
use tessera_map::{Loss, Map};
use tessera_model::{GenerationId, Span, Timestamp};

use crate::attempt::{Decision, Part, Route, Ruling, Share, ShareId};
use crate::backup::Region;
use crate::writes::Writes;

/// Whether the route names a lost generation.
#[inline]
pub fn is_stricken(map: &Map, route: &Route) -> bool {
    map.loss().is_some_and(|loss| route.iter().any(|&generation| loss.has(generation)))
}

/// D3: a recovery's plan may have overruled the share's parts, so no client is answered by them. The map may have leapt
/// past the whole recovery.
#[inline]
pub fn may_be_settled(map: &Map, share: &Share) -> bool {
    is_stricken(map, &share.route)
        || map.recoveries().last().is_some_and(|it| share.id.attempt.time < it.at)
            && map.electorate(share.id.generation).is_none()
}

/// D3: no holder had the share pending. So if it has committed, each living voter has applied it, and R13 can end it.
/// One that had heard it to be invalid has it pending again after a restart.
pub fn is_left_out(map: &Map, share: &Share) -> bool {
    map.loss().is_some_and(|loss| {
        is_stricken(map, &share.route)
            && !share.route.iter().any(|&generation| loss.is_unsettled(generation))
            && loss.settlement(share.id.generation, share.id.attempt).is_none()
    })
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// The next stricken shares that it has not applied, or in a healthy range has not forgotten.
    Pending { after: Option<ShareId> },
    /// What it knows of these shares, and of any others of their attempts.
    About(Vec<ShareId>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// Above every timestamp that its replicas know of, and every time that they have marked.
    pub latest: Timestamp,
    /// In order.
    pub pending: Vec<Share>,
    pub has_more: bool,
    pub known: Vec<Knowledge>,
    /// The lost keys of which its rows may be wrong, and so its log too.
    pub doubted: Vec<Span>,
}

/// What one replica knows of its share of an attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Knowledge {
    pub id: ShareId,
    /// Its range has forgotten the attempt (R13).
    pub is_gone: bool,
    pub decision: Option<Decision>,
    pub ruling: Option<Ruling>,
    pub is_applied: bool,
    /// Its own, if it waits for the others.
    pub part: Option<Part>,
}

/// How one share ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settlement {
    /// The hub of a star needs no other range for that (S1), and is left to find it.
    pub decision: Option<Decision>,
    /// One for the share's own generation, or at a hub one for the riders of each lost spoke. Since cluster version 11 a
    /// share may have none, and then waits for the word of a healthy range.
    pub rulings: Vec<(GenerationId, Ruling)>,
}

impl Settlement {
    pub fn of(loss: &Loss, id: ShareId) -> Option<Self> {
        postcard::from_bytes(loss.settlement(id.generation, id.attempt)?).ok()
    }

    pub fn ruling(&self, generation: GenerationId) -> Option<Ruling> {
        self.rulings.iter().find(|(ours, _)| *ours == generation).map(|(_, ruling)| ruling.clone())
    }
}

/// Asks a node for the writes that its change log has of some keys and times, newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogQuestion {
    pub regions: Vec<Region>,
    /// As the last page has given it.
    pub before: Option<(u64, u64)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LogPage {
    /// What it has whole of those regions, and so will ship by itself.
    pub unshipped: Vec<Region>,
    /// The keys of which it has every write that its replica has applied in those times. Only their writes follow.
    pub unbroken: Vec<Span>,
    pub writes: Vec<Writes>,
    pub next: Option<(u64, u64)>,
}

impl LogPage {
    /// Whether the archive is about to get more of those times from this node, which doubts its rows of these keys.
    pub fn will_ship(&self, doubted: &[Span]) -> bool {
        self.unshipped.iter().any(|region| !doubted.iter().any(|span| span.overlaps(&region.span)))
    }
}
