//! The changes by which nodes join, leave and are replaced.

use std::sync::Arc;

use tessera_model::{Epoch, NodeId};

use super::{Draft, Refusal, Vacancy};
use crate::{Address, Candidate, Edit, Fate, Member, Profile, RejoinRight, Removal, Replacement, Standing};

impl Draft {
    pub(super) fn join(&mut self, candidate: &Candidate, vacancy: Vacancy) -> Result<(), Refusal> {
        let Candidate { profile, token } = candidate;
        let namesake = self.map.member_named(&profile.name).cloned();
        if self.map.vacancy(&profile.name) != vacancy || self.map.members().any(|m| m.token == *token) {
            return Err(Refusal::Outdated);
        }
        let removal = self.map.removed_names.get(&profile.name);
        if removal.map_or(self.map.shuts_out_node(&profile.name), |removal| removal.removal_secret.is_some())
        {
            return Err(Refusal::NameSpent(profile.name.clone()));
        }
        let mut standing = Standing::Joining;
        if let Some(namesake) = namesake {
            if namesake.profile.peer_address != profile.peer_address {
                // This is no final refusal where the name has an earlier disk, which an operator may yet take back.
                let is_there =
                    |(former, _): &(Arc<Member>, _)| former.profile.peer_address == profile.peer_address;
                let may_return = self.rejoinable(&profile.name).iter().any(is_there);
                return Err(if may_return {
                    Refusal::Outdated
                } else {
                    Refusal::NameTaken(profile.name.clone())
                });
            }
            // One whose replicas have been replaced takes on a share, as it does if it returns with its disk.
            if !namesake.standing.stays() || namesake.health != crate::Health::Down {
                standing = namesake.standing;
            }
            self.lose(&namesake, Some(self.fresh_rejoin_right()));
            self.note_zone(&namesake.profile.zone, &profile.zone);
        }
        let id = self.map.header.last_node.next();
        self.map.header.last_node = id;
        for (former, rejoin_right) in self.rejoinable(&profile.name) {
            let renewed = self.renewed(rejoin_right, Replacement { node: id, incarnation: None });
            let right = if former.profile.peer_address == profile.peer_address {
                renewed
            } else {
                // The two can now run at once.
                RejoinRight { replacement: None, ..renewed }
            };
            self.lose(&former, Some(right));
        }
        self.edit(Edit::PutMember(Arc::new(Member::new(id, candidate.clone(), standing))));
        if self.map.has_removed(&profile.name) {
            let removal = self.map.removed_names[&profile.name].clone();
            self.edit(Edit::PutRemoval(profile.name.clone(), Removal { fate: Fate::Reused, ..removal }));
        }
        Ok(())
    }

    pub(super) fn disown(&mut self, node: NodeId) -> Result<(), Refusal> {
        let member = self.member(node)?;
        if member.standing == Standing::Lost && member.rejoin_right.is_none() {
            return Err(Refusal::Leaving(member.profile.name.clone()));
        }
        self.lose(&member, None);
        Ok(())
    }

    pub(super) fn condemn(&mut self, node: NodeId) -> Result<(), Refusal> {
        let member = self.member(node)?;
        if member.standing == Standing::Lost && member.rejoin_right.is_none_or(|it| it.condemned.is_some()) {
            return Err(Refusal::Leaving(member.profile.name.clone()));
        }
        self.lose(
            &member,
            Some(RejoinRight { condemned: Some(self.map.epoch()), ..self.fresh_rejoin_right() }),
        );
        Ok(())
    }

    /// The namesake shares its address, or was found down. It gets a right to rejoin in its turn, so no range loses a disk.
    pub(super) fn take_back(&mut self, node: NodeId, since: Epoch) -> Result<(), Refusal> {
        let member = self.member(node)?;
        if self.map.rejoin_right(node).is_none_or(|rejoin_right| rejoin_right.since != since) {
            return Err(Refusal::Outdated);
        }
        let mut standing = Standing::Active;
        if let Some(namesake) = self.map.member_named(&member.profile.name).cloned() {
            standing = namesake.standing;
            self.lose(&namesake, Some(self.fresh_rejoin_right()));
            self.note_zone(&namesake.profile.zone, &member.profile.zone);
        }
        self.edit(Edit::PutMember(Arc::new(Member { standing, rejoin_right: None, ..(*member).clone() })));
        Ok(())
    }

    /// The name's lost members on the same machine move with it. One at another address is still expected there.
    pub(super) fn readdress(
        &mut self,
        node: NodeId,
        peer: &Address,
        client: &Address,
    ) -> Result<(), Refusal> {
        let member = self.member(node)?;
        let is_news = (&member.profile.peer_address, &member.profile.client_address) != (peer, client);
        if !is_news || !self.map.is_present(node) {
            return Err(Refusal::Outdated);
        }
        let lost = self.rejoinable(&member.profile.name).into_iter().map(|(lost, _)| lost);
        let beside_it = lost.filter(|lost| lost.profile.peer_address == member.profile.peer_address);
        for member in beside_it.chain([member.clone()]) {
            let profile = Profile {
                peer_address: peer.clone(),
                client_address: client.clone(),
                ..member.profile.clone()
            };
            self.edit(Edit::PutMember(Arc::new(Member { profile, ..(*member).clone() })));
        }
        Ok(())
    }

