//! Where the wrong replica's word was all that could be had (W7), which is the first limit of promise 12.
//!
//! It goes by what one machine had heard of one attempt, and excuses only those of its requests that have used a wrong row.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{AttemptId, GenerationId, Key, NodeId, Reply, Request, RequestId, Ticket};
use tessera_protocol::Output;
use tessera_protocol::message::{Message, ToShare};
use tessera_protocol::report::{Condition, RangeReport};
use tessera_protocol::trace::{Note, Said};

use super::World;
use crate::id::MachineId;
use crate::machine::Machine;
use crate::network::Parcel;
use crate::payments::Payments;

#[derive(Default)]
pub struct LoneWitness {
    /// The latest of each open call, which goes by its index in the history.
    attempts: BTreeMap<usize, AttemptId>,
    calls: BTreeMap<AttemptId, Vec<usize>>,
    /// What the wrong replica has written, or left unwritten, for requests that have used a wrong row. With their ids.
    spoiled: (BTreeSet<Key>, BTreeSet<RequestId>),
    /// The calls that it has evaluated on a wrong row, before it failed any proof.
    misled: BTreeSet<(AttemptId, usize)>,
    heard_as_coordinator: BTreeMap<AttemptId, Heard>,
    /// By a replica of another range, until that has applied the attempt.
    heard_as_replica: BTreeMap<MachineId, BTreeMap<AttemptId, Heard>>,
    /// Each with those of its keys that were wrong.
    answered: BTreeMap<usize, Vec<Key>>,
    applied: BTreeSet<RequestId>,
}

/// An attempt has two shares in a range that is being split.
type Heard = BTreeMap<GenerationId, Words>;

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
    /// It has been outvoted and has taken a copy, or has lost its disk.
    pub is_repaired: bool,
}

impl LoneWitness {
    pub fn has_answered(&self, call: usize) -> bool {
        self.answered.contains_key(&call)
    }

    /// Whether it has answered the call with its own wrong row of this key.
    pub fn has_shown(&self, call: usize, key: &Key) -> bool {
        self.answered.get(&call).is_some_and(|keys| keys.contains(key))
    }

    /// Whether a replica of another range has had nothing else to go by.
    pub fn has_ruled(&self, request: &RequestId) -> bool {
        self.applied.contains(request)
    }

