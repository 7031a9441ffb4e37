//! The checks that go ahead of a report of floors (W1).

use serde::{Deserialize, Serialize};
use tessera_model::{AttemptId, GenerationId, Opaque, Timestamp};

use super::Check;
use crate::attempt::ShareId;
use crate::floor::Floors;

const ENTRY_BYTES: usize = 16 + 3 * 2;
const HIGH_BYTES: usize = 6;

/// The checks of all attempts that the sender has applied under `to` and not under `from`, and of some others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checklist {
    pub narrow: NarrowChecklist,
    /// The other bytes of each hash, in the same order.
    high_bytes: Opaque,
    /// Its checks of the attempts that began before this are second-hand (W6).
    pub secondhand_until: Timestamp,
    /// So is the report that follows.
    pub is_report_secondhand: bool,
    /// It has every attempt that its sender has applied, from its lower floors to the bounds of its upper ones.
    is_complete: bool,
}

/// All of it that cluster version 8 has.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "Checklist")]
pub struct NarrowChecklist {
    /// The sender has forgotten these floors, or has compared them with the recipient's checks.
    from: Floors,
    /// It has reached these.
    to: Floors,
    /// For each generation, its attempts in order, each followed by the two lowest bytes of its hashes.
    entries: Vec<(GenerationId, Opaque)>,
}

impl From<NarrowChecklist> for Checklist {
    fn from(narrow: NarrowChecklist) -> Self {
        let (high_bytes, secondhand_until) = Default::default();
        Self { narrow, high_bytes, secondhand_until, is_report_secondhand: false, is_complete: false }
    }
}

impl Checklist {
    /// The checks must be in the order of their ids.
    pub fn new(from: Floors, to: Floors, checks: &[(ShareId, Check)]) -> Self {
        let encode = |run: &[(ShareId, Check)]| {
            let entries = Vec::from_iter(run.iter().map(|(id, check)| {
                let mut entry = [0; ENTRY_BYTES];
                entry[..16].copy_from_slice(&id.attempt.to_bytes());
                entry[16..]
                    .copy_from_slice(check.hashes().map(|it| (it as u16).to_le_bytes()).as_flattened());
                entry
            }));
            (run[0].0.generation, Opaque::new(entries.as_flattened()))
        };
        let runs = checks.chunk_by(|(one, _), (other, _)| one.generation == other.generation);
        let high = |hash: u64| {
            let [_, _, high @ ..] = hash.to_le_bytes();
            high
        };
        let high = Vec::from_iter(checks.iter().flat_map(|(_, check)| check.hashes().map(high)));
        let narrow = NarrowChecklist { from, to, entries: runs.map(encode).collect() };
        Self { high_bytes: Opaque::new(high.as_flattened()), is_complete: true, ..narrow.into() }
    }

    /// It says nothing of the attempts that it lacks.
    pub fn partial(forgotten: &Floors, checks: &[(ShareId, Check)]) -> Option<Self> {
        let list = || Self::new(forgotten.clone(), forgotten.clone(), checks);
        (!checks.is_empty()).then(|| Self { is_complete: false, ..list() })
    }

    pub fn lower_floors(&self) -> &Floors {
        &self.narrow.from
    }

    pub fn upper_floors(&self) -> &Floors {
        &self.narrow.to
    }

    /// Whether the sender has certainly not applied these, which must be [missing from it](Self::stuck).
    pub fn proves_unapplied(&self, missing: &[ShareId]) -> bool {
        self.is_complete && !missing.iter().any(|&id| self.narrow.from.covers(id))
    }

    /// The exceptions to the sender's floors that it has no check of, in order.
    pub fn stuck(&self) -> Vec<ShareId> {
        let checks = if self.narrow.to.has_exceptions() { self.checks() } else { vec![] };
        let exceptions = self.narrow.to.iter().flat_map(|&(generation, ref floor)| {
            floor.except.iter().map(move |&attempt| ShareId { generation, attempt })
        });
        exceptions.filter(|id| checks.binary_search_by_key(id, |(id, _)| *id).is_err()).collect()
    }

    pub fn checks(&self) -> Vec<(ShareId, Check)> {
        let mut high = self.high_bytes.as_chunks::<HIGH_BYTES>().0.iter().copied();
        let mut hash = |[a, b]: [u8; 2]| {
            let [c, d, e, f, g, h] = high.next().unwrap_or_default();
            u64::from_le_bytes([a, b, c, d, e, f, g, h])
        };
        let mut checks = Vec::new();
        for (generation, entries) in &self.narrow.entries {
            checks.extend(entries.as_chunks::<ENTRY_BYTES>().0.iter().map(|entry| {
                let [attempt @ .., a, b, c, d, e, f] = *entry;
                let [effect, rows, sums] = [[a, b], [c, d], [e, f]].map(&mut hash);
                let id = ShareId { generation: *generation, attempt: AttemptId::from_bytes(attempt) };
                (id, Check { effect, rows, sums, ..Check::default() })
            }));
        }
        checks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_has_whole_hashes_and_that_of_version_8_their_lowest_bits() {
        let id = |number| ShareId { generation: GenerationId(number), attempt: AttemptId::default() };
        let check = |effect: u64| Check { effect, rows: !effect, ..Check::default() };
        let checks = [(id(1), check(1 << 63 | 7)), (id(2), check(1 << 16 | 7))];
        let list = Checklist::new(Floors::default(), Floors::default(), &checks);
        assert_eq!(list.checks(), checks);
        let narrow = checks.map(|(id, check)| (id, check.lowest_bits().into()));
        assert_eq!(Checklist::from(list.narrow).checks(), narrow);
    }
}
