//! Text that users hand to a command.

use std::io::{BufReader, Read};

use encoding_rs::UTF_8;
use encoding_rs_rw::DecodingReader;

/// What a command says if reading fails with `InvalidData`.
pub const NOT_TEXT: &str = "not text in UTF-8, nor in UTF-16 with a byte order mark";

/// The same text in UTF-8 and without a byte order mark. A read fails at the first bytes that are no text.
pub fn as_utf8(file: impl Read) -> impl Read {
    DecodingReader::new(BufReader::with_capacity(256 << 10, file), UTF_8.new_decoder())
}
