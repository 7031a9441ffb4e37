//! C4: no move, restart or trim leaves a gap in the archive, and nor does anything that befalls just one of three replicas.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use tessera_model::{Epoch, Key, NodeId, Span, Timestamp};
use tessera_protocol::backup::Region;
use tessera_protocol::disk::{StoreBatch, StoreEdit};
use tessera_protocol::report::Event;

use crate::breach::{Breach, Checked};
use crate::id::MachineId;
use crate::time::WALL_ORIGIN;
use crate::world::World;

#[derive(Default)]
pub(super) struct Logs {
    /// The keys of which each machine's log has a mark, and no copy since.
    marked: BTreeMap<(MachineId, Epoch), RangeSet<Key>>,
    starts: Vec<Start>,
    /// How far timestamps had come when some machine last had the node's disk.
    kept_until: BTreeMap<NodeId, Timestamp>,
    resumptions: Vec<(Span, Timestamp)>,
    /// The keys that have had fewer than three replicas.
    scarce: RangeSet<Key>,
}

/// Where a log began, when the archive was set, after a copy, or after a wrong row or seal had it voided.
struct Start {
    node: NodeId,
    span: Span,
    at: Timestamp,
    is_learner: bool,
}

impl Logs {
    pub fn note_written(&mut self, id: MachineId, marks: Vec<(Epoch, Span)>) {
        for (archive, span) in marks {
            self.marked.entry((id, archive)).or_default().insert(span.keys());
        }
    }
}

impl World {
    /// Returns the spans that the batch marks, which count once the log is written.
    pub fn watch_starts(&mut self, id: MachineId, batch: &StoreBatch) -> Vec<(Epoch, Span)> {
        let (logs, mut spans) = (&mut self.archive.logs, vec![]);
        for edit in &batch.edits {
            if let StoreEdit::Resolved(archive, mark) = edit {
                let (node, span) = (self.machines[id].node.expect("only a member marks"), mark.span.clone());
                let range = self.monitor.newest.as_ref().expect("it has a map").range_of(&span.start);
                if logs.marked.entry((id, *archive)).or_default().gaps(&span.keys()).next().is_some() {
                    let is_learner = range.is_learner(node);
                    logs.starts.push(Start { node, span: span.clone(), at: mark.unwritten, is_learner });
                }
                for node in self.machines.iter().filter_map(|machine| machine.node) {
                    let until = logs.kept_until.entry(node).or_default();
                    *until = mark.unwritten.max(*until);
                }
                if mark.resumed > Timestamp(0) {
                    logs.resumptions.push((span.clone(), mark.resumed));
                }
                if range.replicas().len() < 3 {
                    logs.scarce.insert(span.keys());
                }
                spans.push((*archive, span));
            } else if let StoreEdit::Void(span) = edit {
                // Any other void must come with a copy, or cost no more than what other logs have.
                let machine = &self.machines[id];
                let was_outvoted =
                    machine.process.iter().any(|it| it.report.counters.get(Event::Outvoted) > 0);
                if was_outvoted || !machine.disk.store.was_always_right() {
                    let (node, span) = (machine.node.expect("only a member logs"), span.clone());
                    let at = logs.kept_until.values().copied().fold(WALL_ORIGIN + self.now, Ord::max);
                    logs.starts.push(Start { node, span, at, is_learner: false });
                }
            } else if let StoreEdit::Install(_, span) = edit {
                let ours = logs.marked.iter_mut().filter(|((machine, _), _)| *machine == id);
                ours.for_each(|(_, marked)| marked.remove(span.keys()));
            }
        }
        spans
    }

    /// The nodes that should have logged it, but have since taken a copy as voters, or are gone with their logs.
    fn losers_of(&self, gap: &Region) -> BTreeSet<NodeId> {
        let logs = &self.archive.logs;
        let is_gone = |node| self.running().all(|(id, _)| self.machines[id].node != Some(node));
        let has_lost = |start: &&Start| match start.at >= gap.times.end {
            true => !start.is_learner,
            false => is_gone(start.node) && logs.kept_until.get(&start.node) >= Some(&gap.times.start),
        };
        let starts = logs.starts.iter().filter(|start| start.span.overlaps(&gap.span));
        starts.filter(has_lost).map(|start| start.node).collect()
    }

    fn is_excused(&self, gap: &Region) -> bool {
        let Logs { resumptions, scarce, .. } = &self.archive.logs;
        resumptions.iter().any(|(span, at)| span.overlaps(&gap.span) && gap.times.contains(at))
            || self.losers_of(gap).len() > usize::from(!scarce.overlaps(&gap.span.keys()))
    }

    pub fn has_excused_gap(&self) -> bool {
        self.gaps().iter().any(|gap| self.is_excused(gap))
    }

    pub(super) fn watch_gaps(&mut self) -> Checked {
        if !self.plan.backup.may_leave_gaps() {
            self.await_all(|world| {
                let gap = world.gaps().into_iter().find(|gap| !world.is_excused(gap))?;
                Some(Breach::new(
                    "gap in the archive",
                    format!("{gap:?}, lost by {:?}", world.losers_of(&gap)),
                ))
            })?;
            self.count("watched", if self.gaps().is_empty() { "whole-archives" } else { "excused-gaps" }, 1);
        }
        Ok(())
    }
}
