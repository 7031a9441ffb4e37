//! Making a body: of a request, or of some steps of another body.

use smallvec::SmallVec;
use tessera_map::ClusterVersion;
use tessera_model::{IdView, KeyedStep, Request, RequestView, Span};

use super::{Access, Action, Body, COUNTED_RUN, Claim, Digest, HEADER_BYTES, Intent, Step, traits};
use crate::hashing::KeyMap;

/// Among so few cells, a search is quicker than a table.
const FEW_CELLS: usize = 16;

impl Body {
    /// The guards must come first.
    pub fn build<'a>(claim: Option<Claim>, steps: impl Iterator<Item = KeyedStep<'a>>) -> Self {
        Self::build_counting(claim, steps, false)
    }

    /// If the steps are those of a whole transaction, its claim is given the number of keys that they write.
    fn build_counting<'a>(
        claim: Option<Claim>,
        steps: impl Iterator<Item = KeyedStep<'a>>,
        is_whole: bool,
    ) -> Self {
        let (mut cells, mut numbered) = (Cells::default(), SmallVec::<[Step; 8]>::new());
        let mut traits =
            if matches!(claim, Some(Claim { intent: Intent::Run(_), .. })) { traits::WRITES } else { 0 };
        for KeyedStep { index, key, action } in steps {
            traits |= traits::of(action);
            let cell = action.has_cell().then(|| cells.number(key, action));
            numbered.push(Step { index, cell, action });
        }
        let (guards, operations) = numbered.split_at(numbered.partition_point(|step| step.action.is_guard()));
        if guards.iter().flat_map(|guard| guard.cell).any(|cell| !cells.list[usize::from(cell)].1.writes) {
            traits |= traits::TALLIES;
        }

        let has = |is_kind: fn(Action) -> bool| guards.iter().any(|guard| is_kind(guard.action));
        if has(|it| matches!(it, Action::StampedBefore(_))) && !has(|it| matches!(it, Action::Before(_))) {
            traits |= traits::STAMPED;
        }

        let mut bytes = Vec::with_capacity(1024);
        bytes.extend([0; HEADER_BYTES]);
        bytes[0] = traits;
        if let Some(claim) = claim {
            let counted = is_whole.then(|| cells.list.iter().filter(|(_, it)| it.writes).count() as u16);
            write_claim(&mut bytes, Claim { keys_written: counted.or(claim.keys_written), ..claim });
        }
        let begin_section = |bytes: &mut Vec<u8>, index: usize| {
            let start = u32::try_from(bytes.len()).expect("a request is far smaller than 4 GiB");
            bytes[2..].as_chunks_mut().0[index] = start.to_le_bytes();
        };
        begin_section(&mut bytes, 0);
        cells.list.iter().for_each(|(key, access)| access.write(key, &mut bytes));
        for (section, steps) in [(1, guards), (2, operations)] {
            begin_section(&mut bytes, section);
            steps.iter().for_each(|step| step.write(&mut bytes));
        }
        Self::own(&bytes)
    }

    /// A request as nodes of this version can read it.
    pub fn for_version(self, version: ClusterVersion) -> Self {
        if version.has_counted_writes() {
            return self;
        }
        match self.claim().filter(|claim| claim.keys_written.is_some()) {
            Some(claim) => Self::build(Some(Claim { keys_written: None, ..claim }), self.keyed_steps())
                .with_traits(self.traits()),
            None => self,
        }
    }

    /// What a request without scans does within the span. Its deadlines are left to another range.
    pub fn part_in(&self, span: &Span) -> Self {
        let steps = self.keyed_steps().filter(|step| step.action.has_cell() && span.contains(step.key));
        Self::build(self.claim().filter(|claim| span.contains(claim.home)), steps)
    }

    /// Guards first.
    pub fn keyed_steps(&self) -> impl Iterator<Item = KeyedStep<'_>> {
        let keys: SmallVec<[_; 8]> = self.keys().collect();
        self.guards().chain(self.operations()).map(move |Step { index, cell, action }| KeyedStep {
            index,
            key: cell.map_or(&[], |cell| keys[usize::from(cell)]),
            action,
        })
    }
}

fn write_claim(bytes: &mut Vec<u8>, Claim { home, uuid, intent, keys_written }: Claim) {
    bytes.extend(uuid.0);
    let digest;
    (bytes[1], digest) = match intent {
        Intent::Run(digest) => (keys_written.map_or(1, |_| COUNTED_RUN), Some(digest)),
        Intent::Close => (2, None),
        Intent::Peek => (3, None),
        Intent::Recall(None) => (4, None),
        Intent::Recall(digest) => (5, digest),
    };
    digest.into_iter().for_each(|digest| bytes.extend(digest.0));
    if let Some(count) = keys_written.filter(|_| bytes[1] == COUNTED_RUN) {
        bytes.extend(count.to_le_bytes());
    }
    bytes.extend_from_slice(home);
}

#[derive(Default)]
struct Cells<'a> {
    list: SmallVec<[(&'a [u8], Access); 8]>,
    /// The numbers of all but the first few.
    later: Option<KeyMap<&'a [u8], u16>>,
}

impl<'a> Cells<'a> {
    fn number(&mut self, key: &'a [u8], action: Action) -> u16 {
        let next = self.list.len() as u16;
        let number = match self.list.iter().take(FEW_CELLS).position(|(other, _)| *other == key) {
            Some(number) => number as u16,
            None if self.list.len() < FEW_CELLS => next,
            None => *self.later.get_or_insert_default().entry(key).or_insert(next),
        };
        match self.list.get_mut(usize::from(number)) {
            Some((_, access)) => access.writes |= action.writes(),
            None => self.list.push((key, Access { reads: action.reads(), writes: action.writes() })),
        }
        number
    }
}

impl From<&RequestView<'_>> for Body {
    fn from(request: &RequestView) -> Self {
        let steps = request.steps().iter().copied();
        let claim = request.id().map(|IdView { home, uuid }| {
            let intent = match request {
                RequestView::Transact(..) => Intent::Run(Digest::of(steps.clone())),
                RequestView::Close(_) => Intent::Close,
                RequestView::Peek(_) => Intent::Peek,
            };
            Claim { home, uuid, intent, keys_written: None }
        });
        Self::build_counting(claim, steps, true)
    }
}

impl From<&Request> for Body {
    fn from(request: &Request) -> Self {
        Self::from(&request.view())
    }
}

impl From<Request> for Body {
    fn from(request: Request) -> Self {
        Self::from(&request)
    }
}
