//! R18: a disk that was given up can come back, for as long as its member holds a range.
//!
//! Nothing has taken that member's votes away, so it is only a replica that was down for a while, and R14 judges its disk
//! like any other. It votes without waiting for a change of the map, since the system range may be one that needs it.

use tessera_map::{Change, Map, Nodes, Range, union};
use tessera_model::{BootId, Epoch, NodeId};

use super::Member;
use crate::Exit;
use crate::boot::Shelved;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Shelf {
    /// An earlier disk of this node, which an operator can take back.
    pub disk: Option<Shelved>,
    /// An operator has taken this disk back, though it was condemned in that epoch.
    pub pardon: Option<Epoch>,
    /// Until then the maps come from the journal, and so the node has lived under them before.
    pub has_booted: bool,
}

impl Member {
    /// Why this life cannot go on under that map, if it cannot.
    pub(super) fn exit_under(&self, map: &Map) -> Option<Exit> {
        let (ours, me) = (&self.context.map, self.context.me);
        if !map.may_speak(me) {
            let name = &ours.member(me).expect("a member is in its map").profile.name;
            return Some(if map.has_removed(name) { Exit::Removed } else { Exit::Disowned });
        }
        let condemned = Some(map.reprieve(me)?.condemned?);
        let is_pardoned =
            !self.shelf.has_booted || [self.shelf.pardon, self.as_shelved().condemned].contains(&condemned);
        (!is_pardoned).then(|| Exit::Condemned(Shelved { condemned, ..self.as_shelved() }))
    }

    pub(super) fn as_shelved(&self) -> Shelved {
        let (map, member) = (&self.context.map, self.context.me);
        let condemned = map.reprieve(member).and_then(|reprieve| reprieve.condemned);
        let label = self.context.boot;
        Shelved { cluster: map.cluster(), member, lacked: None, condemned, label }
    }

    pub fn note_next_shelved(&mut self, next: Shelved) {
        if let Some(spent) = self.shelf.disk.as_mut().filter(|disk| !disk.may_come_back(&self.context.map)) {
            *spent = next;
        }
    }

    /// Asks for its name back if it is lost, and keeps an eye on those whom the shelved disk's ranges depend on.
    pub(super) fn tend_reprieves(&mut self) {
        let (map, me) = (&self.context.map, self.context.me);
        if let Some(reprieve) = map.reprieve(me) {
            // Its peers write to a lost member only once they have heard from it.
            self.gossip_peers().into_iter().for_each(|node| self.context.probe(node));
            self.request_changes(vec![Change::Return(me, reprieve.since)]);
        } else {
            self.request_changes(self.renewals());
        }
        let fellows: Nodes = union(self.shelved_ranges().flat_map(|(_, range)| range.holders()));
        fellows.into_iter().for_each(|node| self.context.suspect(node));
    }

    /// Once the map names this boot, it can show a replica that reboots that its former selves have not run since (R14).
    fn renewals(&self) -> Vec<Change> {
        let Context { map, me, chain, journal, .. } = &self.context;
        let heir = chain.current().at(journal.synced()).as_heir(*me);
        let renewal = |former| {
            let reprieve = map.reprieve(former).filter(|reprieve| reprieve.heir != Some(heir))?;
            Some(Change::Renew(former, reprieve.since, heir))
        };
        self.former_selves().filter_map(renewal).collect()
    }

    fn shelved_ranges(&self) -> impl Iterator<Item = (NodeId, &Range)> {
        let map = &self.context.map;
        let former = self.shelf.disk.filter(|disk| disk.may_come_back(map)).map(|disk| disk.member);
        former.into_iter().flat_map(|former| map.held_by(former).map(move |range| (former, &**range)))
    }

    /// Not so after an exchange of disks, until the map shows that the shelved one is lost.
    pub(super) fn knows_shelved_ranges(&self) -> bool {
        let map = &self.context.map;
        self.shelf.disk.is_none_or(|disk| !disk.may_come_back(map) || map.reprieve(disk.member).is_some())
    }

    /// Whether a range cannot go on without the shelved disk. An operator's word is first for any doubt about this one.
    pub(super) fn may_reinstate(&self) -> bool {
        let context = &self.context;
        let is_needed = |(former, range): (NodeId, &Range)| {
            let mut its_own = range.generations().filter(|open| open.has_voter(former));
            !its_own.all(|open| open.quorum(|node| node != former && !context.is_down(node)))
        };
        self.shelved_ranges().any(is_needed) && !self.replicas.are_in_doubt(context)
    }

    /// The two disks change places, and this one can be taken back in the same way, under a label of its own.
    pub(super) fn reinstate(&mut self, label: BootId) -> bool {
        let named = self.shelf.disk.filter(|disk| disk.label == label);
        let Some(disk) = named.filter(|_| self.may_reinstate()) else { return false };
        let present = Some(self.as_shelved());
        self.context.output.exit = Some(Exit::Reinstate { disk: Box::new(disk), present });
        true
    }
}
