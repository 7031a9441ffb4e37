//! A node with an empty disk. It never founds a cluster or assumes a place in one (R14): it asks,
//! and becomes a member only on seeing a map with its own token in it.

use std::sync::Arc;

use tessera_map::{Address, Candidate, Map, Vacancy};
use tessera_model::{Epoch, Instant, Now};

use crate::context::report::Report;
use crate::format::backup::{FirstCopy, lacks_first_rows};
use crate::format::envelope::Contents;
use crate::member::Member;
use crate::{Config, Envelope, Exit, Output, Overrule, Shelved};

/// Founders to whom each passes the first map. One that gets none applies, and is given it then.
const INVITES_MAX: usize = 8;

pub(crate) struct Applicant {
    config: Config,
    random: fastrand::Rng,
    pub candidate: Candidate,
    pub now: Now,
    pub output: Output,
    pub apply_at: Instant,
    pub first_copies: Vec<FirstCopy>,
    /// A member that has written to the node that was at this address before. It is the way back for a
    /// node that has no seeds, or whose seeds are gone.
    contact: Option<Address>,
    /// The other members of the last map that this node had. Nobody writes to a node that was disowned.
    fellows: Vec<Address>,
    vacancy: Vacancy,
    /// The most that any offer has told of. A place in an older map may have been removed, and applied for again.
    removals: u64,
    started_at: Instant,
    /// The earlier disks of this node, oldest first. An operator can take back the latest, which then offers the others.
    shelved: Vec<Shelved>,
}

impl Applicant {
    pub fn new(
        mut config: Config,
        mut random: fastrand::Rng,
        now: Now,
        shelved: Vec<Shelved>,
        mut fellows: Vec<Address>,
    ) -> Self {
        fellows.retain(|fellow| *fellow != config.profile.peer_address);
        config.seeds.retain(|seed| *seed != config.profile.peer_address);
        let candidate = Candidate { profile: config.profile.clone(), token: random.u64(..) };
        let (output, started_at) = (Output::default(), now.monotonic);
        Self {
            config,
            random,
            candidate,
            now,
            output,
            apply_at: started_at,
            first_copies: vec![],
            contact: None,
            fellows,
            vacancy: Vacancy::default(),
            removals: 0,
            started_at,
            shelved,
        }
    }

    pub fn overrule(&mut self, ruling: Overrule) -> bool {
        let Overrule::Reinstate(label) = ruling else { return false };
        let Some(disk) = self.shelved.last().copied().filter(|disk| disk.label == label) else {
            return false;
        };
        self.output.exit = Some(Exit::Reinstate { disk: Box::new(disk), present: None });
        true
    }

    pub fn report(&self) -> Report {
        let shelved = self.shelved.last().copied();
        Report { candidate: true, shelved, may_reinstate: shelved.is_some(), ..Report::default() }
    }

    pub fn receive(&mut self, Envelope(contents): Envelope) -> Option<Box<Member>> {
        match contents {
            Contents::Invite(map) if self.may_join(&map) => return self.join(*map, vec![]),
            Contents::InviteLate(map, hashes) if self.may_join(&map) => return self.join(*map, hashes),
            Contents::Packet(packet) => self.contact = Some(packet.reply_to),
            Contents::Offer(vacancy) if vacancy != self.vacancy => {
                (self.vacancy, self.apply_at) = (vacancy, self.now.monotonic);
                self.removals = self.removals.max(vacancy.removals);
            }
            Contents::Refuse(token, refusal) if token == self.candidate.token => {
                self.output.exit = Some(Exit::Refused(refusal))
            }
            _ => {}
        }
        None
    }

    fn may_join(&self, map: &Map) -> bool {
        map.vacancy(&self.config.profile.name).removals >= self.removals && map.is_possible()
    }

    pub fn found(&mut self, map: Map) -> Option<Box<Member>> {
        let me = map.members().find(|member| member.token == self.candidate.token)?.id;
        if map.held_by(me).any(|range| lacks_first_rows(&map, &self.first_copies, range)) {
            return None;
        }
        let mut member = self.join(map.clone(), vec![])?;
        let is_other = |other: &&Arc<tessera_map::Member>| other.token != self.candidate.token;
        let onward = map.members().skip_while(is_other).skip(1).chain(map.members().take_while(is_other));
        let others = onward.take(INVITES_MAX);
        let invite = |address: &Address| (address.clone(), Envelope(Contents::Invite(Box::new(map.clone()))));
        member.context.output.envelopes.extend(others.map(|other| invite(&other.profile.peer_address)));
        Some(member)
    }

    fn join(&mut self, map: Map, earlier_maps: Vec<(Epoch, u64)>) -> Option<Box<Member>> {
        let me = map.members().find(|member| member.token == self.candidate.token)?.id;
        if !map.is_present(me) {
            self.output.exit = Some(Exit::Disowned);
            return None;
        }
        let mut member = Box::new(Member::join(
            &self.config,
            me,
            map,
            earlier_maps,
            &self.first_copies,
            self.random.fork(),
            self.now,
        ));
        member.shelf.disks = self.shelved.clone();
        self.output.bulk.append(&mut member.context.output.bulk);
        member.context.output = std::mem::take(&mut self.output);
        Some(member)
    }

    pub fn poll(&mut self) -> Output {
        let (now, timing) = (self.now.monotonic, &self.config.timing);
        if self.apply_at <= now {
            self.apply_at = now + timing.application_pause(now - self.started_at);
            let seed = self.random.choice(&self.config.seeds).cloned();
            let candidate = || Box::new(self.candidate.clone());
            let apply = || Envelope(Contents::Apply(candidate(), self.vacancy));
            let reclaim =
                || Envelope(Contents::Reclaim(candidate(), self.vacancy, self.config.seeds.clone()));
            self.output.envelopes.extend(seed.map(|seed| (seed, apply())));
            let contact = self.contact.take().or_else(|| self.random.choice(&self.fellows).cloned());
            self.output.envelopes.extend(contact.map(|contact| (contact, reclaim())));
        }
        std::mem::take(&mut self.output)
    }
}
