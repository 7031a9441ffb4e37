//! Text that users hand to a command.

use std::io::Read;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// The same text in UTF-8 and without a byte order mark, if it begins with one. Other bytes pass unchanged.
pub fn as_utf8(file: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file)
}
