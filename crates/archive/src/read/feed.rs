//! Whole transactions in the order of their versions, as far as the slices of all keys reach.

use std::collections::HashSet;
use std::fmt;
use std::iter::Peekable;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use tessera_model::{AttemptId, Cell, ClusterId, Expiry, Key, RequestId, Timestamp, Value, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::merge::Merge;
use super::section::{Pace, SectionReader, ahead};
use super::stall::{Finding, Stall, Wait};
use super::tiling::Piece;
use crate::error::require;
use crate::format::head::{Slice, Stored};
use crate::region::Coverage;
use crate::{Archive, Error, Gap, GapKind, Region, Result, cells_of};

/// What the slices that are merged fetch at once, between them.
const FETCH_BYTES: u64 = 8 << 20;

/// A feed that waits looks for [idle](crate::idle) objects only once in so many polls, since each look is a request.
const POLLS_PER_IDLE_LOOK: u32 = 16;

/// A place in one cluster's feed: just after a version. Its text sorts as it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    pub cluster: ClusterId,
    pub version: Version,
}

impl Cursor {
    /// Just before the first transaction that the cut at this time lacks.
    pub fn since(cluster: ClusterId, time: Timestamp) -> Self {
        let at = Timestamp(time.0.saturating_sub(1));
        Self { cluster, version: Version { at, attempt: AttemptId::from_bytes([0xFF; 16]) } }
    }

    /// The least timestamp that a later transaction can have.
    pub fn next_time(self) -> Timestamp {
        Timestamp(self.version.at.0.saturating_add((self.version.attempt.to_bytes() == [0xFF; 16]).into()))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut version = [0; 2 * Version::BYTES];
        hex::encode_to_slice(self.version.to_bytes(), &mut version).expect("a byte has two digits");
        write!(f, "{:016x}-{}", self.cluster.0, str::from_utf8(&version).expect("digits are text"))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        use hex::FromHex;
        let cursor = text.split_once('-').and_then(|(cluster, version)| {
            let cluster = ClusterId(u64::from_be_bytes(FromHex::from_hex(cluster).ok()?));
            Some(Self { cluster, version: Version::from_bytes(FromHex::from_hex(version).ok()?) })
        });
        cursor.ok_or(Error::Invalid("that is no cursor; pass one exactly as the feed gave it"))
    }
}

#[derive(Clone, Debug)]
pub struct FeedOptions {
    /// Only writes to keys that begin with one of these are given, and only transactions that have such a write or home key.
    pub prefixes: Vec<Key>,
    /// Only the transactions whose ids hash to this part of `parts`, counted from 0.
    pub part: u32,
    pub parts: u32,
    /// The feed goes on past gaps and resumptions with marks up to this one, which an operator has acknowledged.
    pub acknowledged: Timestamp,
    /// While it stands still, it looks twice in this time whether the slices that it waits for are lost.
    pub patience: Duration,
    /// It fails with [`Error::Overdue`] once the nodes that may have those slices have been silent for so long.
    pub silence_max: Duration,
}

