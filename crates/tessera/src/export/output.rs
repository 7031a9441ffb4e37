//! Writes lines so that whatever an error or a kill leaves of them ends within a line, and no reader takes it for whole.

use std::fs::File;
use std::io::{self, Seek, Write};

use rustix::fs::{OFlags, fcntl_getfl};

/// It is written only with the next row, or after the last.
const LINE_END: &[u8] = b"\"}\n";
const FILE_PIECE_BYTES: usize = 256 << 10;
/// `PIPE_BUF`. A pipe takes a longer write in parts, which may end anywhere.
const PIPE_PIECE_BYTES: usize = if cfg!(target_os = "linux") { 4096 } else { 512 };

pub struct Output<'a> {
    file: &'a File,
    kind: Kind,
    buffer: Vec<u8>,
}

#[derive(PartialEq)]
enum Kind {
    Pipe,
    File,
    AppendedFile,
}

impl<'a> Output<'a> {
    pub fn new(file: &'a File) -> io::Result<Self> {
        let kind = match file.metadata()?.is_file() {
            false => Kind::Pipe,
            true if fcntl_getfl(file)?.contains(OFlags::APPEND) => Kind::AppendedFile,
            true => Kind::File,
        };
        Ok(Self { file, kind, buffer: Vec::new() })
    }

    /// Takes all of a line but its end.
    pub fn push(&mut self, line: &str) -> io::Result<()> {
        self.buffer.extend(line.as_bytes());
        let piece_bytes = if self.kind == Kind::Pipe { PIPE_PIECE_BYTES } else { FILE_PIECE_BYTES };
        let mut rest = &self.buffer[..];
        while rest.len() > piece_bytes {
            let bytes = if is_at_a_line_end(&rest[piece_bytes..]) {
                piece_bytes - LINE_END.len()
            } else {
                piece_bytes
            };
            self.write(&rest[..bytes])?;
            rest = &rest[bytes..];
        }
        self.buffer.drain(..self.buffer.len() - rest.len());
        self.buffer.extend(LINE_END);
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        self.write(&self.buffer)
    }

    fn write(&self, piece: &[u8]) -> io::Result<()> {
        let mut file = self.file;
        let start = match self.kind {
            Kind::Pipe => return file.write_all(piece),
            Kind::File => file.stream_position()?,
            Kind::AppendedFile => file.metadata()?.len(),
        };
        // A kill ends a write at any page. The file then goes on with zeros. If it cannot grow, the write says so.
        if self.kind == Kind::File && file.metadata()?.len() == start {
            _ = file.set_len(start + piece.len() as u64);
        }
        file.write_all(piece).inspect_err(|_| _ = self.end_within_a_line(start, piece))
    }

    /// A disk that fills up takes part of a piece, which may happen to end with a line.
    fn end_within_a_line(&self, start: u64, piece: &[u8]) -> io::Result<()> {
        let end = self.file.metadata()?.len();
        if end > start && piece.get((end - start) as usize..).is_some_and(is_at_a_line_end) {
            self.file.set_len(end.saturating_sub(LINE_END.len() as u64))?;
        }
        Ok(())
    }
}

/// A line is whole JSON even without its line break.
fn is_at_a_line_end(rest: &[u8]) -> bool {
    matches!(rest.first(), Some(b'{' | b'\n'))
}
