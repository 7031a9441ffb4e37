//! Editing a map, and keeping its indexes, its census and its digest in step.

use std::sync::Arc;

use tessera_model::digest;

use super::{Census, Edit, Electorate, Gauge, Map, Range};

impl Map {
    pub(super) fn edit(&mut self, edit: &Edit) {
        match edit {
            Edit::PutMember(member) => {
                self.edit(&Edit::RemoveMember(member.id));
                self.contents = self.contents.wrapping_add(digest(member));
                self.members.insert(member.id, member.clone());
                self.census.add_member(member);
            }
            Edit::RemoveMember(id) => {
                let Some(member) = self.members.remove(id) else { return };
                self.contents = self.contents.wrapping_sub(digest(&member));
                self.census.unsettled.remove(id);
            }
            Edit::PutRange(range) => {
                let old = self.by_id.insert(range.id, range.clone());
                self.reindex(old.as_ref(), Some(range));
            }
            Edit::RemoveRange(id) => {
                let old = self.by_id.remove(id);
                self.reindex(old.as_ref(), None);
            }
            &Edit::PutGauge(id, gauge) => {
                let (old, Some(range)) = (self.gauge(id), self.by_id.get(&id)) else { return };
                self.census.remove(range, old);
                self.census.add(range, gauge);
                let part = |gauge| if gauge == Gauge::default() { 0 } else { digest(&(id, gauge)) };
                self.contents = self.contents.wrapping_sub(part(old)).wrapping_add(part(gauge));
                match gauge == Gauge::default() {
                    true => self.gauges.remove(&id),
                    false => self.gauges.insert(id, gauge),
                };
            }
            Edit::PutRemoval(name, removal) => {
                let old = self.removed_names.insert(name.clone(), removal.clone());
                let old = old.map_or(0, |old| digest(&(name, old)));
                self.contents = self.contents.wrapping_sub(old).wrapping_add(digest(&(name, removal)));
            }
        }
    }

    /// Every entry that is written copies its path in a tree, on every node, so those that stay are left alone.
    fn reindex(&mut self, old: Option<&Arc<Range>>, new: Option<&Arc<Range>>) {
        self.lookup = Default::default();
        let holdings = |range: &Arc<Range>| {
            Vec::from_iter(range.holders().into_iter().map(|node| (node, range.span.start.clone())))
        };
        let [held, holds] = [old, new].map(|range| range.map(holdings).unwrap_or_default());
        for holding in held.iter().filter(|holding| !holds.contains(holding)) {
            self.by_holder.remove(holding);
        }
        self.by_holder.extend(holds.into_iter().filter(|holding| !held.contains(holding)));

        if let Some(old) = old {
            self.contents = self.contents.wrapping_sub(digest(old));
            self.ranges.remove(&old.span.start);
            for generation in old.generations() {
                self.by_generation.remove(&generation.id);
            }
        }
        if let Some(new) = new {
            self.contents = self.contents.wrapping_add(digest(new));
            self.ranges.insert(new.span.start.clone(), new.clone());
            self.by_generation.extend(new.generations().map(|open| (open.id, Electorate::of(new, open))));
        }

        if old.zip(new).is_some_and(|(old, new)| Census::counts_alike(old, new)) {
            return;
        }
        let gauge = old.or(new).map(|range| self.gauge(range.id)).unwrap_or_default();
        old.into_iter().for_each(|old| self.census.remove(old, gauge));
        new.into_iter().for_each(|new| self.census.add(new, gauge));
    }
}
