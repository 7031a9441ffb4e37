//! What travels between processes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_map::{Address, Candidate, Delta, Map, Refusal, Vacancy};
use tessera_model::{ClusterId, Epoch, IncarnationId, NodeId, RangeId, Timestamp};

use crate::disk::Headroom;
use crate::message::{Message, Messages, Packed, Sealed};
use crate::trust::acknowledgement::{Acknowledgement, PacketStamp};
use crate::trust::idle::Idleness;
use crate::trust::incarnation::{Chain, LastSeen, Restarts};

/// All that one node has to say to another in one turn. Envelopes may be lost, repeated or
/// reordered, but each such mishap costs a round trip, so a transport should keep their order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope(pub Contents);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Contents {
    Packet(Box<Packet>),
    /// A candidate asks for a place.
    Apply(Box<Candidate>, Vacancy),
    /// The same, to a member that wrote to the candidate's address or was in its last map. It may be of any cluster, so the
    /// candidate's seeds go with it, and it is answered only by a map that [recognises](Map::recognises) them.
    Reclaim(Box<Candidate>, Vacancy, Vec<Address>),
    /// To a candidate: apply again, for this.
    Offer(Vacancy),
    /// To the candidate with this token.
    Refuse(u64, Refusal),
    /// To a founder: the first map.
    Invite(Box<Map>),
    /// To a candidate: a map in which it has a place. To a lost member: one which says so. Each comes with the hashes of
    /// the maps that its recipient has missed, up to its own.
    InviteLate(Box<Map>, Vec<(Epoch, u64)>),
    /// From a member at this address that may have lost track of the others. Since version 8, as are the next two.
    AskAddresses(ClusterId, Address),
    /// Where the sender is, and then the members that it hears elsewhere than its map says, or that hold the system range.
    Addresses(ClusterId, Vec<(NodeId, Address)>),
    /// To an incarnation whose member goes on answering at another address, which is given, from the member that has found that.
    RunsElsewhere(IncarnationId, Address, NodeId),
}

/// From one member to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    pub cluster: ClusterId,
    pub from: NodeId,
    pub reply_to: Address,
    pub to: NodeId,
    /// Counts the packets of this incarnation to this recipient, so that a gap shows.
    pub sequence: u64,
    pub wall: Timestamp,
    /// Where the sender is in its incarnation.
    pub sender: LastSeen,
    /// Sent until the recipient shows that it has met this incarnation.
    pub chain: Option<Chain>,
    #[serde(rename = "has_heard")]
    pub starts: Starts,
    /// What the sender remembers of the recipient. The incarnation in it is on the sender's disk.
    pub recipient: Option<LastSeen>,
    pub acknowledgement: Acknowledgement,
    /// The latest incarnations of the sender's peers. Sent until the recipient has confirmed them.
    pub restarts: Option<Box<Restarts>>,
    /// The edition of the recipient's restarts that the sender has, with its unproven starts on the sender's disk.
    pub restarts_heard: u64,
    /// The messages are read only under a map at least this new.
    pub epoch: Epoch,
    /// That of the sender's map.
    pub map_hash: u64,
    /// The recipient has shown a map that is not the one which the sender had in that epoch.
    pub is_forked: bool,
    pub removal_secrets: RemovalSecrets,
    pub news: News,
    pub wants_news: bool,
    pub headroom: Headroom,
    /// The ranges in which it can see no attempt through, or is convicted.
    pub stranded: Vec<(RangeId, Plight)>,
    pub scan_queue: ScanQueue,
    pub messages: Sealed,
}

/// Whether the sender's incarnation has had a packet from the recipient, and so runs at the member's address. That is a
/// `bool` up to cluster version 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Starts {
    HasNotHeard,
    HasHeard,
    WithIdleness(bool, Box<Idleness>),
}

impl Starts {
    pub fn new(has_heard: bool, idleness: Idleness) -> Self {
        match has_heard {
            _ if idleness != Idleness::default() => Self::WithIdleness(has_heard, Box::new(idleness)),
            false => Self::HasNotHeard,
            true => Self::HasHeard,
        }
    }

    pub fn has_heard(&self) -> bool {
        matches!(self, Self::HasHeard | Self::WithIdleness(true, _))
    }

