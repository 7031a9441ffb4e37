//! How much of its disk a node may still fill.
//!
//! Not all that is free is *spare*. The rows in the buffers have yet to be written, and a compaction
//! writes all its rows again before it deletes any. Of what is spare, a reserve is kept for the writes that are
//! already on their way, for the journal, and for the deletes that make room.

use std::io;
use std::path::Path;

use tessera_format::disk::Headroom;

use crate::rows::Rows;
use crate::{Error, Options, Space, Store, bytes_under};

/// With less than one part in so many of the reserve, the headroom is tight, and so on.
const TIGHT_PARTS: u64 = 2;
const CRITICAL_PARTS: u64 = 4;
const EXHAUSTED_PARTS: u64 = 16;
/// Growth resumes only with one part in this many beyond the reserve, so that it does not stop again at once.
const RESUME_PARTS: u64 = 8;
/// The change log makes way while less than one part in this many is left beyond the reserve, down to as much.
const LOG_PARTS: u64 = 2;
/// A backlog of so many times the tables costs a straggler about as much as a copy does (`journal/decisions/a-backlog-that-fits.md`).
const BACKLOG_PER_TABLE_BYTE: u64 = 3;

pub struct Measurement {
    pub headroom: Headroom,
    /// How much may be written before growth has to stop.
    pub margin_bytes: u64,
    /// The same, before the node has to stop following what the others commit.
    pub intake_bytes: u64,
}

impl Options {
    /// Whether the disk of this folder is too full to work on at all.
    pub fn is_exhausted(&self, folder: &Path) -> io::Result<bool> {
        Ok(Space::of(folder, self.quota.as_ref())?.free_bytes < self.reserve_bytes / EXHAUSTED_PARTS)
    }
}

impl Store {
    /// Call it again before the margin can be used up. While it is short, the store frees what it can.
    pub fn measure_headroom(&self) -> Result<Measurement, Error> {
        let reserve = self.options.reserve_bytes;
        let mut headroom = self.headroom.lock();
        let ample = if *headroom == Headroom::Ample { reserve } else { reserve + reserve / RESUME_PARTS };
        self.limit_backlog()?;
        self.limit_changelog()?;
        let mut spare = spare_bytes(&self.rows, ample)?;
        if spare < ample && self.thinning.lock().thin(&self.folder, self.losses.spans()) {
            spare = spare_bytes(&self.rows, ample)?;
        }
        *headroom = match spare {
            _ if self.options.is_exhausted(self.rows.tables.db.path())? => Headroom::Exhausted,
            _ if spare < reserve / CRITICAL_PARTS => Headroom::Critical,
            _ if spare < reserve / TIGHT_PARTS => Headroom::Tight,
            _ if spare < ample => Headroom::Low,
            _ => Headroom::Ample,
        };
        // A compaction that filled the disk would stop the journal. If this fails, the next call tries again.
        self.rows.tables.allow_compaction(spare > 0).ok();
        self.reclaimer.set_short(*headroom < Headroom::Ample);
        Ok(Measurement {
            headroom: *headroom,
            margin_bytes: spare.saturating_sub(ample),
            intake_bytes: spare.saturating_sub(reserve / TIGHT_PARTS),
        })
    }

    /// It leaves as much free as it takes beyond its least size, and a second reserve. So it is gone long before the disk is short.
    fn limit_backlog(&self) -> Result<(), Error> {
        let worth = self.rows.tables.live_bytes() * BACKLOG_PER_TABLE_BYTE;
        let kept = 2 * self.options.reserve_bytes + self.staging.spanned_bytes();
        let room = (spare_bytes(&self.rows, 0)? + self.yielding_bytes()).saturating_sub(kept);
        self.backlog_extension.allow(worth.min(room / 2));
        // If it is busy, its next spill does this.
        self.backlog.try_lock().iter_mut().for_each(|backlog| _ = backlog.make_room(0));
        Ok(())
    }

    /// A gap in the archive is better than a disk that refuses writes. But until the headroom is critical, the log keeps
    /// room for the writes that are on their way to an archive that works.
    fn limit_changelog(&self) -> Result<(), Error> {
        if self.changelog.is_on() {
            let reserve = self.options.reserve_bytes;
            let (mut room, least) = (self.room_beyond(reserve + reserve / LOG_PARTS)?, reserve / LOG_PARTS);
            if room < least {
                room = self.room_beyond(reserve / CRITICAL_PARTS)?.min(least);
            }
            self.changelog.set_room(room);
        }
        Ok(())
    }

    /// What a copy may take without stopping the writes of the node's other ranges, now or once it is installed.
    pub fn room_for_copies(&self) -> Result<u64, Error> {
        self.room_beyond(self.options.reserve_bytes + self.staging.spanned_bytes())
    }

    /// The change log counts, since it makes way.
    fn room_beyond(&self, kept: u64) -> Result<u64, Error> {
        Ok((spare_bytes(&self.rows, kept)? + self.yielding_bytes() + self.changelog.bytes())
            .saturating_sub(kept))
    }

    /// The backlog's extension and what is being freed. Otherwise the remains of a broken copy would keep out the next.
    fn yielding_bytes(&self) -> u64 {
        // A quota goes by the files' names, and so has counted it already.
        let freeing = if self.options.quota.is_some() { 0 } else { self.budget().usage().bytes_to_free };
        freeing + self.backlog_extension.bytes()
    }
}

/// Above `enough` it may be too little, because the exact figure takes a look at every file.
pub fn spare_bytes(rows: &Rows, enough: u64) -> Result<u64, Error> {
    let tables = &rows.tables;
    let buffered: u64 = rows.buffers().iter().map(|buffer| buffer.bytes() as u64).sum();
    let at_least = tables.space()?.free_bytes.saturating_sub(buffered + tables.compaction_bytes_max());
    if at_least >= enough {
        return Ok(at_least);
    }
    // What a flush or a compaction has written so far is part of what is set aside for it.
    let unfinished = bytes_under(tables.db.path()).saturating_sub(tables.live_bytes());
    let set_aside = (buffered + tables.compaction_bytes()?).saturating_sub(unfinished);
    Ok(tables.space()?.free_bytes.saturating_sub(set_aside))
}