impl Default for FeedOptions {
    fn default() -> Self {
        let (patience, silence_max) = (Duration::from_secs(10), Duration::from_secs(300));
        let (prefixes, acknowledged) = (vec![Key::default()], Timestamp(0));
        Self { prefixes, part: 0, parts: 1, acknowledged, patience, silence_max }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    /// It has the transaction's version.
    pub cursor: Cursor,
    /// Its id, and the value of its outcome's row.
    pub outcome: Option<(RequestId, Value)>,
    /// In the order of keys. `None` deletes.
    pub writes: Vec<(Key, Option<Value>, Expiry)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Transaction(Transaction),
    /// Every transaction below this time has been given.
    Resolved(Timestamp, Cursor),
    /// The feed is held back by slices that the archive lacks, and that may yet come. Ask again after a pause.
    Waiting(Wait),
}

pub struct Feed {
    archive: Archive,
    options: FeedOptions,
    cursor: Cursor,
    /// The slices of the cursor's period that were seen, and end after it.
    slices: Vec<Arc<Stored<Slice>>>,
    /// The idle ones that were seen at the last look for them.
    idle: Vec<Arc<Stored<Slice>>>,
    /// How often it has waited at the cursor.
    waits: u32,
    /// Of all that were seen. It remembers the marks just before the cursor.
    coverage: Coverage,
    stretch: Option<Stretch>,
    stall: Option<Stall>,
    /// The end of the last gap that was acknowledged. Below this, it gives whatever the archive has.
    excused: Timestamp,
}

/// A stretch of time that is covered for all keys.
pub(crate) struct Stretch {
    end: Timestamp,
    merge: Merge,
    /// The pieces that the merge has not reached, each with its start.
    later: Peekable<Box<dyn Iterator<Item = (Timestamp, SectionReader)> + Send>>,
}

impl Stretch {
    /// The pieces must be in the order of their starts.
    pub fn of(archive: &Archive, pieces: Vec<Piece>, end: Timestamp) -> Self {
        let abreast =
            pieces.partition_point(|piece| piece.region.times.start == pieces[0].region.times.start).max(8);
        let (archive, pace) = (archive.clone(), Pace(FETCH_BYTES / abreast.min(128) as u64, 1));
        let readers = pieces.into_iter().map(move |piece| {
            // A long slice is fetched a little at a time, so it weighs no more than that.
            (
                piece.slice.section.bytes().min(pace.0),
                (piece.region.times.start, archive.read_piece(&piece, pace)),
            )
        });
        let later: Box<dyn Iterator<Item = _> + Send> = Box::new(ahead(readers));
        Self { end, merge: Merge::default(), later: later.peekable() }
    }

    pub fn next(&mut self, cluster: ClusterId) -> Result<Option<Transaction>> {
        let Self { merge, later, .. } = self;
        while let Some((_, piece)) =
            later.next_if(|it| merge.peek().is_none_or(|next| it.0 <= next.version.at))
        {
            merge.add(piece)?;
        }
        let Some(version) = merge.peek().map(|write| write.version) else { return Ok(None) };
        let (mut outcome, mut writes) = (None, Vec::new());
        while let Some(write) = merge.next_if(|write| write.version == version)? {
            match (write.cell, write.value) {
                (Cell::Value(key), value) => writes.push((key, value, write.expiry)),
                (Cell::Outcome(id), Some(value)) => require(
                    outcome.replace((id, value)).is_none(),
                    "two transactions must not share a version",
                )?,
                (Cell::Outcome(_), None) => {}
            }
        }
        Ok(Some(Transaction { cursor: Cursor { cluster, version }, outcome, writes }))
    }
}

impl FeedOptions {
    /// No prefixes stand for all keys.
    pub fn selecting(&self, prefixes: &[impl AsRef<[u8]>], part: u32, parts: u32) -> Self {
        let prefixes = prefixes.iter().map(Key::new).chain(prefixes.is_empty().then(Key::default));
        Self { prefixes: prefixes.collect(), part, parts, ..*self }
    }

    fn select(&self, mut transaction: Transaction) -> Option<Transaction> {
        let id = transaction.outcome.as_ref().map(|(id, _)| id);
        let hash =
            id.map_or_else(|| xxh3_64(&transaction.cursor.version.to_bytes()), |id| xxh3_64(&id.uuid.0));
        let is_wanted = |key: &Key| self.prefixes.iter().any(|prefix| key.starts_with(prefix));
        transaction.writes.retain(|(key, ..)| is_wanted(key));
        let matches = !transaction.writes.is_empty() || id.is_some_and(|id| is_wanted(&id.home));
        (matches && hash % u64::from(self.parts) == u64::from(self.part)).then_some(transaction)
    }

