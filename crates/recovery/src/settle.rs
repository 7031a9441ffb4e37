//! How each stricken share ends (D3). It is kept if anyone knows its ruling or can work that out, and else writes nothing.
//!
//! One replica may have a wrong row, so two of each healthy range must bear the ruling out. The second may be unable to evaluate
//! the share before the plan has ended an earlier one. The ruling is then *conditional* on that range: its replicas apply it
//! only if their own rows allow that, and all else follows what they do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessera_map::{Loss, Map, Plan};
use tessera_model::{AttemptId, GenerationId, Key, Opaque, RequestId, Timestamp, Version};
use tessera_protocol::loss::{
    Knowledge, Question, Ruling, Settlement, Testimony, refutes, rule_on_parts, rule_on_star_parts,
};
use tessera_protocol::message::{Bar, Decision, Share, ShareId};

/// What the members have said. Each is first asked for its [pending](Question::Pending) shares, and then [`Self::question`].
#[derive(Default)]
pub struct Hearing {
    pending: BTreeMap<ShareId, Share>,
    known: BTreeMap<AttemptId, Vec<Knowledge>>,
    latest: Timestamp,
}

/// What the draft needs of a hearing. The replicas forget it once they follow the plan, so it is kept in the archive.
#[derive(Default, Serialize, Deserialize)]
pub struct Evidence {
    pub(crate) held: Vec<Held>,
    /// By the attempt's id in each rider's version.
    pub(crate) dropped: BTreeMap<AttemptId, Dropped>,
}

/// A share that the survivor of a lost range has not applied.
#[derive(Serialize, Deserialize)]
pub(crate) struct Held {
    pub share: Share,
    /// For some of its riders, the timestamp and their ruling.
    pub rulings: Vec<(Range<usize>, Timestamp, Ruling)>,
}

/// A transaction that has no effect, though its client may have been told that it had committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dropped {
    pub id: Option<RequestId>,
    /// Those of its writing operations that a living replica had, by their indexes, in words.
    pub operations: BTreeMap<u16, (Key, String)>,
}

/// The riders of a share that have one ruling, with the generation by which its settlement names them.
type Group = (GenerationId, Range<usize>);

fn groups(share: &Share) -> Vec<Group> {
    match share.route.has_spokes() {
        true => share.route.spokes().collect(),
        false => vec![(share.id.generation, 0..share.body.rider_count())],
    }
}

/// The id in the version of this rider of the share.
pub(crate) fn rider_id(share: &Share, rider: usize) -> AttemptId {
    let Version { attempt, .. } = share.version(Timestamp(0)).of_rider(rider);
    attempt
}

impl Hearing {
    /// Returns what to ask that member next, if it has more pending shares.
    pub fn hear(&mut self, testimony: Testimony) -> Option<Question> {
        let after = testimony.pending.last().map(|share| share.id).filter(|_| testimony.has_more);
        self.latest = self.latest.max(testimony.latest);
        self.pending.extend(testimony.pending.into_iter().map(|share| (share.id, share)));
        testimony.known.into_iter().for_each(|it| self.known.entry(it.id.attempt).or_default().push(it));
        after.map(|_| Question::Pending { after })
    }

    pub fn question(&self) -> Question {
        let siblings = self.pending.values().flat_map(|share| {
            share.route.iter().map(|&generation| ShareId { generation, attempt: share.id.attempt })
        });
        Question::About(Vec::from_iter(BTreeSet::from_iter(siblings.chain(self.pending.keys().copied()))))
    }

