//! When each request may go to the disk, as a state machine that is told the time.
//!
//! Some disks limit reads and writes together, and some apart. So all pieces keep to one [`Rate`], and writes to
//! a second one too. A rate that was reached with the help of reads is then never spent on writes alone.
//!
//! Disks also limit the number of requests, and a sync can take two. So the journal's syncs are spaced: beside
//! background writes, to leave some for those, and whenever the journal meets that limit by itself.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::rate::{MIB, Rate};

/// About what the cheapest cloud volumes give, in large requests and in small ones.
const RATE_FIRST: f64 = 125.0 * MIB;
const SCAN_RATE_FIRST: f64 = 16.0 * MIB;

/// What one sync counts for beside background writes.
const SYNC_BYTES: f64 = 128.0 * 1024.0;
const SYNC_SPACING_MAX: Duration = Duration::from_millis(4);

/// A sync that takes longer is a stall.
const STALL: Duration = Duration::from_millis(4);
/// Stalls are forgiven for one part in this many of the time. Any disk has a few, and spacing would not cure them.
const FORGIVEN_PARTS: u32 = 200;
/// Syncs are spaced by one part in this many of the stalls that are not yet forgiven.
const SPACING_PARTS: u32 = 50;
const STALLED_MAX: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Write,
    Read,
    Scan,
}

#[derive(Debug)]
pub struct Schedule {
    pieces: Rate,
    writes: Rate,
    scans: Rate,
    /// What is not yet forgiven, as of the last sync. Stalls beside writes lower their rate instead.
    stalled: Duration,
    last_sync: Instant,
}

impl Schedule {
    pub fn new(now: Instant) -> Self {
        let [pieces, writes, scans] =
            [RATE_FIRST, RATE_FIRST, SCAN_RATE_FIRST].map(|first| Rate::new(now, first));
        Self { pieces, writes, scans, stalled: Duration::ZERO, last_sync: now }
    }

    pub fn bytes_per_second(&self) -> f64 {
        self.pieces.bytes_per_second()
    }

    /// Of a write.
    pub fn piece_bytes(&self) -> u64 {
        self.pieces.piece_bytes().min(self.writes.piece_bytes())
    }

    /// Returns when a piece may go.
    pub fn book(&mut self, access: Access, now: Instant, bytes: u64, is_urgent: bool) -> Instant {
        self.rates_of(access).map(|rate| rate.book(now, bytes, is_urgent)).fold(now, Instant::max)
    }

    pub fn note_piece(&mut self, access: Access, time: Range<Instant>) {
        self.rates_of(access).for_each(|rate| rate.note_piece(time.clone()));
    }

    pub fn note_load(&mut self, time: Range<Instant>) {
        self.rates().into_iter().for_each(|rate| rate.note_load(time.clone()));
    }

    /// Returns the earliest start of the next sync.
    pub fn note_sync(&mut self, time: Range<Instant>) -> Instant {
        self.rates().into_iter().for_each(|rate| rate.note_sync(time.clone()));
        let forgiven = (time.end - std::mem::replace(&mut self.last_sync, time.end)) / FORGIVEN_PARTS;
        self.stalled = self.stalled.saturating_sub(forgiven);
        let (took, mut spacing) = (time.end - time.start, Duration::ZERO);
        if self.writes.is_in_use(time.start) {
            let rate = self.pieces.bytes_per_second().min(self.writes.bytes_per_second());
            spacing = Duration::from_secs_f64(SYNC_BYTES / rate).min(SYNC_SPACING_MAX);
        } else if took > STALL {
            self.stalled = STALLED_MAX.min(self.stalled + took);
        }
        time.start + spacing.max(self.stalled / SPACING_PARTS)
    }

    fn rates(&mut self) -> [&mut Rate; 3] {
        [&mut self.pieces, &mut self.writes, &mut self.scans]
    }

    fn rates_of(&mut self, access: Access) -> impl Iterator<Item = &mut Rate> {
        let first = if access == Access::Scan { &mut self.scans } else { &mut self.pieces };
        [first].into_iter().chain((access == Access::Write).then_some(&mut self.writes))
    }
}