    fn stops_at(&self, gap: &Gap) -> bool {
        match gap.kind {
            GapKind::NoBase | GapKind::NoSlices => true,
            GapKind::Resumed(mark) => mark > self.acknowledged || self.acknowledged == Timestamp(0),
        }
    }
}

impl Archive {
    pub fn feed(&self, after: Cursor, options: FeedOptions) -> Result<Feed> {
        require(options.part < options.parts, "a feed's part must be below the number of parts")?;
        self.check_cluster(after.cluster, || format!("the cursor {after}"))?;
        self.check_kept(after.next_time())?;
        let (archive, (slices, idle, waits, coverage, stretch, stall, excused)) =
            (self.clone(), Default::default());
        let mut feed =
            Feed { archive, options, cursor: after, slices, idle, waits, coverage, stretch, stall, excused };
        // A range may have been resumed exactly at the cursor.
        let before = Timestamp(after.next_time().0.saturating_sub(1));
        feed.look(before)?;
        feed.look_for_idle(before)?;
        Ok(feed)
    }

    /// As [`feed`](Self::feed), by default from the oldest time that can be restored.
    /// It refuses a cursor from before the first base of some keys, after which a feed might wait for ever.
    pub fn follow(&self, after: Option<Cursor>, options: FeedOptions) -> Result<Feed> {
        let oldest = || match self.windows()?.restorable.first() {
            Some(window) => Ok(*window.start()),
            // The search for the newest says why there is none.
            None => self.newest(),
        };
        // A folder that is not mounted looks empty, which must not be taken for a lost cursor.
        let check_present = || self.check_label();
        check_present()?;
        let after = after.map_or_else(|| oldest().map(|time| Cursor::since(self.cluster(), time)), Ok);
        let feed = after.and_then(|after| {
            let feed = self.feed(after, options)?;
            self.bases(&cells_of(&tessera_model::Span::data()), after.next_time()).map(|_| feed)
        });
        feed.or_else(|error| check_present().and(Err(error)))
    }
}

impl Feed {
    /// How long to wait after [`Event::Waiting`].
    pub const PAUSE: Duration = Duration::from_millis(100);

    /// Just after all that it has given or passed over.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Never waits for the archive to grow. After an error it can be called again, and skips and repeats nothing.
    pub fn poll(&mut self) -> Result<Event> {
        self.advance().inspect_err(|_| {
            (self.stretch, self.waits) = (None, 0);
            self.slices.clear();
            self.idle.clear();
        })
    }

    fn advance(&mut self) -> Result<Event> {
        loop {
            let Some(stretch) = &mut self.stretch else {
                match self.begin_stretch()? {
                    Some(wait) => return Ok(Event::Waiting(wait)),
                    None => continue,
                }
            };
            let Some(transaction) = stretch.next(self.cursor.cluster)? else {
                let end = stretch.end;
                (self.cursor, self.stretch, self.waits) = (Cursor::since(self.cursor.cluster, end), None, 0);
                return Ok(Event::Resolved(end, self.cursor));
            };
            if transaction.cursor > self.cursor {
                self.cursor = transaction.cursor;
                if let Some(transaction) = self.options.select(transaction) {
                    return Ok(Event::Transaction(transaction));
                }
            }
        }
    }

    /// Reads the heads of new objects that end after this time, in its period.
    fn look(&mut self, after: Timestamp) -> Result<()> {
        let mut listed = self.archive.list_slices(after)?;
        let names: HashSet<_> = listed.iter().map(|object| &object.name).collect();
        self.slices.retain(|slice| names.contains(&slice.object.name));
        let known: HashSet<_> = self.slices.iter().map(|slice| &slice.object.name).collect();
        listed.retain(|object| !known.contains(&object.name));
        for slice in self.archive.slices(listed, &mut Err)? {
            self.coverage
                .add(&slice.region.intersect(&Region::all_keys(after..Timestamp::MAX)), slice.resumed);
            self.slices.push(slice);
        }
        Ok(())
    }

