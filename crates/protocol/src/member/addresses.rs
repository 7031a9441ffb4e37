//! A member that starts at other addresses than the map shows.
//!
//! Its packets name the new address. A peer answers there only once it finds the member down at the old one, so to the peer
//! this is as if the address had come to lead to another machine, and R14 judges the disk as at any start. The member then
//! corrects the map. None of this waits for the system range, whose replicas may all have moved.
//!
//! A member that misses its peers cannot tell whether they have moved, or it has been given up. So it keeps asking its seeds, and
//! writes to whoever answers. A newer map then comes by packets, which show a fork.

use tessera_map::{Address, Change, Profile};
use tessera_model::{ClusterId, IncarnationId, Instant, NodeId};

use crate::context::Context;
use crate::format::envelope::{Contents, Packet};
use crate::format::message::Message;
use crate::{Config, Envelope, Exit, HashMap};

#[derive(Default)]
pub(super) struct Addresses {
    peer: Address,
    client: Address,
    seeds: Vec<Address>,
    rivals: HashMap<NodeId, Rival>,
    questions: usize,
}

/// An incarnation that writes from another address than its member's, and when it first did.
#[derive(Clone, Copy)]
struct Rival {
    incarnation: IncarnationId,
    turn: u64,
    at: Instant,
}

/// The node's own.
impl Addresses {
    pub fn new(Config { profile, seeds, .. }: &Config) -> Self {
        Self {
            peer: profile.peer_address.clone(),
            client: profile.client_address.clone(),
            seeds: seeds.iter().filter(|seed| **seed != profile.peer_address).cloned().collect(),
            ..Self::default()
        }
    }

    pub fn reply_to(&self) -> &Address {
        &self.peer
    }

    fn has_moved(&self, context: &Context) -> bool {
        listed(context).peer_address != self.peer
    }

    pub fn correction(&self, context: &Context) -> Option<Change> {
        (self.has_moved(context) || listed(context).client_address != self.client).then(|| {
            Change::Readdress {
                node: context.me,
                peer_address: self.peer.clone(),
                client_address: self.client.clone(),
            }
        })
    }

    /// The correction may wait for an operator, who must be able to find this node meanwhile.
    pub fn tell_client_address(&self, context: &mut Context, peers: &[NodeId]) {
        if listed(context).client_address != self.client {
            peers
                .iter()
                .for_each(|&peer| context.send(peer, Message::ServesAt(Box::new(self.client.clone()))));
        }
    }

    /// Once in each gossip period. Whoever is at a peer's former address may be a member too.
    pub fn look_for_peers(&mut self, context: &mut Context, peers: &[NodeId]) {
        // A peer that has moved does not write to a lost member first.
        let is_lost = !context.map.is_present(context.me);
        let is_astray = self.has_moved(context) || is_lost || misses_most(context, peers);
        if !is_astray || context.disk_has_stalled() {
            return;
        }
        let question = Contents::AskAddresses(context.map.cluster(), self.peer.clone());
        self.questions += 1;
        let others = context.map.members().filter(|member| member.id != context.me);
        let others = others.filter_map(|member| current(context, member.id)).filter(|it| **it != self.peer);
        // Each node begins elsewhere, and comes to all in turn.
        let next = |all: Vec<&Address>| {
            (self.questions + context.me.0 as usize).checked_rem(all.len()).map(|place| all[place].clone())
        };
        for address in [next(Vec::from_iter(&self.seeds)), next(others.collect())].into_iter().flatten() {
            context.output.envelopes.push((address, Envelope(question.clone())));
        }
    }

    /// A member that was given up may be repeating what a removed node has told it.
    pub fn on_runs_elsewhere(
        &self,
        context: &mut Context,
        from: NodeId,
        incarnation: IncarnationId,
        address: Address,
    ) {
        if incarnation == context.incarnation && context.map.is_present(from) {
            context.output.exit = Some(Exit::RunsElsewhere(address));
        }
    }
}