    pub fn idleness(&self) -> Idleness {
        if let Self::WithIdleness(_, idleness) = self { **idleness } else { Idleness::default() }
    }
}

/// Those of the sender's map, which show that no node that they removed has made it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RemovalSecrets {
    /// Enough for a recipient that has the same.
    Sum(u64),
    All(Vec<u64>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum News {
    #[default]
    None,
    Deltas(Vec<Arc<Delta>>),
    Map(Box<Map>),
}

impl Packet {
    pub fn packet_stamp(&self) -> PacketStamp {
        PacketStamp::new(self.sender, self.sequence, self.wall)
    }

    pub fn weight(&self) -> usize {
        let map = if let News::Map(map) = &self.news { map.weight() } else { 0 };
        128 + map + self.messages.weight()
    }
}

impl Envelope {
    /// `None` unless it is from one member to another.
    pub fn sender(&self) -> Option<(ClusterId, NodeId)> {
        self.packet().map(|packet| (packet.cluster, packet.from))
    }

    /// `None` unless it is from one member to another.
    pub fn addressee(&self) -> Option<(ClusterId, NodeId)> {
        self.packet().map(|packet| (packet.cluster, packet.to))
    }

    /// Its sender, and what that member's clock said when the turn began.
    pub fn sent(&self) -> Option<(NodeId, Timestamp)> {
        self.packet().map(|packet| (packet.from, packet.wall))
    }

    /// The name under which it was written, if it has one that the map can tell.
    pub fn author<'a>(&'a self, map: Option<&'a Map>) -> Option<&'a str> {
        match &self.0 {
            Contents::Packet(packet) => Some(&map?.member(packet.from)?.profile.name),
            Contents::Apply(candidate, _) | Contents::Reclaim(candidate, ..) => Some(&candidate.profile.name),
            _ => None,
        }
    }

    /// About how many bytes it takes when encoded.
    pub fn weight(&self) -> usize {
        match &self.0 {
            Contents::Packet(packet) => packet.weight(),
            Contents::Invite(map) => map.weight(),
            Contents::InviteLate(map, hashes) => map.weight() + size_of_val(&hashes[..]),
            _ => 256,
        }
    }

    /// For whoever checks a node from outside.
    pub fn messages(&self) -> impl Iterator<Item = Message> {
        self.packet().into_iter().flat_map(|packet| packet.messages.iter()).flat_map(Packed::unpack)
    }

    /// For tests: takes messages out unnoticed, as no transport can. The protocol tolerates this
    /// for all but [`Message::Range`], whose loss must show.
    pub fn retain(&mut self, mut keep: impl FnMut(&Message) -> bool) {
        self.rewrite(|message| keep(&message).then_some(message));
    }

    /// For tests: puts other messages, or none, in the place of those that it has.
    pub fn rewrite(&mut self, change: impl FnMut(Message) -> Option<Message>) {
        let mut kept = Messages::default();
        self.messages().filter_map(change).for_each(|message| kept.push(&message));
        if let Contents::Packet(packet) = &mut self.0 {
            packet.messages = kept.seal(usize::MAX).remove(0);
        }
    }

    /// For tests: makes it a packet to another member.
    pub fn readdress(&mut self, to: NodeId) {
        if let Contents::Packet(packet) = &mut self.0 {
            packet.to = to;
        }
    }

    fn packet(&self) -> Option<&Packet> {
        match &self.0 {
            Contents::Packet(packet) => Some(packet),
            _ => None,
        }
    }
}

/// How a replica is stranded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plight {
    /// It hears no quorum, but it hears a voter that does, and that sees attempts through for it. So its votes count.
    Carried,
    Alone,
    /// It stands aside of its own accord, and comes back for whoever goes on needing it.
    Quarantined,
    /// Its rows do not add up (W12). That alone does not strand it, so this is listed beside any other plight.
    Convicted,
    /// It is a learner that wants nothing but its copy for now. That does not strand it either.
    Aside,
}

impl Plight {
    pub fn bars_votes(self) -> bool {
        matches!(self, Self::Alone | Self::Quarantined)
    }
}

/// How many scans wait for a node's disk, by what that means for new ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ScanQueue {
    #[default]
    Short,
    /// Only a transaction that writes may add to it.
    Long,
    Full,
}
