//! R18: a disk that was given up can come back, for as long as its member holds a range.
//!
//! Nothing has taken that member's votes away, so it is only a replica that was down for a while, and R14 judges its disk
//! like any other. It votes without waiting for a change of the map, since the system range may be one that needs it.

use tessera_map::{Change, Map, Nodes, Range, union};
use tessera_model::{Epoch, IncarnationId};

use crate::Exit;
use crate::context::Context;
use crate::format::trust::incarnation::Shelved;
use crate::member::Member;

#[derive(Default)]
pub(crate) struct Shelf {
    /// The earlier disks of this node that an operator can take back, oldest first.
    pub disks: Vec<Shelved>,
    /// An operator has taken this disk back, though it was condemned in that epoch.
    pub pardon: Option<Epoch>,
    /// Until then the maps come from the journal, and so the node has lived under them before.
    pub has_booted: bool,
}

impl Member {
    /// Why this incarnation cannot go on under that map, if it cannot.
    pub(in crate::member) fn exit_under(&self, map: &Map) -> Option<Exit> {
        let (ours, me) = (&self.context.map, self.context.me);
        if !map.may_speak(me) {
            let name = &ours.member(me).expect("a member is in its map").profile.name;
            return Some(if map.has_removed(name) { Exit::Removed } else { Exit::Disowned });
        }
        let condemned = Some(map.rejoin_right(me)?.condemned?);
        let is_pardoned =
            !self.shelf.has_booted || [self.shelf.pardon, self.as_shelved().condemned].contains(&condemned);
        (!is_pardoned).then(|| Exit::Condemned(Shelved { condemned, ..self.as_shelved() }))
    }

    pub(in crate::member) fn as_shelved(&self) -> Shelved {
        let (map, member) = (&self.context.map, self.context.me);
        let condemned = map.rejoin_right(member).and_then(|rejoin_right| rejoin_right.condemned);
        let label = self.context.incarnation;
        Shelved { cluster: map.cluster(), member, lacked: None, condemned, label }
    }

    /// Asks for its name back if it is lost, and keeps an eye on those whom the shelved disks' ranges depend on.
    pub(in crate::member) fn tend_rejoin_rights(&mut self) {
        let (map, me) = (&self.context.map, self.context.me);
        if let Some(rejoin_right) = map.rejoin_right(me) {
            // Its peers write to a lost member only once they have heard from it.
            self.gossip_peers().into_iter().for_each(|node| self.context.probe(node));
            if !self.addresses.replacement_may_run(&mut self.context) {
                self.request_changes(vec![Change::Return(me, rejoin_right.since)]);
            }
        } else {
            self.request_changes(self.renewals());
        }
        let ranges = self.shelved_disks().flat_map(|disk| self.context.map.held_by(disk.member));
        let fellows: Nodes = union(ranges.flat_map(|range| range.holders()));
        fellows.into_iter().for_each(|node| self.context.suspect(node));
    }

    /// The map names the present incarnation of each replacement, and a right to rejoin dates from then.
    fn renewals(&self) -> Vec<Change> {
        let Context { map, me, node, journal, .. } = &self.context;
        let replacement = node.chain.current().at(journal.synced()).as_replacement(*me);
        let renewal = |former| {
            let rejoin_right = map
                .rejoin_right(former)
                .filter(|rejoin_right| rejoin_right.replacement != Some(replacement))?;
            Some(Change::Renew(former, rejoin_right.since, replacement))
        };
        let address = |node| map.member(node).map(|member| &member.profile.peer_address);
        self.former_selves().filter(|&former| address(former) == address(*me)).filter_map(renewal).collect()
    }

    /// Those that can still come back, oldest first. Of one member's disks, only the latest counts.
    fn shelved_disks(&self) -> impl Iterator<Item = Shelved> {
        let Shelf { disks, .. } = &self.shelf;
        let is_latest = |disk: &Shelved| {
            let mut namesakes =
                disks.iter().filter(|it| (it.cluster, it.member) == (disk.cluster, disk.member));
            namesakes.next_back() == Some(disk)
        };
        // An earlier disk of the member that runs here was already there when this one was chosen.
        let is_superseded = |disk: &Shelved| disk.member == self.context.me && disks.last() != Some(disk);
        let usable = disks.iter().copied().filter(move |disk| is_latest(disk) && !is_superseded(disk));
        usable.filter(|disk| disk.may_come_back(&self.context.map))
    }

    /// Not so after an exchange of disks, until the map shows that the latest shelved one is lost.
    pub(in crate::member) fn knows_shelved_ranges(&self) -> bool {
        self.shelved_disks().last().is_none_or(|disk| self.context.map.rejoin_right(disk.member).is_some())
    }

    /// Whether a range cannot go on without that disk. An operator's word is first for any doubt about the one that runs.
    pub(in crate::member) fn may_reinstate(&self, disk: &Shelved) -> bool {
        let (context, former) = (&self.context, disk.member);
        let is_needed = |range: &Range| {
            let mut its_own = range.generations().filter(|open| open.has_voter(former));
            !its_own.all(|open| open.quorum(|node| node != former && !context.is_down(node)))
        };
        context.map.held_by(former).any(|range| is_needed(range)) && !self.replicas.are_in_doubt(context)
    }

    /// The oldest that a range needs, so that each gets its turn as they are exchanged, or else the latest.
    pub(in crate::member) fn offered_disk(&self) -> Option<Shelved> {
        self.shelved_disks().find(|disk| self.may_reinstate(disk)).or_else(|| self.shelved_disks().last())
    }

    /// The two disks change places, and this one can be taken back in the same way, under a label of its own.
    pub(in crate::member) fn reinstate(&mut self, label: IncarnationId) -> bool {
        let named = self.shelved_disks().find(|disk| disk.label == label);
        let Some(disk) = named.filter(|disk| self.may_reinstate(disk)) else { return false };
        let present = Some(self.as_shelved());
        self.context.output.exit = Some(Exit::Reinstate { disk: Box::new(disk), present });
        true
    }
}
