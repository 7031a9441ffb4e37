//! What each node may yet ship. Since cluster version 9.
//!
//! Slices can come in any order and after any time, so their absence proves nothing. Each node therefore keeps a note of the time
//! below which it has nothing more to ship. Writes that the archive lacks are lost once every member has passed them.

use std::collections::BTreeMap;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use tessera_model::{Epoch, NodeId, Timestamp};

use crate::read::windows::joined;
use crate::region::span_of;
use crate::{Archive, Error, Note, NoteKind, Region, Result};

/// The content of a [`NoteKind::Owed`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Debtor {
    pub node: NodeId,
    /// It makes each of the node's notes a new object.
    pub noted_at: Timestamp,
    /// Of its map.
    pub epoch: Epoch,
    /// All that may ship under that map, with their names.
    pub members: BTreeMap<NodeId, String>,
}

/// From when on each node may owe something. It stays true as it ages.
#[derive(Clone, Debug, Default)]
pub struct Debts {
    /// Times before the backup's first base do not count.
    first: Timestamp,
    noted: BTreeMap<NodeId, Timestamp>,
}

impl Debts {
    pub fn oldest_of(&self, nodes: &[NodeId]) -> Timestamp {
        let noted = nodes.iter().map(|node| self.noted.get(node).copied().unwrap_or_default());
        noted.min().unwrap_or_default().max(self.first)
    }
}

impl Archive {
    /// Says that the node has nothing more to ship from before this time.
    pub fn note_owed(&self, from: Timestamp, debtor: &Debtor) -> Result<Note> {
        self.put_note(NoteKind::Owed, from.0, &postcard::to_stdvec(debtor).expect("it can be encoded"))
    }

    /// `None` if its node has replaced the note since it was listed.
    fn debtor(&self, note: Note) -> Result<Option<Debtor>> {
        match self.decoded_note(note, |content| postcard::from_bytes(content).ok()) {
            Err(Error::Missing { .. }) => Ok(None),
            read => read.map(Some),
        }
    }

    /// For the backup that was started in this epoch. No node logs the writes from before that, or keeps its older log.
    pub fn debts(&self, since: Epoch) -> Result<Debts> {
        let mut parts = self.parts(Timestamp::MAX, &mut Err)?;
        parts.sort_by_key(|part| part.object.origin.epoch < since);
        let oldest = RangeMap::from_iter(parts.iter().rev().map(|part| (part.cells.clone(), part.from)));
        let first = oldest.iter().map(|(_, &from)| from).fold(self.pruned_before()?, Ord::max);
        let mut noted = BTreeMap::new();
        for note in self.notes(NoteKind::Owed)? {
            noted.extend(self.debtor(note)?.map(|debtor| (debtor.node, Timestamp(note.number))));
        }
        Ok(Debts { first, noted })
    }

    /// What it lacks from this time on, the future included, but for what was pruned and no base needs.
    pub fn wants_from(&self, from: Timestamp) -> Result<Vec<Region>> {
        let kept = Region::all_keys(Timestamp(self.pruned_before()?.0.saturating_sub(1))..Timestamp::MAX);
        let parts = self.parts(Timestamp::MAX, &mut Err)?;
        let older = parts.iter().filter(|part| part.from < kept.times.start);
        let needed =
            older.map(|part| Region { span: span_of(&part.cells), times: part.from..kept.times.start });
        let (coverage, asked) =
            (self.survey(from, &mut Err, |_, _, _| Ok(()))?, Region::all_keys(from..Timestamp::MAX));
        let wanted = needed.chain([kept.clone()]).map(|it| it.intersect(&asked)).filter(|it| !it.is_empty());
        Ok(joined(wanted.flat_map(|region| coverage.breaks(&region)).collect())
            .map(|gap| gap.region)
            .collect())
    }

    /// The names of the members that may yet ship something from before this time. `None` if no node has passed it.
    pub(crate) fn debtors_before(&self, time: Timestamp) -> Result<Option<Vec<String>>> {
        if self.last_closed()? >= Some(time) {
            return Ok(Some(vec![]));
        }
        let (mut passed, mut newest) = (Vec::new(), None::<Debtor>);
        for note in self.notes(NoteKind::Owed)?.into_iter().filter(|note| note.number >= time.0) {
            let Some(debtor) = self.debtor(note)? else { continue };
            passed.push(debtor.node);
            newest = newest.into_iter().chain([debtor]).max_by_key(|debtor| debtor.epoch);
        }
        let others = |it: Debtor| it.members.into_iter().filter(|(node, _)| !passed.contains(node));
        Ok(newest.map(|newest| others(newest).map(|(_, name)| name).collect()))
    }
}
