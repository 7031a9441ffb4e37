//! Where the wrong replica's word was all that could be had (W7), which is the first limit of promise 12.
//!
//! It goes by what one machine had heard of one attempt, and excuses only the requests of that attempt.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{AttemptId, GenerationId, Key, NodeId, RequestId, Ticket};
use tessera_protocol::Output;
use tessera_protocol::message::{Message, ToShare};
use tessera_protocol::report::{Condition, RangeReport};
use tessera_protocol::trace::{Note, Said};

use super::World;
use crate::id::MachineId;
use crate::machine::Machine;
use crate::network::Parcel;

#[derive(Default)]
pub struct LoneWitness {
    /// The latest of each open call, which goes by its index in the history.
    attempts: BTreeMap<usize, AttemptId>,
    calls: BTreeMap<AttemptId, Vec<usize>>,
    /// Those that the wrong replica has evaluated before it failed any proof.
    unconvicted: BTreeSet<AttemptId>,
    heard_as_coordinator: BTreeMap<AttemptId, Words>,
    /// By a replica of another range, until that has applied the attempt.
    heard_as_replica: BTreeMap<MachineId, BTreeMap<AttemptId, Words>>,
    answered: BTreeSet<usize>,
    applied: BTreeSet<RequestId>,
}

/// What the replicas of the wrong row's range have said.
#[derive(Default)]
struct Words {
    /// They have given a part or a ruling.
    speakers: BTreeSet<NodeId>,
    /// Only those that really lacked current rows.
    abstainers: BTreeSet<NodeId>,
}

/// The wrong row.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub world: &'a World,
    pub wrong: MachineId,
    pub account: &'a Key,
}

impl LoneWitness {
    pub fn has_answered(&self, call: usize) -> bool {
        self.answered.contains(&call)
    }

    /// Whether a replica of another range has had nothing else to go by.
    pub fn has_ruled(&self, request: &RequestId) -> bool {
        self.applied.contains(request)
    }

    pub fn on_parcel(&mut self, scene: Scene, parcel: &Parcel) {
        let Some(from) = scene.world.machines[parcel.from].node else { return };
        for message in parcel.envelope.messages() {
            let Message::Share(share, said) = &message else { continue };
            let generation = match *said {
                ToShare::Part(generation, _)
                | ToShare::SecondhandPart(generation, _)
                | ToShare::Applied { generation, .. }
                | ToShare::Replayed { generation, .. }
                | ToShare::Abstains(generation) => generation,
                _ => continue,
            };
            if Some(generation) == scene.generation() && share.generation != generation {
                let words = self.words_at(parcel.to, share.attempt);
                words.hear(scene, from, matches!(said, ToShare::Abstains(_)));
            }
        }
    }

    pub fn on_turn(&mut self, scene: Scene, id: MachineId, output: &Output) {
        let machine = &scene.world.machines[id];
        for (share, ..) in output.evaluated.iter().filter(|it| Some(it.0.generation) == scene.generation()) {
            self.words_at(id, share.attempt).speakers.extend(machine.node);
            if id == scene.wrong && scene.replica(machine).is_some_and(|it| it.broken.is_empty()) {
                self.unconvicted.insert(share.attempt);
            }
        }
        self.watch_coordinator(scene, machine, output);
        self.watch_replicas(scene, machine, output);
    }

    fn words_at(&mut self, id: MachineId, attempt: AttemptId) -> &mut Words {
        self.heard_as_replica.entry(id).or_default().entry(attempt).or_default()
    }

    fn watch_coordinator(&mut self, scene: Scene, machine: &Machine, output: &Output) {
        for note in &output.notes {
            match *note {
                Note::Began(attempt, Ticket(call)) => {
                    self.attempts.insert(call as usize, attempt);
                    self.calls.entry(attempt).or_default().push(call as usize);
                }
                Note::Heard(attempt, heard)
                    if Some(heard.generation) == scene.generation()
                        && matches!(heard.said, Said::Part | Said::Abstention) =>
                {
                    let words = self.heard_as_coordinator.entry(attempt).or_default();
                    words.hear(scene, heard.from, heard.said == Said::Abstention);
                }
                Note::Heard(..) | Note::Reached(..) | Note::HeldUp(_) => {}
            }
        }
        for call in output.replies.iter().map(|(ticket, _)| ticket.0 as usize) {
            let attempt = self.attempts.remove(&call).filter(|it| self.unconvicted.contains(it));
            let words = attempt.and_then(|attempt| self.heard_as_coordinator.get(&attempt));
            if words.is_some_and(|words| words.are_lone(scene, machine)) {
                self.answered.insert(call);
            }
        }
    }

    /// A part may be believed long before the attempt's turn comes, so each turn until then counts.
    fn watch_replicas(&mut self, scene: Scene, machine: &Machine, output: &Output) {
        let Some(heard) = self.heard_as_replica.get_mut(&machine.id) else { return };
        for (attempt, words) in heard.iter() {
            if words.are_lone(scene, machine) && self.unconvicted.contains(attempt) {
                let calls = self.calls.get(attempt).into_iter().flatten();
                let requests = calls.map(|&call| &scene.world.clients.history.calls[call].request);
                self.applied.extend(requests.filter_map(|request| request.id().cloned()));
            }
        }
        for message in output.envelopes.iter().flat_map(|(_, envelope)| envelope.messages()) {
            if let Message::Share(share, ToShare::Applied { generation, .. }) = &message
                && Some(*generation) != scene.generation()
            {
                heard.remove(&share.attempt);
            }
        }
    }
}

impl Words {
    fn hear(&mut self, scene: Scene, from: NodeId, abstains: bool) {
        if !abstains {
            self.speakers.insert(from);
        } else if scene.world.machines.iter().any(|it| it.node == Some(from) && scene.is_unable(it)) {
            self.abstainers.insert(from);
        }
    }

    /// Only the wrong replica has spoken, those that abstain make a quorum with it, and every other voter owes the
    /// listener an answer. The listener's own replica abstains without a packet.
    fn are_lone(&self, scene: Scene, listener: &Machine) -> bool {
        let wrong = scene.world.machines[scene.wrong].node;
        if self.speakers.len() != 1 || self.speakers.first() != wrong.as_ref() {
            return false;
        }
        let electorate = || scene.world.monitor.newest.as_ref()?.electorate(scene.generation()?);
        let (Some(them), Some(process)) = (electorate(), &listener.process) else { return false };
        let spoken = them.those(|node| {
            Some(node) == wrong
                || self.abstainers.contains(&node)
                || Some(node) == listener.node && scene.is_unable(listener)
        });
        let is_silent = |node| process.report.quiet.iter().any(|(other, _)| *other == node);
        them.is_quorum(spoken) && them.nodes(them.voters() - spoken).all(is_silent)
    }
}

impl Scene<'_> {
    fn generation(self) -> Option<GenerationId> {
        Some(self.world.monitor.newest.as_ref()?.range_of(self.account).current_for(self.account).id)
    }

    fn replica(self, machine: &Machine) -> Option<&RangeReport> {
        let range = self.world.monitor.newest.as_ref()?.range_of(self.account).id;
        machine.process.as_ref()?.report.ranges.iter().find(|it| it.range == range)
    }

    fn is_unable(self, machine: &Machine) -> bool {
        use Condition::*;
        self.replica(machine).is_some_and(|it| matches!(it.condition, Behind | Unfilled | Damaged))
    }
}