    /// Every replica is right, and another is about to go wrong.
    pub fn on_replanted(&mut self) {
        self.spoiled = Default::default();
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
                | ToShare::AbstainsWithout(generation, _)
                | ToShare::Abstains(generation) => generation,
                _ => continue,
            };
            if scene.has(generation) && share.generation != generation {
                let words = self.words_at(parcel.to, share.attempt, generation);
                words.hear(scene, from, matches!(said, ToShare::Abstains(_) | ToShare::AbstainsWithout(..)));
            }
        }
    }

    pub fn on_turn(&mut self, scene: Scene, id: MachineId, output: &Output) {
        let machine = &scene.world.machines[id];
        for note in &output.notes {
            if let Note::Began(attempt, Ticket(call)) = *note {
                self.attempts.insert(call as usize, attempt);
                self.calls.entry(attempt).or_default().push(call as usize);
            }
        }
        for (share, ..) in output.evaluated.iter().filter(|it| scene.has(it.0.generation)) {
            self.words_at(id, share.attempt, share.generation).speakers.extend(machine.node);
            if id == scene.wrong && !scene.is_repaired {
                self.watch_evaluation(scene, share.attempt);
            }
        }
        for (from, share, ..) in output.evaluated_early.iter().filter(|it| scene.has(it.1.generation)) {
            if Some(*from) == scene.world.machines[scene.wrong].node && !scene.is_repaired {
                self.watch_evaluation(scene, share.attempt);
            }
        }
        self.watch_coordinator(scene, machine, output);
        self.watch_replicas(scene, machine, output);
    }

    fn words_at(&mut self, id: MachineId, attempt: AttemptId, generation: GenerationId) -> &mut Words {
        self.heard_as_replica
            .entry(id)
            .or_default()
            .entry(attempt)
            .or_default()
            .entry(generation)
            .or_default()
    }

    fn watch_evaluation(&mut self, scene: Scene, attempt: AttemptId) {
        let (keys, ids) = &mut self.spoiled;
        let is_convicted =
            scene.replica(&scene.world.machines[scene.wrong]).is_none_or(|it| !it.broken.is_empty());
        for &call in self.calls.get(&attempt).into_iter().flatten() {
            let request = scene.request(call);
            let used = Payments::keys_of(request);
            if used.iter().any(|&key| key == scene.account || keys.contains(key))
                || request.id().is_some_and(|id| ids.contains(id))
            {
                keys.extend(request.id().into_iter().flat_map(|_| used.iter().copied().cloned()));
                ids.extend(request.id().cloned());
                self.misled.extend((!is_convicted).then_some((attempt, call)));
            }
        }
    }

    fn watch_coordinator(&mut self, scene: Scene, machine: &Machine, output: &Output) {
        for note in &output.notes {
            if let Note::Heard(attempt, heard) = *note
                && scene.has(heard.generation)
                && matches!(heard.said, Said::Part | Said::Abstention)
            {
                let words = self
                    .heard_as_coordinator
                    .entry(attempt)
                    .or_default()
                    .entry(heard.generation)
                    .or_default();
                words.hear(scene, heard.from, heard.said == Said::Abstention);
            }
        }
        let replies = || output.replies.iter().map(|(ticket, reply)| (ticket.0 as usize, reply));
        for (call, reply) in replies() {
            let attempt = self.attempts.remove(&call).filter(|&it| self.misled.contains(&(it, call)));
            let words = attempt.and_then(|attempt| self.heard_as_coordinator.get(&attempt));
            if words.is_some_and(|words| scene.is_lone(words, machine)) {
                // Reads of one cell share an attempt (Q5).
                let is_shared = |&(other, its): &(usize, &Reply)| {
                    let keys = [call, other].map(|it| Payments::keys_of(scene.request(it)));
                    other == call || scene.request(other).id().is_none() && keys[0] == keys[1] && its == reply
                };
                let is_wrong = |key: &&Key| {
                    *key == scene.account || self.spoiled.0.contains(*key) && scene.is_beside(key)
                };
                let keys = Vec::from_iter(
                    Payments::keys_of(scene.request(call)).into_iter().filter(is_wrong).cloned(),
                );
                self.answered.extend(replies().filter(is_shared).map(|(call, _)| (call, keys.clone())));
            }
        }
    }

    /// A part may be believed long before the attempt's turn comes, so each turn until then counts.
    fn watch_replicas(&mut self, scene: Scene, machine: &Machine, output: &Output) {
        let Some(heard) = self.heard_as_replica.get_mut(&machine.id) else { return };
        for (attempt, words) in heard.iter() {
            if scene.is_lone(words, machine) {
                let calls = self.misled.range((*attempt, 0)..=(*attempt, usize::MAX));
                self.applied.extend(calls.filter_map(|&(_, call)| scene.request(call).id().cloned()));
            }
        }
        for message in output.envelopes.iter().flat_map(|(_, envelope)| envelope.messages()) {
            if let Message::Share(share, ToShare::Applied { generation, .. }) = &message
                && !scene.has(*generation)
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
    fn are_lone(&self, scene: Scene, generation: GenerationId, listener: &Machine) -> bool {
        let wrong = scene.world.machines[scene.wrong].node;
        if self.speakers.len() != 1 || self.speakers.first() != wrong.as_ref() {
            return false;
        }
        let electorate = || scene.world.monitor.newest.as_ref()?.electorate(generation);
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

impl<'a> Scene<'a> {
    fn request(self, call: usize) -> &'a Request {
        &self.world.clients.history.calls[call].request
    }

    /// Whether it is open in the wrong row's range.
    fn has(self, generation: GenerationId) -> bool {
        let map = self.world.monitor.newest.as_ref();
        map.is_some_and(|map| map.range_of(self.account).generation(generation).is_some())
    }

    fn is_lone(self, heard: &Heard, listener: &Machine) -> bool {
        heard.iter().any(|(&generation, words)| words.are_lone(self, generation, listener))
    }

    fn is_beside(self, key: &Key) -> bool {
        self.world.monitor.newest.as_ref().is_some_and(|map| map.range_of(self.account).span.contains(key))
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
