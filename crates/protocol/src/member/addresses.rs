//! A member that starts at other addresses than the map shows.
//!
//! Its letters name the new address. A peer answers there only once it finds the member down at the old one, so to the peer
//! this is as if the address had come to lead to another machine, and R14 judges the disk as at any start. The member then
//! corrects the map. None of this waits for the system range, whose replicas may all have moved.

use tessera_map::{Address, Change, ClusterVersion, Profile};
use tessera_model::{BootId, ClusterId, NodeId};

use crate::context::Context;
use crate::envelope::{Contents, Letter};
use crate::{Config, Envelope, Exit, HashMap};

#[derive(Default)]
pub(super) struct Addresses {
    peer: Address,
    client: Address,
    seeds: Vec<Address>,
    /// The boots that have written from elsewhere while their members seemed to run, and in which turn each first did.
    rivals: HashMap<NodeId, (BootId, u64)>,
}

/// The node's own.
impl Addresses {
    pub fn new(Config { profile, seeds, .. }: &Config) -> Self {
        Self {
            peer: profile.peer_address.clone(),
            client: profile.client_address.clone(),
            seeds: seeds.iter().filter(|seed| **seed != profile.peer_address).cloned().collect(),
            rivals: HashMap::default(),
        }
    }

    pub fn reply_to(&self) -> &Address {
        &self.peer
    }

    /// A peer of version 7 would answer at the new address even while the member runs at the old one.
    pub fn check(&self, context: &Context) -> Result<(), Exit> {
        if self.correction(context).is_some() && context.map.version() < ClusterVersion::V8 {
            let Profile { name, client_address, .. } = listed(context);
            return Err(Exit::MovedTooEarly(format!("{name} at {client_address}")));
        }
        Ok(())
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

    /// Once in each gossip period. Whoever is at a peer's former address may be a member too.
    pub fn look_for_peers(&self, context: &mut Context) {
        if self.has_moved(context) {
            let members = Vec::from_iter(context.map.members().map(|member| member.id));
            let peer = context.random.choice(members).and_then(|node| current(context, node)).cloned();
            for address in context.random.choice(&self.seeds).cloned().into_iter().chain(peer) {
                let question = Contents::AskAddresses(context.map.cluster(), self.peer.clone());
                context.output.envelopes.push((address, Envelope(question)));
            }
        }
    }

    pub fn on_runs_elsewhere(&self, context: &mut Context, boot: BootId, address: Address) {
        if boot == context.boot {
            context.output.exit = Some(Exit::RunsElsewhere(address));
        }
    }
}

/// Its peers'.
impl Addresses {
    /// Whether the letter comes from where its sender may be. Otherwise not even its news of the map is read.
    pub fn admit(&mut self, context: &mut Context, letter: &Letter) -> bool {
        let (from, boot) = (letter.from, letter.sender.boot);
        let adopted = context.links.get(from).and_then(|link| link.session.sighting);
        if adopted.is_some_and(|(seen, _)| seen.boot == boot) {
            return true;
        }
        let Some(address) = runs_apart_from(context, from, &letter.reply_to) else { return true };
        let earlier = self.rivals.get(&from).copied().filter(|(rival, _)| *rival == boot);
        let since = earlier.map_or(context.turn(), |(_, since)| since);
        self.rivals.insert(from, (boot, since));
        // A mere letter may be a late one of a life that has ended.
        if context.links.liveness(from).is_some_and(|peer| peer.has_echoed(since + 1)) {
            let refusal = Envelope(Contents::RunsElsewhere(boot, address));
            context.output.envelopes.push((letter.reply_to.clone(), refusal));
        }
        false
    }

    /// For a lost member. At their common address, its own running shows that its heir does not.
    pub fn heir_may_run(&self, context: &mut Context) -> bool {
        let heir = context.map.member_named(&listed(context).name).map(|heir| heir.id);
        self.has_moved(context)
            && heir.is_some_and(|heir| runs_apart_from(context, heir, &self.peer).is_some())
    }

    pub fn on_question(&self, context: &mut Context, cluster: ClusterId, asker: Address) {
        let map = &context.map;
        if cluster == map.cluster() && map.version() >= ClusterVersion::V8 {
            let moved = map.members().filter(|member| !context.is_down(member.id)).filter_map(|member| {
                let address = current(context, member.id).filter(|it| **it != member.profile.peer_address)?;
                Some((member.id, address.clone()))
            });
            let all = [(context.me, self.peer.clone())].into_iter().chain(moved).collect();
            context.output.envelopes.push((asker, Envelope(Contents::Addresses(cluster, all))));
        }
    }

    /// It writes to the one who answered, so that others can find it there, and to those whom it was trying to reach.
    pub fn on_answer(&self, context: &mut Context, cluster: ClusterId, addresses: Vec<(NodeId, Address)>) {
        for (index, (node, address)) in addresses.into_iter().enumerate() {
            let is_peer =
                cluster == context.map.cluster() && node != context.me && context.map.is_present(node);
            let is_wanted = index == 0 || context.links.get(node).is_some();
            if is_peer && is_wanted && runs_apart_from(context, node, &address).is_none() {
                context.links.meet(node, &address);
                context.probe(node);
            }
        }
    }
}

fn listed(context: &Context) -> &Profile {
    &context.map.member(context.me).expect("a member is in its map").profile
}

/// Where letters to the node go.
fn current(context: &Context, node: NodeId) -> Option<&Address> {
    let linked = context.links.get(node).map(|link| link.address());
    linked.or_else(|| Some(&context.map.member(node)?.profile.peer_address))
}

/// Another address at which the node may still be running. It is probed there, so that this is soon known.
fn runs_apart_from(context: &mut Context, node: NodeId, address: &Address) -> Option<Address> {
    let other = current(context, node).filter(|other| *other != address)?.clone();
    if context.map.version() < ClusterVersion::V8
        || context.map.member(node).is_none()
        || context.is_down(node)
    {
        return None;
    }
    context.suspect(node);
    Some(other)
}
