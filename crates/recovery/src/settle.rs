//! How each stricken share ends (D3). It is kept if anyone knows its ruling or can work that out, and else writes nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessera_map::{Loss, Plan};
use tessera_model::{AttemptId, GenerationId, Key, Opaque, RequestId, Timestamp, Version};
use tessera_protocol::loss::{
    Knowledge, Question, Ruling, Settlement, Testimony, rule_on_parts, rule_on_star_parts,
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
        Question::About(self.pending.keys().copied().collect())
    }

    /// Whatever an earlier plan of this loss has settled stays so. The plan lacks the hash of the new evidence.
    pub fn settle(&self, loss: &Loss) -> (Plan, Evidence) {
        let mut settlements = BTreeMap::from_iter(loss.plan.settlements.iter().cloned());
        let mut evidence = Evidence::default();
        for share in self.pending.values() {
            let (id, case) = (share.id, Case::of(self, loss, share));
            // Such a replica only lags, and replays the attempt or learns that it was invalid.
            let is_gone = case.known.iter().any(|it| it.id == id && it.is_gone);
            let is_lost = loss.has(id.generation);
            let (mut settlement, mut rulings) = (Settlement::default(), Vec::new());
            let is_healthy_hub = share.route.has_spokes() && !is_lost;
            for group in groups(share).into_iter().filter(|(spoke, _)| !is_healthy_hub || loss.has(*spoke)) {
                let ruling = case.ruling(&group);
                match case.decision.zip(ruling.clone()) {
                    Some((Decision::Commit(at), ruling)) => rulings.push((group.1.clone(), at, ruling)),
                    _ if case.decision == Some(Decision::Invalid) || is_gone && !is_lost => {}
                    _ => group.1.clone().for_each(|rider| evidence.drop(share, rider)),
                }
                settlement.rulings.push((group.0, ruling.unwrap_or(Ruling::Barred(Bar::Stale))));
            }
            settlement.decision = case.decision.or((!is_healthy_hub).then_some(Decision::Invalid));
            if is_lost {
                evidence.held.push(Held { share: share.clone(), rulings });
            } else if !is_gone {
                let bytes = postcard::to_stdvec(&settlement).expect("it can be encoded");
                settlements.insert((id.generation, id.attempt), Opaque::new(bytes));
            }
        }
        let (at, settlements) = (self.latest.max(loss.plan.at), settlements.into_iter().collect());
        (Plan { at, evidence: loss.plan.evidence.clone(), settlements }, evidence)
    }
}

/// All that bears on one share.
struct Case<'a> {
    share: &'a Share,
    known: &'a [Knowledge],
    /// What earlier plans say of the shares on its route.
    settled: Vec<Settlement>,
    decision: Option<Decision>,
}

impl<'a> Case<'a> {
    fn of(hearing: &'a Hearing, loss: &Loss, share: &'a Share) -> Self {
        let known = hearing.known.get(&share.id.attempt).map_or(&[][..], Vec::as_slice);
        let all = &loss.plan.settlements;
        let ids = all.iter().filter(|((_, attempt), _)| *attempt == share.id.attempt);
        let settled =
            Vec::from_iter(ids.filter_map(|&((generation, attempt), _)| {
                Settlement::of(loss, ShareId { generation, attempt })
            }));
        let decision =
            settled.iter().find_map(|it| it.decision).or_else(|| known.iter().find_map(|it| it.decision));
        Self { share, known, settled, decision }
    }

    fn ruling(&self, (generation, riders): &Group) -> Option<Ruling> {
        let route = &self.share.route;
        // In a star, the hub's rulings and parts are of all riders, and a spoke's only of its own.
        let first = route.first_rider();
        let hub = (route.has_spokes() || route.is_spoke())
            .then(|| (route[0], first + riders.start..first + riders.end));
        let concerns = |other: GenerationId| hub.is_none() || other == *generation;
        let settled = self.settled.iter().flat_map(|it| &it.rulings).find(|(other, _)| concerns(*other));
        let heard = |is_applied: bool| {
            self.known.iter().filter(|it| it.is_applied == is_applied).find_map(|it| match &hub {
                Some((hub, riders)) if it.id.generation == *hub => {
                    Some(it.ruling.as_ref()?.slice(riders.clone()))
                }
                _ => it.ruling.clone().filter(|_| concerns(it.id.generation)),
            })
        };
        let part = |of| self.known.iter().filter(|it| it.id.generation == of).find_map(|it| it.part.as_ref());
        let worked_out = || match &hub {
            Some((hub, riders)) => Some(rule_on_star_parts(part(*hub)?, riders.clone(), part(*generation)?)),
            None => Some(rule_on_parts(&route.iter().map(|&it| part(it)).collect::<Option<Vec<_>>>()?)),
        };
        let ruling = settled.map(|(_, ruling)| ruling.clone());
        ruling.or_else(|| heard(true)).or_else(|| heard(false)).or_else(worked_out)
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
