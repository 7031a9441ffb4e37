//! Output to a file, which other programs may be writing to as well.
//!
//! Each piece has whole lines, and first claims its place as zeros. It is written there only once the next piece has its
//! place. So writers never meet, and the file has zeros until every export has ended well.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_getfl};

use super::LINE_END;

const PIECE_BYTES: usize = 256 << 10;

pub struct Claims<'a> {
    target: Target<'a>,
    lines: Vec<u8>,
    /// The last piece, and its place.
    claimed: Option<(Vec<u8>, u64)>,
}

enum Target<'a> {
    /// All who write to it share its position.
    Positioned(&'a File),
    /// It is opened anew, since the inherited flags and position belong to other processes too.
    Appended { appender: File, overwriter: File },
}

impl<'a> Claims<'a> {
    /// `None` if it can only be written in order.
    pub fn on(mut file: &'a File) -> Option<Self> {
        file.metadata().ok().filter(|it| it.is_file())?;
        let target = if fcntl_getfl(file).ok()?.contains(OFlags::APPEND) {
            let path = format!("/proc/self/fd/{}", file.as_raw_fd());
            let open = |appends| File::options().write(true).append(appends).open(&path).ok();
            Target::Appended { appender: open(true)?, overwriter: open(false)? }
        } else {
            let start = file.stream_position().ok()?;
            grow(file, start, 1).ok()?;
            Target::Positioned(file)
        };
        Some(Self { target, lines: Vec::new(), claimed: None })
    }

    pub fn push(&mut self, line: &str) -> io::Result<()> {
        self.lines.extend(line.as_bytes());
        self.lines.extend(LINE_END);
        if self.lines.len() >= PIECE_BYTES || self.claimed.is_none() { self.end_piece() } else { Ok(()) }
    }

    pub fn finish(mut self) -> io::Result<()> {
        if !self.lines.is_empty() {
            self.end_piece()?;
        }
        self.claimed.map_or(Ok(()), |(piece, place)| self.target.fill(&piece, place))
    }

    fn end_piece(&mut self) -> io::Result<()> {
        let place = self.target.claim(self.lines.len() as u64)?;
        let last = self.claimed.replace((std::mem::take(&mut self.lines), place));
        last.map_or(Ok(()), |(piece, place)| self.target.fill(&piece, place))
    }
}

impl Target<'_> {
    /// Returns where the zeros begin.
    fn claim(&mut self, bytes: u64) -> io::Result<u64> {
        match self {
            Self::Positioned(file) => {
                let start = file.seek(SeekFrom::Current(bytes as i64))? - bytes;
                grow(file, start, bytes).map(|()| start)
            }
            Self::Appended { appender, .. } => {
                let zeros = vec![0; bytes as usize];
                let written = appender.write(&zeros)?;
                let start = appender.stream_position()?.saturating_sub(written as u64);
                appender.write_all(&zeros[written..])?;
                let is_whole = appender.stream_position()? == start + bytes;
                is_whole
                    .then_some(start)
                    .ok_or_else(|| io::Error::other("the file took only part of a write"))
            }
        }
    }

    fn fill(&self, piece: &[u8], place: u64) -> io::Result<()> {
        let file = match self {
            Self::Positioned(file) => file,
            Self::Appended { overwriter, .. } => overwriter,
        };
        file.write_all_at(piece, place)
    }
}

/// Setting the length may cut off what another has just added, but not every file system can allocate.
fn grow(file: &File, start: u64, bytes: u64) -> io::Result<()> {
    _ = fallocate(file, FallocateFlags::empty(), start, bytes);
    if file.metadata()?.len() < start + bytes { file.set_len(start + bytes) } else { Ok(()) }
}
