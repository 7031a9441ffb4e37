//! Writes lines so that whatever an error or a kill leaves of them ends within a line, and no reader takes it for whole.

mod claims;
mod stream;

use std::fs::File;
use std::io;

use self::claims::Claims;
use self::stream::Stream;

const LINE_END: &[u8] = b"\"}\n";

pub struct Output<'a> {
    file: &'a File,
    /// It is chosen at the first line, since that may leave a mark in the file.
    writer: Option<Writer<'a>>,
}

enum Writer<'a> {
    Claims(Claims<'a>),
    Stream(Stream<'a>),
}

impl<'a> Output<'a> {
    pub fn new(file: &'a File) -> Self {
        Self { file, writer: None }
    }

    /// Takes all of a line but its end.
    pub fn push(&mut self, line: &str) -> io::Result<()> {
        let choose =
            || Claims::on(self.file).map_or_else(|| Writer::Stream(Stream::new(self.file)), Writer::Claims);
        match self.writer.get_or_insert_with(choose) {
            Writer::Claims(claims) => claims.push(line),
            Writer::Stream(stream) => stream.push(line),
        }
    }

    pub fn finish(self) -> io::Result<()> {
        match self.writer {
            Some(Writer::Claims(claims)) => claims.finish(),
            Some(Writer::Stream(stream)) => stream.finish(),
            None => Ok(()),
        }
    }
}