    pub(super) fn renew(
        &mut self,
        node: NodeId,
        since: Epoch,
        replacement: Replacement,
    ) -> Result<(), Refusal> {
        let member = self.member(node)?;
        let has_its_name =
            self.map.member_named(&member.profile.name).is_some_and(|it| it.id == replacement.node);
        let rejoin_right =
            self.map.rejoin_right(node).filter(|rejoin_right| rejoin_right.since == since && has_its_name);
        self.lose(&member, Some(self.renewed(rejoin_right.ok_or(Refusal::Outdated)?, replacement)));
        Ok(())
    }

    /// It dates from now, since the member may have run before this replacement did.
    fn renewed(&self, rejoin_right: RejoinRight, replacement: Replacement) -> RejoinRight {
        RejoinRight { since: self.map.epoch(), replacement: Some(replacement), ..rejoin_right }
    }

    fn fresh_rejoin_right(&self) -> RejoinRight {
        RejoinRight { since: self.map.epoch(), replacement: None, condemned: None }
    }

    fn lose(&mut self, member: &Member, rejoin_right: Option<RejoinRight>) {
        self.edit(Edit::PutMember(Arc::new(Member {
            standing: Standing::Lost,
            rejoin_right,
            ..member.clone()
        })));
    }

    fn rejoinable(&self, name: &str) -> Vec<(Arc<Member>, RejoinRight)> {
        let namesakes = self.map.unsettled_members().filter(|member| member.profile.name == name);
        namesakes.filter_map(|member| Some((member.clone(), member.rejoin_right?))).collect()
    }

    /// None of the name's lost members comes back afterwards.
    fn void_name(&mut self, name: &str, removal: Removal) {
        self.rejoinable(name).iter().for_each(|(member, _)| self.lose(member, None));
        self.edit(Edit::PutRemoval(name.into(), removal));
    }

    pub(super) fn set_standing(&mut self, node: NodeId, standing: Standing) -> Result<(), Refusal> {
        let member = self.member(node)?;
        if member.standing == Standing::Lost {
            return Err(Refusal::Leaving(member.profile.name.clone()));
        }
        self.edit(Edit::PutMember(Arc::new(Member { standing, ..(*member).clone() })));
        Ok(())
    }

    pub(super) fn joined(&mut self, node: NodeId) -> Result<(), Refusal> {
        if !self.stands(Some(node), Standing::Joining) {
            return Err(Refusal::Outdated);
        }
        self.set_standing(node, Standing::Active)
    }

    pub(super) fn drain(&mut self, node: NodeId) -> Result<(), Refusal> {
        self.member(node)?;
        self.do_without(node)?;
        self.set_standing(node, Standing::Draining)
    }

    fn do_without(&self, node: NodeId) -> Result<(), Refusal> {
        let stays = |member: &&Arc<Member>| member.id != node && member.standing.stays();
        let replicas = self.map.settings().replicas;
        if self.map.members().filter(stays).count() < replicas {
            return Err(Refusal::TooFewReplicas(replicas));
        }
        Ok(())
    }

    pub(super) fn remove(&mut self, node: NodeId) -> Result<(), Refusal> {
        let Profile { name, peer_address, .. } = self.member(node)?.profile.clone();
        match self.map.held_by(node).count() {
            0 => {
                // Though it holds nothing, it may be where a lost or draining node's ranges must go.
                if self.member(node)?.standing.stays() {
                    self.do_without(node)?;
                }
                self.map.header.removals += 1;
                if self.map.is_present(node) {
                    self.void_name(
                        &name,
                        Removal { peer_address, fate: Fate::Removed, removal_secret: None },
                    );
                } else if self.map.member_named(&name).is_none()
                    && self.map.removed_names.get(&name).is_none_or(|it| it.fate == Fate::Disowned)
                {
                    self.edit(Edit::PutRemoval(
                        name,
                        Removal { peer_address, fate: Fate::Disowned, removal_secret: None },
                    ));
                }
                self.edit(Edit::RemoveMember(node));
            }
            held => return Err(Refusal::NotEmpty(name, held)),
        }
        Ok(())
    }

    /// A lost member stays in the map until its replicas have been replaced, but its name is void at once.
    pub(super) fn revoke(
        &mut self,
        name: &str,
        member: Option<NodeId>,
        removal_secret: Option<u64>,
    ) -> Result<(), Refusal> {
        if !self.map.can_remove(name) || self.map.member_named(name).map(|it| it.id) != member {
            return Err(Refusal::Outdated);
        }
        let latest = self.map.members().filter(|it| it.profile.name == name).last();
        let peer_address = latest
            .map_or_else(|| &self.map.removed_names[name].peer_address, |it| &it.profile.peer_address)
            .clone();
        match member {
            Some(node) => self.remove(node)?,
            // An application that is on its way no longer matches.
            None => self.map.header.removals += 1,
        }
        self.void_name(name, Removal { peer_address, fate: Fate::Removed, removal_secret });
        Ok(())
    }
}
