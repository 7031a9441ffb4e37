//! One copy on its way in: what has come of it, and how it is asked for.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{CopyHash, CopyId, Instant, Key, NodeId, Row, Span, Timestamp};

use crate::context::{Context, Permit};
use crate::format::attempt::Effect;
use crate::format::disk::{BulkWork, Deletions, Disorder, OwnRows, Spared};
use crate::format::floor::Floors;
use crate::format::message::{CopyRequest, History, Piece, ToRange};
use crate::format::preimages::Preimages;
use crate::replica::catch_up::aside::Stance;
use crate::replica::catch_up::bookmark::Bookmarks;
use crate::replica::catch_up::source::Odometer;
use crate::replica::catch_up::{Holdings, tallies};
use crate::replica::group::Group;
use crate::replica::late_effects::LateEffects;

pub(super) struct IncomingCopy {
    pub id: CopyId,
    /// What the source knows it by. Each request to go on from a bookmark has a new one.
    pub request: CopyId,
    pub bookmarks: Option<Bookmarks>,
    /// Set from a restart until this incarnation has asked to go on: how many others have.
    pub earlier_tries: Option<u32>,
    pub is_repair: bool,
    pub source: NodeId,
    /// `None` if it is of the whole range.
    pub half: Option<Span>,
    pub stance: Stance,
    pub odometer: Odometer,
    pub pulled_at: Instant,
    /// The first pull since which no piece has come, or been asked for again.
    pub idle_since: Option<Instant>,
    /// Pieces that have come in order, and how many had at the last pull.
    pub received: u64,
    pub received_before: u64,
    /// What has come of the next chunk.
    pub chunk: Vec<u8>,
    /// The chunks that this incarnation has given to the disk.
    pub chunks: u64,
    /// The chunks, tails and seals that the disk is busy with.
    pub staging: u32,
    pub remembered: Vec<Effect>,
    /// By the source, as of the last effects.
    pub forgotten: Floors,
    pub late_effects: LateEffects,
    pub named: BTreeMap<Key, Option<Row>>,
    pub is_secondhand: bool,
    pub resolved: OwnRows,
    pub preimages: Preimages,
    /// Some of those are not yet in `spared`.
    pub has_new_preimages: bool,
    /// What every chunk so far has left as it was.
    pub spared: Spared,
    /// Set once the copy is being sealed.
    pub history: Option<History>,
    /// Set once it is sealed. A half or a patch then waits for the rows that its source's surplus adds to.
    pub seal: Option<(CopyHash, Instant)>,
    pub _permit: Permit,
}

impl IncomingCopy {
    pub fn new(
        context: &Context,
        group: &Group,
        id: CopyId,
        source: NodeId,
        half: Option<Span>,
        is_repair: bool,
        permit: Permit,
    ) -> Self {
        let spared = Spared {
            span: half.as_ref().unwrap_or(&group.range.span).clone(),
            own: OwnRows::from_iter([(group.range.span.clone(), Timestamp::MAX)]),
            deletions: Deletions::unknown(),
            disorder: Disorder::unknown(),
            preimages: [].into(),
            last_writes: BTreeSet::new(),
        };
        Self {
            id,
            request: id,
            bookmarks: None,
            earlier_tries: None,
            is_repair,
            source,
            half,
            stance: Stance::default(),
            odometer: Odometer::new(context),
            pulled_at: context.now(),
            idle_since: None,
            received: 0,
            received_before: 0,
            chunk: Vec::new(),
            chunks: 0,
            staging: 0,
            remembered: Vec::new(),
            forgotten: Floors::default(),
            late_effects: LateEffects::default(),
            named: BTreeMap::new(),
            is_secondhand: false,
            resolved: OwnRows::default(),
            preimages: Preimages::default(),
            has_new_preimages: false,
            spared,
            history: None,
            seal: None,
            _permit: permit,
        }
    }

    pub fn ask(&self, context: &mut Context, ours: Holdings) {
        // It applies nothing more until the copy ends.
        let named = self.half.as_ref().map_or_else(Vec::new, |half| {
            let effects = ours.records.effects_in_order(&context.journal, |_| true);
            tallies::tallied_in(half, effects.iter().map(|effect| &effect.writes))
        });
        let request = CopyRequest {
            copy: self.request,
            span: self.half.as_ref().unwrap_or(&ours.group.range.span).clone(),
            reached: ours.floors.reached().clone(),
            applied: ours.applied(),
            wants_bookmarks: self.bookmarks.is_some(),
            from: self.bookmarks.as_ref().and_then(Bookmarks::last).cloned(),
            named,
        };
        context.send(self.source, ours.group.address(ToRange::WantCopy(Box::new(request))));
    }

    /// Drops all that has come since the last bookmark, and asks for the rest.
    pub fn resume(&mut self, context: &mut Context, ours: Holdings) {
        self.bookmarks.iter_mut().for_each(Bookmarks::rewind);
        (self.chunk, self.remembered, self.received, self.received_before) = Default::default();
        (self.preimages, self.stance) = Default::default();
        self.request = CopyId(context.random.u64(..));
        self.ask(context, ours);
    }

    /// Call it before each piece. A run of preimages is sorted only once.
    pub fn gather_preimages(&mut self, context: &Context, piece: &Piece) {
        let is_one = matches!(piece, Piece::Preimages(_));
        if std::mem::replace(&mut self.has_new_preimages, is_one) && !is_one {
            self.spared.preimages = self.preimages.for_copy_to(context.me);
        }
    }

    pub fn remember(&mut self, effects: Vec<Effect>, forgotten: Floors) {
        self.remembered.extend(effects);
        if self.forgotten != forgotten {
            self.remembered.retain(|effect| !forgotten.covers(effect.id));
            self.forgotten = forgotten;
        }
    }

    /// Leaves the effects that the source remembers at the end, in the order of their timestamps.
    pub fn settle_remembered(&mut self, History { range, progress, .. }: &History) {
        let is_open = |effect: &Effect| range.generation(effect.id.generation).is_some();
        self.remembered.retain(|effect| is_open(effect) && !progress.forgotten.covers(effect.id));
        self.remembered.sort_by_key(|effect| (effect.at, effect.id.attempt, effect.id.generation));
    }

    /// What lies beyond its last bookmark cannot be staged yet.
    pub fn on_pass_ended(&mut self, context: &mut Context) {
        self.stance = Stance::Back;
        if self.bookmarks.is_none() {
            self.stage(context, vec![BulkWork::Finish(self.id)]);
            self.stance = Stance::Finishing(self.staging);
        }
    }

    pub fn may_be_resumed(&self, context: &Context, ours: Holdings) -> bool {
        let both = self.bookmarks.as_ref().zip(ours.floors.report_of(self.source));
        both.is_some_and(|(bookmarks, source)| bookmarks.are_worth_a_wait(context, ours, &source.forgotten))
    }

    pub fn stage(&mut self, context: &mut Context, work: Vec<BulkWork>) {
        self.staging += work.len() as u32;
        for work in work {
            self.chunks += u64::from(matches!(work, BulkWork::StageChunk(..)));
            if matches!(work, BulkWork::StageChunk(..) | BulkWork::Seal(_)) && !self.spared.own.is_empty() {
                context.output.bulk.push(BulkWork::Spare(self.id, Box::new(self.spared.clone())));
            }
            context.output.bulk.push(work);
        }
    }
}