    /// Whatever an earlier plan of this loss has settled stays so. The plan lacks the hash of the new evidence.
    pub fn settle(&self, map: &Map, loss: &Loss) -> (Plan, Evidence) {
        let mut settlements = BTreeMap::from_iter(loss.plan.settlements.iter().cloned());
        let mut evidence = Evidence::default();
        for share in self.pending.values() {
            let (id, case) = (share.id, Case::of(self, loss, share));
            let own = Vec::from_iter(case.known.iter().filter(|it| it.id == id));
            if own.len() > 1 && own.iter().all(|it| it.is_applied) && !loss.has(id.generation) {
                continue;
            }
            // Such a replica only lags, and replays the attempt or learns that it was invalid.
            let is_gone = case.known.iter().any(|it| it.id == id && it.is_gone);
            let is_lost = loss.has(id.generation);
            let (mut settlement, mut rulings) = (Settlement::default(), Vec::new());
            let is_direct = !share.route.has_spokes() && !share.route.is_spoke();
            let is_healthy_hub = share.route.has_spokes() && !is_lost;
            for group in groups(share).into_iter().filter(|(spoke, _)| !is_healthy_hub || loss.has(*spoke)) {
                let (ruling, condition) = case.ruling(&group).unzip();
                let condition = condition.flatten();
                match case.decision.zip(ruling.clone().filter(|_| condition.is_none())) {
                    Some((Decision::Commit(at), ruling)) => rulings.push((group.1.clone(), at, ruling)),
                    _ if case.decision == Some(Decision::Invalid) || is_gone && !is_lost => {}
                    _ => group.1.clone().for_each(|rider| evidence.drop(share, rider)),
                }
                let ruling = ruling.unwrap_or(Ruling::Barred(Bar::Stale));
                match condition.filter(|&it| it != id.generation && is_direct && !is_lost) {
                    Some(awaited) if map.version().has_open_settlements() => {
                        // The replicas that are to second it may not even have the share yet.
                        let theirs = Settlement { decision: case.decision, rulings: vec![(awaited, ruling)] };
                        settlements.entry((awaited, id.attempt)).or_insert_with(|| encode(&theirs));
                    }
                    _ => settlement.rulings.push((group.0, ruling)),
                }
            }
            settlement.decision = case.decision.or((!is_healthy_hub).then_some(Decision::Invalid));
            if is_lost {
                evidence.held.push(Held { share: share.clone(), rulings });
            } else if !is_gone {
                settlements.insert((id.generation, id.attempt), encode(&settlement));
            }
        }
        let (at, settlements) = (self.latest.max(loss.plan.at), settlements.into_iter().collect());
        (Plan { at, evidence: loss.plan.evidence.clone(), settlements }, evidence)
    }
}

fn encode(settlement: &Settlement) -> Opaque {
    Opaque::new(postcard::to_stdvec(settlement).expect("it can be encoded"))
}

/// All that bears on one share.
struct Case<'a> {
    loss: &'a Loss,
    pending: &'a BTreeMap<ShareId, Share>,
    share: &'a Share,
    known: &'a [Knowledge],
    /// What earlier plans say of the shares on its route.
    settled: Vec<Settlement>,
    decision: Option<Decision>,
}

impl<'a> Case<'a> {
    fn of(hearing: &'a Hearing, loss: &'a Loss, share: &'a Share) -> Self {
        let known = hearing.known.get(&share.id.attempt).map_or(&[][..], Vec::as_slice);
        let all = &loss.plan.settlements;
        let ids = all.iter().filter(|((_, attempt), _)| *attempt == share.id.attempt);
        let settled =
            Vec::from_iter(ids.filter_map(|&((generation, attempt), _)| {
                Settlement::of(loss, ShareId { generation, attempt })
            }));
        let decision =
            settled.iter().find_map(|it| it.decision).or_else(|| known.iter().find_map(|it| it.decision));
        Self { loss, pending: &hearing.pending, share, known, settled, decision }
    }

