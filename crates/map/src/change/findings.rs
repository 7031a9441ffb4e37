//! The changes that record what nodes have seen. One that is stale or no news is refused, and costs no epoch.

use std::sync::Arc;

use tessera_model::{Epoch, GenerationId, Key, NodeId, RangeId};

use super::{Draft, Refusal};
use crate::{Boundary, Edit, Gauge, Health, Labels, Member, Range, Room, Standing, Usage};

impl Draft {
    pub(super) fn gauge(&mut self, current: GenerationId, gauge: Gauge) -> Result<(), Refusal> {
        let range = self.resting_in(current)?;
        if range.is_system() || self.map.gauge(range.id) == gauge {
            return Err(Refusal::Outdated);
        }
        self.edit(Edit::PutGauge(range.id, gauge));
        Ok(())
    }

    /// For a range of a new shape, until it has been surveyed.
    pub(super) fn guess_usage(&mut self, id: RangeId, usage: Usage) {
        self.put_gauge(
            id,
            Gauge { usage, guessed: self.map.settings().autopilot.is_on(), ..Gauge::default() },
        );
    }

    pub(super) fn put_gauge(&mut self, id: RangeId, gauge: Gauge) {
        if self.map.gauge(id) != gauge {
            self.edit(Edit::PutGauge(id, gauge));
        }
    }

    pub(super) fn divide(&mut self, current: GenerationId, key: &Key) -> Result<(), Refusal> {
        let (range, autopilot) = (self.resting_in(current)?, self.map.settings().autopilot);
        if !range.span.contains(key) || !autopilot.split {
            return Err(Refusal::Outdated);
        }
        // The gauge may be a quarter below the load that was found.
        let is_busy = self.map.gauge(range.id).usage.load >= autopilot.range_max.load / 4 * 3;
        let is_for_load = is_busy && self.map.auto_limits().load;
        self.split(key, if is_for_load { Boundary::Load(self.map.epoch()) } else { Boundary::Free })
    }

    /// A node that returns to find that it has been replaced takes on a share as a new one does.
    pub(super) fn set_health(&mut self, node: NodeId, health: Health) -> Result<(), Refusal> {
        let mut member = Member::clone(&*self.member(node)?);
        match (std::mem::replace(&mut member.health, health), health) {
            (Health::Down, Health::Up)
                if member.standing == Standing::Active && self.map.census().load(node) == 0 =>
            {
                member.standing = Standing::Joining
            }
            (Health::Up, Health::Quiet)
            | (Health::Quiet, Health::Down)
            | (Health::Quiet | Health::Down, Health::Up) => {}
            _ => return Err(Refusal::Outdated),
        }
        self.edit(Edit::PutMember(Arc::new(member)));
        Ok(())
    }

    pub(super) fn set_room(&mut self, node: NodeId, set: impl FnOnce(&mut Room)) -> Result<(), Refusal> {
        let member = self.member(node)?;
        let mut room = member.room;
        set(&mut room);
        if room == member.room {
            return Err(Refusal::Outdated);
        }
        self.edit(Edit::PutMember(Arc::new(Member { room, ..(*member).clone() })));
        Ok(())
    }

    pub(super) fn set_slow(&mut self, node: NodeId, is_slow: bool) -> Result<(), Refusal> {
        if !self.map.version().has_slow_flags() || is_slow && !self.map.has_room_for_slow_flag() {
            return Err(Refusal::Outdated);
        }
        self.set_room(node, |room| room.slow = is_slow)
    }

    pub(super) fn relabel(&mut self, node: NodeId, labels: &Labels) -> Result<(), Refusal> {
        let mut member = Member::clone(&*self.member(node)?);
        if member.profile.labels() == *labels {
            return Err(Refusal::Outdated);
        }
        self.note_zone(&member.profile.zone, &labels.zone);
        Labels { zone: member.profile.zone, http_address: member.profile.http_address } = labels.clone();
        self.edit(Edit::PutMember(Arc::new(member)));
        Ok(())
    }

    /// A change of one node's zone can crowd any range, since the limit depends on how many zones there are.
    pub(super) fn note_zone(&mut self, before: &str, now: &str) {
        if before != now {
            self.map.header.extension.rezoned = Some(self.map.epoch());
        }
    }

    /// Regions that were named earlier begin to count, which is as if their nodes changed their zones now.
    pub(super) fn finalize(&mut self, version: u32, last_node: NodeId) -> Result<(), Refusal> {
        let had_regions = self.map.version().has_regions();
        self.map.finalize(version, last_node)?;
        if !had_regions && self.map.members().any(|member| member.profile.region().is_some()) {
            self.map.header.extension.rezoned = Some(self.map.epoch());
        }
        Ok(())
    }

    pub(super) fn separated(&mut self, since: Epoch) -> Result<(), Refusal> {
        self.map
            .header
            .extension
            .rezoned
            .take_if(|rezoned| *rezoned == since)
            .map(drop)
            .ok_or(Refusal::Outdated)
    }

    fn resting_in(&self, current: GenerationId) -> Result<Range, Refusal> {
        self.resting(self.map.generation(current).ok_or(Refusal::Outdated)?.0.id)
    }
}
