//! Output to a file, which other programs may be writing to as well.
//!
//! Each piece has whole lines, and first claims its place with zeros between two marks. It is written there only once the
//! next piece has its place. So writers never meet, and the file has an unfinished line until every export has ended well.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_getfl, fstatfs};

use super::LINE_END;

const PIECE_BYTES: usize = 256 << 10;
/// Begins and ends a claim, since some readers skip zeros and what follows them.
/// Writing it makes a file longer, and never shorter.
const MARK: u8 = b'{';
/// Many of these file systems, such as mounted buckets, give up a file at the first write that is out of order.
const FUSE_MAGIC: i128 = 0x6573_5546;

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
    pub fn on(file: &'a File) -> Option<Self> {
        file.metadata().ok().filter(|it| it.is_file())?;
        fstatfs(file).ok().filter(|it| i128::from(it.f_type) != FUSE_MAGIC)?;
        let target = if fcntl_getfl(file).ok()?.contains(OFlags::APPEND) {
            let path = format!("/proc/self/fd/{}", file.as_raw_fd());
            let open = |appends| File::options().write(true).append(appends).open(&path).ok();
            Target::Appended { appender: open(true)?, overwriter: open(false)? }
        } else {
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
    /// Returns where the place begins.
    fn claim(&mut self, bytes: u64) -> io::Result<u64> {
        match self {
            Self::Positioned(file) => {
                let end = file.seek(SeekFrom::Current(bytes as i64))?;
                let mark = |place| file.write_all_at(&[MARK], place);
                mark(end - bytes).and_then(|()| mark(end - 1)).map(|()| end - bytes)
            }
            Self::Appended { appender, .. } => {
                let mut zeros = vec![0; bytes as usize];
                (zeros[0], zeros[bytes as usize - 1]) = (MARK, MARK);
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
