//! Keeps segments ready for the writer: as many as its recent pace calls for, and no more.

use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};

use crate::segment::{Segment, id_in};
use crate::{Folder, Options};

type Prepared<F> = io::Result<Option<Segment<F>>>;

pub struct Spares<F: Folder> {
    folder: F,
    options: Options,
    next_id: u64,
    /// Segments with lower ids are not used again.
    retired_below: u64,
    ready: Vec<Segment<F>>,
    /// To be removed by the next chore, or else at the next trim.
    surplus: Vec<Segment<F>>,
    chore_under_way: Option<Receiver<Prepared<F>>>,
    bytes_since_trim: u64,
    bytes_before_trim: u64,
}

/// Creating and removing files, which would hold up appends if the journal's thread did it.
#[must_use]
pub struct Chore<F: Folder> {
    folder: F,
    /// An id and a size in bytes.
    create: Option<(u64, u64)>,
    remove: Vec<Segment<F>>,
    done: SyncSender<Prepared<F>>,
}

impl<F: Folder> Chore<F> {
    /// A failure is reported by a later [`Journal::sync`](crate::Journal::sync).
    pub fn run(self) {
        let Self { folder, create, remove, done } = self;
        let prepared = remove.into_iter().try_for_each(|segment| segment.remove(&folder)).and_then(|()| {
            create.map(|(id, bytes)| Segment::create_in_background(&folder, id, bytes)).transpose()
        });
        // If the journal is gone, the next replay removes the file.
        done.send(prepared).ok();
    }
}

impl<F: Folder> Spares<F> {
    pub fn new(folder: F, options: Options, next_id: u64) -> Self {
        Self {
            folder,
            options,
            next_id,
            retired_below: 0,
            ready: Vec::new(),
            surplus: Vec::new(),
            chore_under_way: None,
            bytes_since_trim: 0,
            bytes_before_trim: 0,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.ready.iter().chain(&self.surplus).map(Segment::bytes).sum()
    }

    /// Notes the writer's pace, and collects the result of a chore that has ended.
    pub fn expect_write(&mut self, bytes: u64) -> io::Result<()> {
        self.bytes_since_trim += bytes;
        match self.chore_under_way.as_ref().map(Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => return Ok(()),
            Some(Err(TryRecvError::Disconnected)) => {}
            Some(Ok(prepared)) => match prepared? {
                Some(segment) if self.is_retired(&segment) => self.surplus.push(segment),
                prepared => self.ready.extend(prepared),
            },
        }
        self.chore_under_way = None;
        Ok(())
    }

    /// If none is ready the writer waits, so only what it needs now is made while more is on its way.
    pub fn take(&mut self, bytes_needed: u64) -> io::Result<Segment<F>> {
        if let Some(segment) = self.ready.pop() {
            return Ok(segment);
        }
        let bytes = if self.chore_under_way.is_some() { bytes_needed } else { self.pace_bytes() };
        let (id, bytes) = self.plan(bytes);
        Segment::create(&self.folder, id, bytes)
    }

    /// Has all segments so far removed once they are free, and returns an id above theirs.
    pub fn retire(&mut self) -> u64 {
        self.surplus.append(&mut self.ready);
        self.retired_below = self.next_id;
        self.retired_below
    }

    pub fn is_retired(&self, segment: &Segment<F>) -> bool {
        segment.id < self.retired_below
    }

    pub fn has_file_below(&self, id: u64) -> io::Result<bool> {
        Ok(self.folder.list()?.iter().filter_map(|name| id_in(name)).any(|found| found < id))
    }

    /// Takes back what a trim has freed.
    pub fn recycle(&mut self, freed: impl Iterator<Item = Segment<F>>) -> io::Result<()> {
        self.surplus.drain(..).try_for_each(|segment| segment.remove(&self.folder))?;
        self.bytes_before_trim = std::mem::take(&mut self.bytes_since_trim);
        let mut budget = self.options.spare_bytes_max.min(3 * self.pace_bytes());
        for segment in std::mem::take(&mut self.ready).into_iter().chain(freed) {
            if segment.bytes() <= budget && !self.is_retired(&segment) {
                budget -= segment.bytes();
                self.ready.push(segment);
            } else {
                self.surplus.push(segment);
            }
        }
        Ok(())
    }

    /// `room_bytes` are left in the segment being written.
    pub fn chore(&mut self, room_bytes: u64) -> Option<Chore<F>> {
        let running_low = self.with_ready(room_bytes) < self.low_bytes();
        if self.chore_under_way.is_some() || !running_low && self.surplus.is_empty() {
            return None;
        }
        let (done, receiver) = mpsc::sync_channel(1);
        self.chore_under_way = Some(receiver);
        let create = running_low.then(|| self.plan(self.pace_bytes()));
        Some(Chore { folder: self.folder.clone(), create, remove: std::mem::take(&mut self.surplus), done })
    }

    /// Whether half of the room has gone since the chore was asked for.
    pub fn is_chore_urgent(&self, room_bytes: u64) -> bool {
        self.chore_under_way.is_some() && self.with_ready(room_bytes) < self.low_bytes() / 2
    }

    fn with_ready(&self, room_bytes: u64) -> u64 {
        room_bytes + self.ready.iter().map(Segment::bytes).sum::<u64>()
    }

    /// With less room than this, another spare is made.
    fn low_bytes(&self) -> u64 {
        self.pace_bytes().min(2 * self.options.segment_bytes_max) / 2
    }

    /// About what is written between two trims.
    fn pace_bytes(&self) -> u64 {
        self.bytes_since_trim.max(self.bytes_before_trim).max(self.options.segment_bytes_min)
    }

    fn plan(&mut self, bytes: u64) -> (u64, u64) {
        self.next_id += 1;
        (self.next_id - 1, bytes.max(self.options.segment_bytes_min).min(self.options.segment_bytes_max))
    }
}