    /// Reads the heads of the idle objects that end after this time.
    fn look_for_idle(&mut self, time: Timestamp) -> Result<()> {
        self.idle = self.archive.idle_objects(time, &mut Err)?;
        for slice in &self.idle {
            self.coverage
                .add(&slice.region.intersect(&Region::all_keys(time..Timestamp::MAX)), slice.resumed);
        }
        Ok(())
    }

    /// Returns what it waits for, if it cannot begin.
    fn begin_stretch(&mut self) -> Result<Option<Wait>> {
        let start = self.cursor.next_time();
        require(start < Timestamp::MAX, "a feed must begin before the end of time")?;
        self.look(start)?;
        // Of the past only the last marks count, and of the future only the objects that are still there.
        let (before, mut coverage) = (Timestamp(start.0.saturating_sub(1)), Coverage::default());
        for (span, marks) in self.coverage.strips(&tessera_model::Span::data()) {
            if let Some(&mark) = marks.get(&before) {
                coverage.add(&Region { span, times: before..start }, mark);
            }
        }
        let future = Region::all_keys(start..Timestamp::MAX);
        let slices = [&self.slices[..], &self.idle].concat();
        slices.iter().for_each(|slice| coverage.add(&slice.region.intersect(&future), slice.resumed));
        self.coverage = coverage;

        let is_excused = start < self.excused;
        let limit =
            if is_excused { self.excused.min(self.archive.period_of(start).end) } else { Timestamp::MAX };
        let mut gaps = self.coverage.breaks(&future);
        gaps.retain(|gap| self.options.stops_at(gap) && !(is_excused && gap.kind == GapKind::NoSlices));
        let first =
            gaps.into_iter().min_by_key(|gap| (gap.region.times.start, gap.kind == GapKind::NoSlices));
        let end = match first {
            None => limit,
            Some(gap) if gap.region.times.start > start => gap.region.times.start.min(limit),
            Some(gap) if let GapKind::Resumed(mark) = gap.kind => {
                return Err(Error::Interrupted { gap: gap.into(), mark });
            }
            Some(gap) => return self.wait_at(gap),
        };
        let pieces = self.archive.tile(&slices, &Region::all_keys(start..end))?;
        self.stretch = Some(Stretch::of(&self.archive, pieces, end));
        Ok(None)
    }

    /// Returns `None` if the gap holds the feed no longer, since it is acknowledged or an idle slice fills it.
    fn wait_at(&mut self, mut gap: Gap) -> Result<Option<Wait>> {
        let at = gap.region.times.start;
        self.archive.check_kept(at)?;
        self.stall.take_if(|stall| stall.at != at);
        let stall = self.stall.get_or_insert_with(|| Stall::new(at));
        let finding = stall.search(&self.archive, &self.options)?;
        let (debtors, silence) = (stall.debtors.clone(), stall.silence);
        if self.waits.is_multiple_of(POLLS_PER_IDLE_LOOK) || finding.is_some() {
            self.look_for_idle(at)?;
        }
        self.waits = self.waits.wrapping_add(1);
        let fills = |it: &Region| it.times.contains(&at) && it.span.contains(&gap.region.span.start);
        match finding {
            _ if self.idle.iter().any(|slice| fills(&slice.region)) => Ok(None),
            Some(Finding::Acknowledged(end)) => {
                self.excused = end;
                Ok(None)
            }
            Some(Finding::Lost(mark) | Finding::Overdue(mark)) => {
                gap.region.times.end = gap.region.times.end.min(mark);
                Err(match debtors {
                    None if self.archive.doubted()?.lie_in(&gap.region) => Error::Doubted(gap.into()),
                    None => Error::Interrupted { gap: gap.into(), mark },
                    Some(_) => Error::Overdue { wait: Wait { gap, debtors }.into(), silence, mark },
                })
            }
            None => Ok(Some(Wait { gap, debtors })),
        }
    }
}
