//! Output to a pipe, or to a file that can only be written in order. No write but the last ends with a line.

use std::fs::File;
use std::io::{self, Write};

use super::LINE_END;

/// `PIPE_BUF`. A pipe takes a longer write in parts, which may end anywhere.
const PIECE_BYTES: usize = if cfg!(target_os = "linux") { 4096 } else { 512 };

pub struct Stream<'a> {
    file: &'a File,
    buffer: Vec<u8>,
    is_file: bool,
}

impl<'a> Stream<'a> {
    pub fn new(file: &'a File) -> Self {
        Self { file, buffer: Vec::new(), is_file: file.metadata().is_ok_and(|it| it.is_file()) }
    }

    /// The line's end is written only with the next line, or after the last.
    pub fn push(&mut self, line: &str) -> io::Result<()> {
        self.buffer.extend(line.as_bytes());
        let mut rest = &self.buffer[..];
        while rest.len() > PIECE_BYTES {
            let bytes = PIECE_BYTES - if is_at_a_line_end(&rest[PIECE_BYTES..]) { LINE_END.len() } else { 0 };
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
        if !self.is_file {
            return file.write_all(piece);
        }
        let start = file.metadata()?.len();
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
