//! Writes lines so that whatever an error or a kill leaves of them ends within a line, and no reader takes it for whole.

mod claims;
mod stream;

use std::fs::File;
use std::io;

use self::claims::Claims;
use self::stream::Stream;

const LINE_END: &[u8] = b"\"}\n";

pub enum Output<'a> {
    Claims(Claims<'a>),
    Stream(Stream<'a>),
}

impl<'a> Output<'a> {
    pub fn new(file: &'a File) -> Self {
        Claims::on(file).map_or_else(|| Self::Stream(Stream::new(file)), Self::Claims)
    }

    /// Takes all of a line but its end.
    pub fn push(&mut self, line: &str) -> io::Result<()> {
        match self {
            Self::Claims(claims) => claims.push(line),
            Self::Stream(stream) => stream.push(line),
        }
    }

    pub fn finish(self) -> io::Result<()> {
        match self {
            Self::Claims(claims) => claims.finish(),
            Self::Stream(stream) => stream.finish(),
        }
    }
}
