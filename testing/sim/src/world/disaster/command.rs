//! `tessera range recover`, a step at a time. It asks one node in each, and in a storm it is often killed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tessera_map::{Change, Loss, Map, Nodes, Plan, Restored, Stage, Standing, UNNOTED_ID_LEAD};
use tessera_model::{Cell, CopyId, Key, NodeId, Opaque, RangeId, RequestId, Row, Span, Timestamp};
use tessera_protocol::backup::{FirstCopy, Region, Regions};
use tessera_protocol::disk::{BulkWork, Completion};
use tessera_protocol::loss::{LogQuestion, Question};
use tessera_recovery::{Archived, Draft, Evidence, Hearing, Logs, Transaction, draft};

use crate::breach::Checked;
use crate::dice::Dice;
use crate::id::MachineId;
use crate::machine::Input;
use crate::store::encode;
use crate::time::WALL_ORIGIN;
use crate::world::{Happening, World};

type Obstacle = (&'static str, String);

pub struct Recovery {
    pub dead: Vec<NodeId>,
    /// They are only taken for dead.
    pub are_alive: bool,
    /// It testifies as a replica in quarantine does, and is out of that when its log is read.
    pub disbelieved: Option<NodeId>,
    /// Encoded, as the archive keeps them. A hash is a place in this list.
    evidence: Vec<Vec<u8>>,
    /// The epoch of the loss, the time of the cut, what the archive lacks, and the draft of that.
    pub proposal: Option<(tessera_model::Epoch, Timestamp, Vec<Region>, Draft)>,
    /// Those that have been published.
    pub drafts: Vec<Draft>,
    /// `None` once it is done.
    pub obstacle: Option<Obstacle>,
    /// A script may hold it back before these steps.
    pub held_before: Option<&'static str>,
    at: Timestamp,
    process: Process,
    copies: u64,
}

/// What a kill takes.
#[derive(Default)]
struct Process {
    shut_out_at: Option<Duration>,
    hearing: Hearing,
    /// The first question is implied.
    question: Option<Question>,
    heard: BTreeSet<NodeId>,
    has_planned: bool,
    founders: Option<Vec<(RangeId, Nodes)>>,
}

impl Default for Recovery {
    fn default() -> Self {
        let (dead, evidence, proposal, drafts, held_before, at, process, copies) = Default::default();
        let obstacle = Some(("beginning", String::new()));
        Self {
            dead,
            are_alive: false,
            disbelieved: None,
            evidence,
            proposal,
            drafts,
            obstacle,
            held_before,
            at,
            process,
            copies,
        }
    }
}

fn waits<T>(step: &'static str, detail: impl std::fmt::Debug) -> Result<T, Obstacle> {
    Err((step, format!("{detail:?}")))
}

impl World {
    pub fn recover(&mut self) -> Checked {
        let (Some(mut it), Some(map)) = (self.recovery.take(), self.monitor.newest.clone()) else {
            return Ok(());
        };
        if self.is_stormy() && self.plan.jobs > 0 && self.rng.percent(3) {
            it.process = Process::default();
        }
        let mut loads = Vec::new();
        let obstacle = self.take_step(&mut it, &map, &mut loads).err();
        if obstacle != it.obstacle {
            note!(self, None, Client, "the recovery waits for {obstacle:?}");
        }
        loads.into_iter().try_for_each(|(id, span)| self.load_cut(&mut it, &map, id, span))?;
        if obstacle.is_some() {
            let pause = self.rng.spread(self.plan.hop / 4..=self.plan.timing.quiet * 2);
            self.after(pause, Happening::Recover);
        }
        self.recovery = Some(Recovery { obstacle, ..it });
        Ok(())
    }

    fn take_step(
        &mut self,
        it: &mut Recovery,
        map: &Map,
        loads: &mut Vec<(MachineId, Span)>,
    ) -> Result<(), Obstacle> {
        // The command names any other disk that does not answer.
        let is_gone = |node: &NodeId| self.machines.iter().all(|machine| machine.node != Some(*node));
        let is_lost =
            |node: &NodeId| map.member(*node).is_some_and(|member| member.standing == Standing::Lost);
        let more = Vec::from_iter(
            Self::speakers(map).filter(is_gone).filter(is_lost).filter(|node| !it.dead.contains(node)),
        );
        it.dead.extend(more.into_iter().filter(|_| it.proposal.is_none()));
        let loss = map.loss();
        let step = match loss {
            None if !it.drafts.is_empty() => "reading",
            Some(loss) if loss.accepted.is_some() => "founding",
            _ if loss.is_none_or(|loss| it.dead.iter().any(|node| !loss.nodes.contains(node))) => "closing",
            Some(loss) if !loss.unsettled.is_empty() => "settling",
            _ => "drafting",
        };
        match (step, loss) {
            _ if it.held_before == Some(step) => waits(step, "a script"),
            ("closing", _) => {
                it.process = Process::default();
                self.advance(step, Stage::Close(it.dead.clone()))
            }
            ("settling", Some(loss)) => {
                self.outwait_leases(it, map, loss)?;
                self.settle_loss(it, map, loss)
            }
            ("drafting", Some(loss)) => {
                if it.proposal.as_ref().is_none_or(|(since, ..)| *since != loss.since) {
                    it.proposal = Some(self.draft_loss(it, map, loss)?);
                }
                self.advance("accepting", Stage::Accept(loss.since, 1))
            }
            ("founding", _) => self.refound(it, map, loads),
            _ => self.confirm_recovery(it, map, loads),
        }
    }

    fn advance(&mut self, step: &'static str, stage: Stage) -> Result<(), Obstacle> {
        self.ask(Change::Recover(stage.into()));
        waits(step, self.last_change_answer())
    }

    fn ask(&mut self, change: Change) {
        if !self.operator.awaits(&change)
            && let Some(id) = self.any_running()
        {
            self.propose_at(id, change);
        }
    }

    fn speakers(map: &Map) -> impl Iterator<Item = NodeId> {
        map.members().map(|member| member.id).filter(|&node| map.may_speak(node))
    }

    fn machine_of(&self, node: NodeId) -> Option<MachineId> {
        let runs = |&id: &MachineId| self.machines[id].paused_until <= self.now;
        self.running().filter(|(_, it)| it.node.id() == Some(node)).map(|(id, _)| id).find(runs)
    }

    /// D6. Nodes that are destroyed answer nobody, so only a script that keeps them alive needs that time.
    fn outwait_leases(&mut self, it: &mut Recovery, map: &Map, loss: &Loss) -> Result<(), Obstacle> {
        let knows = |node| {
            let id = self.machine_of(node);
            id.is_some_and(|id| {
                self.machines[id]
                    .process
                    .iter()
                    .any(|it| it.node.testify(loss.since, &Question::About(vec![])).is_some())
            })
        };
        if it.are_alive && it.process.shut_out_at.is_none() && Self::speakers(map).all(knows) {
            it.process.shut_out_at = Some(self.now);
        }
        let is_over = |at| self.now >= at + self.plan.timing.lease_expiry();
        if it.are_alive && !it.process.shut_out_at.is_some_and(is_over) {
            waits("settling", "the leases")
        } else {
            Ok(())
        }
    }

    fn settle_loss(&mut self, it: &mut Recovery, map: &Map, loss: &Loss) -> Result<(), Obstacle> {
        let Process { hearing, question, heard, has_planned, .. } = &mut it.process;
        match self.rng.pick(Self::speakers(map).filter(|node| !heard.contains(node))) {
            Some(node) => {
                let asked = question.clone().unwrap_or(Question::Pending { after: None });
                let testimony =
                    self.machine_of(node).and_then(|id| self.process(id).node.testify(loss.since, &asked));
                if let Some(mut testimony) = testimony {
                    for known in testimony.known.iter_mut().filter(|_| it.disbelieved == Some(node)) {
                        (known.ruling, known.part) = (None, None);
                    }
                    assert!(hearing.hear(testimony).is_none(), "a simulated node has less than a page");
                    heard.insert(node);
                }
                waits("settling", node)
            }
            None if question.is_none() => {
                (*question, *heard) = (Some(hearing.question()), BTreeSet::new());
                waits("settling", "the second round")
            }
            None => {
                if !std::mem::replace(has_planned, true) {
                    return waits("settling", "the plan");
                }
                let (mut plan, evidence) = hearing.settle(map, loss);
                assert!(
                    plan.weight() <= Plan::BYTES_MAX,
                    "{} attempts are in doubt, more than the map can hold",
                    plan.settlements.len()
                );
                // D5. The clients' clocks are right, so no id was further ahead than the true time.
                plan.at = plan.at.max((plan.at + UNNOTED_ID_LEAD).min(WALL_ORIGIN + self.now));
                let evidence = encode(&evidence);
                it.evidence.extend((it.evidence.last() != Some(&evidence)).then_some(evidence));
                plan.evidence.push(it.evidence.len() as u128 - 1);
                self.advance("settling", Stage::Settle(loss.since, plan))
            }
        }
    }

    fn draft_loss(
        &mut self,
        it: &Recovery,
        map: &Map,
        loss: &Loss,
    ) -> Result<(tessera_model::Epoch, Timestamp, Vec<Region>, Draft), Obstacle> {
        let lacked = self.archive_ends();
        let spans = Vec::from_iter(map.lost_ranges().map(|range| range.span.clone()));
        let Some(onwards) = self.archive_from_first_gaps(&spans) else { return waits("drafting", "a gap") };
        let ends = Vec::from_iter(spans.iter().flat_map(|span| onwards.within(span)));
        let last = spans.iter().flat_map(|span| lacked.within(span));
        let at = last.map(|end| end.times.start.next()).fold(loss.plan.at, Ord::max);
        let lost = Vec::from_iter(ends.into_iter().map(|it| Region { times: it.times.start..at, ..it }));
        let (mut logs, question) = (Logs::default(), LogQuestion { regions: lost.clone(), before: None });
        for node in Self::speakers(map) {
            let read = self.machine_of(node).and_then(|id| {
                let doubted = self.process(id).node.testify(loss.since, &Question::About(vec![]))?.doubted;
                logs.add(&[self.read_unresolved(id, &question)?], &doubted).then_some(())
            });
            read.map_or_else(|| waits("reading a log", node), Ok)?;
        }
        let early = |it: Region| Region { times: it.times.start..it.times.end.min(at), ..it };
        let late = Regions::from_iter(lacked.iter().map(early)).without(&lost.iter().cloned().collect());
        if !late.is_empty() {
            return waits("awaiting the other ranges", (at, late));
        }
        let mut evidence = Evidence::default();
        for &hash in &loss.plan.evidence {
            evidence.join(postcard::from_bytes(&it.evidence[hash as usize]).expect("it was encoded"));
        }
        let Ok(draft) = draft(map, self, &lost, &evidence, logs, crate::time::WALL_ORIGIN + self.now);
        Ok((loss.since, at, lost, draft))
    }

    fn refound(
        &mut self,
        it: &mut Recovery,
        map: &Map,
        loads: &mut Vec<(MachineId, Span)>,
    ) -> Result<(), Obstacle> {
        if let Some((_, at, lost, draft)) = it.proposal.as_mut().filter(|_| it.drafts.is_empty()) {
            self.publish_recovered(lost, &draft.writes);
            let counts = [
                ("torn", draft.torn.len()),
                ("completed", draft.completed.len()),
                ("dropped", draft.dropped.len()),
            ];
            counts.into_iter().for_each(|(name, count)| self.count("disaster", name, count as u64));
            self.count("disaster", "without-a-log", draft.unseen.iter().any(|it| !it.1).into());
            self.count("disaster", "settled", map.loss().map_or(0, |it| it.plan.settlements.len() as u64));
            note!(
                self,
                None,
                Client,
                "the report has {:?}\n{:?}\n{:?}\n{:?}",
                draft.unseen,
                draft.torn,
                draft.completed,
                draft.dropped
            );
            it.at = *at;
            it.drafts.push(std::mem::take(draft));
        }
        let Some(founders) = it.process.founders.clone() else {
            it.process.founders = map.founders(|node| self.machine_of(node).is_some());
            for (range, set) in it.process.founders.iter().flatten() {
                let span = &map.range(*range).expect("it is lost").span;
                loads.extend(set.iter().filter_map(|&node| Some((self.machine_of(node)?, span.clone()))));
            }
            // As the command advises.
            let draining = map.members().find(|member| member.standing == Standing::Draining);
            if let Some(member) = draining.filter(|_| it.process.founders.is_none()) {
                self.ask(Change::Activate(member.id));
            }
            return waits("loading", &it.process.founders);
        };
        let has_lost_outcomes = it.drafts.iter().any(Draft::has_lost_outcomes);
        self.advance("founding", Stage::Refound { report: 1, at: it.at, has_lost_outcomes, founders })
    }

    /// All founders may have restarted since their loads.
    fn confirm_recovery(
        &mut self,
        it: &Recovery,
        map: &Map,
        loads: &mut Vec<(MachineId, Span)>,
    ) -> Result<(), Obstacle> {
        let lost = it.proposal.iter().flat_map(|(_, _, lost, _)| lost);
        for range in lost.flat_map(|region| map.ranges_over(&region.span)) {
            let machines = Vec::from_iter(range.replicas().iter().filter_map(|&node| self.machine_of(node)));
            let reports =
                machines.iter().flat_map(|&id| &self.machines[id].process).flat_map(|it| &it.report.ranges);
            let filled = Vec::from_iter(
                reports.filter(|it| it.range == range.id).map(|it| it.is_filled_but_for_holes),
            );
            if !filled.contains(&true) {
                let are_empty = filled.len() == range.replicas().len();
                loads.extend(machines.into_iter().filter(|_| are_empty).map(|id| (id, range.span.clone())));
                self.count("disaster", "reloads", are_empty.into());
                return waits("reading", range.id);
            }
        }
        Ok(())
    }

    fn load_cut(&mut self, it: &mut Recovery, map: &Map, machine: MachineId, span: Span) -> Checked {
        it.copies += 1;
        let (id, mut rows) = (CopyId(u64::MAX - it.copies), self.archived_rows(it.at));
        rows.retain(|cell, _| span.contains(cell.key()));
        let store = &mut self.machines[machine].disk.store;
        store.stage(BulkWork::StageChunk(id, Opaque::new(encode(&Vec::from_iter(rows)))), u64::MAX)?;
        if let Some(Completion::Sealed(_, hash)) = store.stage(BulkWork::Seal(id), u64::MAX)? {
            let cut = Restored { source: map.cluster(), at: it.at, horizon: Timestamp(0) };
            self.give(machine, Input::RecoveredCopy(Box::new(FirstCopy { cut, span, id, hash })));
        }
        Ok(())
    }
}

impl Archived for World {
    type Error = std::convert::Infallible;

    fn rows(&self, keys: &BTreeSet<Key>, at: Timestamp) -> Result<Vec<(Key, Row)>, Self::Error> {
        let is_wanted = |cell: &Cell| matches!(cell, Cell::Value(key) if keys.contains(key));
        let rows = self.archived_rows(at).into_iter().filter(|(cell, _)| is_wanted(cell));
        Ok(rows.map(|(cell, row)| (cell.key().clone(), row)).collect())
    }

    fn recorded(&self, ids: &BTreeSet<RequestId>, at: Timestamp) -> Result<Vec<RequestId>, Self::Error> {
        let rows = self.archived_rows(at);
        Ok(ids.iter().filter(|&id| rows.contains_key(&Cell::Outcome(id.clone()))).cloned().collect())
    }

    fn each_transaction(
        &self,
        times: Range<Timestamp>,
        mut take: impl FnMut(Transaction),
    ) -> Result<(), Self::Error> {
        let writes =
            Vec::from_iter(self.archived_writes().filter(|((version, _), _)| times.contains(&version.at)));
        for all in writes.chunk_by(|a, b| a.0.0 == b.0.0) {
            let mut transaction = Transaction { version: all[0].0.0, ..Transaction::default() };
            for &((version, cell), value) in all {
                match cell {
                    Cell::Value(key) => transaction.writes.push((
                        key.clone(),
                        value.clone(),
                        self.monitor.expiry(cell, version),
                    )),
                    Cell::Outcome(id) => transaction.outcome = Some(id.clone()).zip(value.clone()),
                }
            }
            take(transaction);
        }
        Ok(())
    }
}
