//! Looking up the hash of a map that this node no longer remembers, or never had.
//!
//! From cluster version 8 the system range has a row with the hash of every epoch but the newest. Such a row never
//! changes, so any one replica may vouch for a peer from its store, and no quorum is needed. A peer whose map cannot be judged
//! without one is neither read nor given a map meanwhile.

use std::collections::BTreeMap;

use tessera_model::{Epoch, Instant, NodeId, Span};

use crate::cluster::amend::{hash_in, hash_key};
use crate::context::{Context, Reading};
use crate::format::disk::{Page, ReadId, ScanBudget, ScanRead, StoreWork};
use crate::format::envelope::Packet;
use crate::format::message::Message;
use crate::member::trust::incarnations::is_remembered;
use crate::replica::Replicas;

/// The side that asks, with an entry for each peer that is too far behind.
#[derive(Default)]
pub(in crate::member) struct Lookups(BTreeMap<NodeId, Lookup>);

struct Lookup {
    /// The epoch and the hash of the peer's map.
    shown: (Epoch, u64),
    is_astray: Option<bool>,
    /// The first replica that had another hash.
    denier: Option<NodeId>,
    ask_at: Instant,
    heard_at: Instant,
    /// The peer's latest packet waits for the answer. Earlier ones count as lost.
    packet: Option<Box<Packet>>,
}

impl Lookups {
    /// Whether the sender is on another branch. Until that is known, this asks and keeps the packet.
    pub fn judge(&mut self, context: &mut Context, packet: &Packet) -> Option<bool> {
        let (now, shown) = (context.now(), (packet.epoch, packet.map_hash));
        let fresh =
            || Lookup { shown, is_astray: None, denier: None, ask_at: now, heard_at: now, packet: None };
        let lookup = self.0.entry(packet.from).or_insert_with(fresh);
        if lookup.shown != shown {
            *lookup = fresh();
        }
        lookup.heard_at = now;
        if lookup.is_astray.is_none() {
            lookup.packet = Some(Box::new(packet.clone()));
            if lookup.ask_at <= now {
                lookup.ask_at = now + context.timing.news_patience();
                for holder in context.map.system_range().holders() {
                    context.send(holder, Message::AskMapHash(packet.epoch));
                }
            }
        }
        lookup.is_astray
    }

    /// No wrong row has the peer's hash by chance. But a fork stops the node, so it takes two replicas to find one.
    pub fn on_answer(&mut self, context: &Context, from: NodeId, epoch: Epoch, hash: u64) {
        let is_alone = context.map.system_range().replicas().len() == 1;
        for lookup in self.0.values_mut().filter(|it| it.shown.0 == epoch && it.is_astray.is_none()) {
            if hash == lookup.shown.1 {
                lookup.is_astray = Some(false);
            } else if is_alone || *lookup.denier.get_or_insert(from) != from {
                lookup.is_astray = Some(true);
            }
        }
    }

    /// The next packet that can now be judged.
    pub fn release(&mut self, context: &Context) -> Option<Box<Packet>> {
        let answered = self.0.values_mut().filter(|lookup| lookup.is_astray.is_some());
        answered.filter_map(|it| it.packet.take()).find(|packet| is_remembered(&context.map, packet.from))
    }

    /// Forgets the peers that have caught up, or fallen silent.
    pub fn tend(&mut self, context: &Context) {
        self.0.retain(|_, lookup| context.now() - lookup.heard_at < context.timing.fork_memory());
    }
}

/// The side that answers: the rows that the store has been asked for, at most one for each asker.
#[derive(Default)]
pub(in crate::member) struct HashReads(BTreeMap<ReadId, (NodeId, Epoch)>);

impl HashReads {
    pub fn begin(&mut self, context: &mut Context, replicas: &Replicas, asker: NodeId, epoch: Epoch) {
        let system = context.map.system_range();
        let replica = system.holders().contains(&context.me).then(|| replicas.get(system.id));
        // A replica that has lost other rows may need that very peer to patch them.
        if epoch < context.map.epoch()
            && let span = (Span { start: hash_key(epoch), end: hash_key(epoch.next()) })
            && replica.is_some_and(|replica| replica.is_filled_in(&span) && replica.is_readable(context))
            && self.0.values().all(|&(other, _)| other != asker)
        {
            let read = context.reads.begin(system.id, Reading::MapHash);
            let scan =
                ScanRead { span, reverse: false, rows_max: 1, unstored: vec![], age: Default::default() };
            let budget = ScanBudget { rows: 1, bytes: size_of::<u64>() };
            context.output.store.push(StoreWork::Scan(read, vec![scan], budget));
            self.0.insert(read, (asker, epoch));
        }
    }

    pub fn awaits(&self, read: ReadId) -> bool {
        self.0.contains_key(&read)
    }

    /// A replica that lacks the row says nothing.
    pub fn finish(&mut self, context: &mut Context, read: ReadId, pages: &[Page]) {
        let Some((asker, epoch)) = self.0.remove(&read) else { return };
        context.reads.end(read);
        if let Some(hash) = pages.iter().flat_map(|page| &page.rows).find_map(|(_, row)| hash_in(&row.value))
        {
            context.send(asker, Message::MapHash(epoch, hash));
        }
    }
}