    /// With the generation on which it is conditional, if any.
    fn ruling(&self, (generation, riders): &Group) -> Option<(Ruling, Option<GenerationId>)> {
        let route = &self.share.route;
        // In a star, the hub's rulings and parts are of all riders, and a spoke's only of its own.
        let first = route.first_rider();
        let hub = (route.has_spokes() || route.is_spoke())
            .then(|| (route[0], first + riders.start..first + riders.end));
        let mut settled = self.settled.iter().flat_map(|it| &it.rulings);
        if let Some((_, ruling)) = settled.find(|(other, _)| hub.is_none() || other == generation) {
            return Some((ruling.clone(), None));
        }
        let sides = match &hub {
            Some(hub) => vec![hub.clone(), (*generation, 0..riders.len())],
            None => Vec::from_iter(route.iter().map(|&it| (it, riders.clone()))),
        };
        let voices = Vec::from_iter(self.known.iter().filter_map(|known| {
            let (_, riders) = sides.iter().find(|(side, _)| *side == known.id.generation)?;
            Some(Voice { known, share: self.pending.get(&known.id), riders: riders.clone() })
        }));
        let of = |side: GenerationId| voices.iter().filter(move |it| it.known.id.generation == side);
        let part = |side| {
            let parts = Vec::from_iter(of(side).filter_map(|it| it.known.part.as_ref()));
            parts.iter().copied().rev().max_by_key(|part| parts.iter().filter(|other| *other == part).count())
        };
        let worked_out = || match &hub {
            Some((hub, riders)) => Some(rule_on_star_parts(part(*hub)?, riders.clone(), part(*generation)?)),
            None => Some(rule_on_parts(&route.iter().map(|&it| part(it)).collect::<Option<Vec<_>>>()?)),
        };
        let judge = |ruling: Ruling| {
            let (mut doubted, is_applied) = (Vec::new(), voices.iter().any(|it| it.has_applied(&ruling)));
            for &(side, _) in &sides {
                // W2: a replica applies a ruling only once two of each other range have borne it out.
                // R12: and no range forgets an attempt before a quorum of each other has applied it.
                let vouches = |it: &Voice| it.has_applied(&ruling) || it.known.is_gone && is_applied;
                if voices.iter().any(|it| it.known.id.generation != side && vouches(it)) {
                    continue;
                }
                let count = |says| of(side).filter(|it| it.bears_out(&ruling) == Some(says)).count();
                if self.loss.has(side) {
                    (count(false) == 0).then_some(())?;
                } else if count(true) < 2 {
                    doubted.push(side);
                }
            }
            (doubted.len() < 2).then_some((ruling, doubted.pop()))
        };
        let heard = |is_applied| voices.iter().filter(move |it| it.known.is_applied == is_applied);
        let rulings = heard(true).chain(heard(false)).filter_map(Voice::ruling).chain(worked_out());
        rulings.filter_map(judge).min_by_key(|(_, condition)| condition.is_some())
    }
}

/// What one replica says of one group of riders.
struct Voice<'a> {
    known: &'a Knowledge,
    /// Unless no replica of its range has named that.
    share: Option<&'a Share>,
    riders: Range<usize>,
}

impl Voice<'_> {
    fn ruling(&self) -> Option<Ruling> {
        Some(self.known.ruling.as_ref()?.slice(self.riders.clone()))
    }

    fn has_applied(&self, ruling: &Ruling) -> bool {
        self.known.is_applied && self.ruling().as_ref() == Some(ruling)
    }

    /// `None` if it has found nothing from its own rows.
    fn bears_out(&self, ruling: &Ruling) -> Option<bool> {
        if self.known.is_applied {
            return Some(self.ruling()? == *ruling);
        }
        Some(!refutes(self.share?, self.known.part.as_ref()?, self.riders.clone(), ruling))
    }
}

impl Evidence {
    fn drop(&mut self, share: &Share, number: usize) {
        let Some(rider) = share.body.riders().nth(number).filter(|_| !share.read_only) else { return };
        let (keys, dropped) =
            (Vec::from_iter(share.body.keys()), self.dropped.entry(rider_id(share, number)).or_default());
        let id = rider.claim().map(|claim| RequestId { home: Key::new(claim.home), uuid: claim.uuid });
        dropped.id = dropped.id.take().or(id);
        for step in rider.operations().filter(|step| step.action.writes()) {
            let key = step.cell.map_or_else(Key::default, |cell| Key::new(keys[usize::from(cell)]));
            dropped.operations.insert(step.index, (key, format!("{:?}", step.action)));
        }
    }

    /// Adds that of another hearing of the same loss.
    pub fn join(&mut self, other: Self) {
        self.held.extend(other.held);
        for (rider, theirs) in other.dropped {
            let ours = self.dropped.entry(rider).or_default();
            ours.id = ours.id.take().or(theirs.id);
            ours.operations.extend(theirs.operations);
        }
    }
}