/// Its peers'.
impl Addresses {
    /// Whether the packet comes from where its sender may be. Otherwise not even its news of the map is read.
    pub fn admit(&mut self, context: &mut Context, packet: &Packet) -> bool {
        let (from, incarnation) = (packet.from, packet.sender.incarnation);
        let adopted = context.node.links.get(from).and_then(|link| link.session.last_seen);
        if adopted.is_some_and(|(seen, _)| seen.incarnation == incarnation) {
            return true;
        }
        let Some(address) = other_address(context, from, &packet.reply_to) else { return true };
        let earlier = self.rivals.get(&from).copied().filter(|rival| rival.incarnation == incarnation);
        let rival = earlier.unwrap_or(Rival { incarnation, turn: context.turn(), at: context.now() });
        self.rivals.insert(from, rival);
        // An earlier verdict may be stale. And all peers wait alike, so that no witness is heard later than a majority.
        if context.now() - rival.at >= context.timing.down_after() && context.is_down(from) {
            return true;
        }
        context.suspect(from);
        let now = context.now();
        context.node.links.liveness_mut(from).into_iter().for_each(|peer| peer.on_turned_away(now));
        // A mere packet may be a late one of an incarnation that has ended.
        if context.node.links.liveness(from).is_some_and(|peer| peer.has_echoed(rival.turn + 1)) {
            let refusal = Envelope(Contents::RunsElsewhere(incarnation, address, context.me));
            context.output.envelopes.push((packet.reply_to.clone(), refusal));
        }
        false
    }

    /// For a lost member. At their common address, its own running shows that its replacement does not.
    pub fn replacement_may_run(&self, context: &mut Context) -> bool {
        let Some(replacement) = context.map.member_named(&listed(context).name).cloned() else {
            return false;
        };
        (self.has_moved(context) || replacement.profile.peer_address != self.peer)
            && runs_apart_from(context, replacement.id, &self.peer)
    }

    pub fn on_question(&self, context: &mut Context, cluster: ClusterId, asker: Address) {
        let map = &context.map;
        if cluster == map.cluster() && !context.disk_has_stalled() {
            let writers = map.system_range().holders();
            let heard = map.members().filter(|member| member.id != context.me && !context.is_down(member.id));
            let others = heard.filter_map(|member| {
                let address = current(context, member.id)?;
                let is_named = *address != member.profile.peer_address || writers.contains(&member.id);
                is_named.then(|| (member.id, address.clone()))
            });
            let all = [(context.me, self.peer.clone())].into_iter().chain(others).collect();
            context.output.envelopes.push((asker, Envelope(Contents::Addresses(cluster, all))));
        }
    }

    /// It writes to the one who answered, so that others can find it there, and to those whom it was trying to reach.
    /// Where its own map says that the first is lost, it also writes to one of the rest.
    pub fn on_answer(&self, context: &mut Context, cluster: ClusterId, addresses: Vec<(NodeId, Address)>) {
        let (mut has_contact, is_present) = (false, context.map.is_present(context.me));
        for (place, (node, address)) in addresses.into_iter().enumerate() {
            let is_member = context.map.is_present(node) || node > context.map.last_node();
            // A lost member that answers has come back. It would write first to one that is present, but may not know where to.
            let has_returned = place == 0 && !is_member && context.map.may_speak(node) && is_present;
            if cluster != context.map.cluster() || node == context.me || !(is_member || has_returned) {
                continue;
            }
            let is_wanted = has_returned
                || !std::mem::replace(&mut has_contact, true)
                || context.node.links.get(node).is_some_and(|link| *link.address() != address);
            if is_wanted && !runs_apart_from(context, node, &address) {
                context.node.links.meet(node, &address, &mut context.outboxes);
                context.probe(node);
            }
        }
    }
}

/// The few that it does hear may have been away just as long.
fn misses_most(context: &Context, peers: &[NodeId]) -> bool {
    2 * peers.iter().filter(|&&node| context.is_down(node)).count() > peers.len()
}

/// The client addresses that peers have told, and that the map lacks.
pub(super) fn unlisted(context: &Context) -> Vec<Address> {
    let told = context.node.links.iter().filter_map(|(node, link)| {
        let address = link.session.client_address.as_deref()?;
        (context.map.member(node)?.profile.client_address != *address).then(|| address.clone())
    });
    told.collect()
}

fn listed(context: &Context) -> &Profile {
    &context.map.member(context.me).expect("a member is in its map").profile
}

/// Where packets to the node go.
fn current(context: &Context, node: NodeId) -> Option<&Address> {
    let linked = context.node.links.get(node).map(|link| link.address());
    linked.or_else(|| Some(&context.map.member(node)?.profile.peer_address))
}

/// Where the member is expected, unless that is this address.
fn other_address(context: &Context, node: NodeId, address: &Address) -> Option<Address> {
    let may_move = context.map.member(node).is_some();
    current(context, node).filter(|other| may_move && *other != address).cloned()
}

/// Whether the node may still be running at another address. It is probed there, so that this is soon known.
fn runs_apart_from(context: &mut Context, node: NodeId, address: &Address) -> bool {
    let may_run = other_address(context, node, address).is_some() && !context.is_down(node);
    if may_run {
        context.suspect(node);
    }
    may_run
}
