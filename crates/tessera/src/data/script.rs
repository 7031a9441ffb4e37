//! The steps of `tessera txn` as a file has them: one in each line.

use std::io::{self, ErrorKind, Read};

use anyhow::Result;

use super::step::Step;
use crate::exit::Exit;
use crate::input::{NOT_TEXT, as_utf8};

/// Skips blank lines and comments.
pub fn read(file: impl Read) -> Result<Vec<Step>> {
    let text = io::read_to_string(as_utf8(file)).map_err(|error| match error.kind() {
        ErrorKind::InvalidData => {
            Exit::Invalid.because(format!("the steps are {NOT_TEXT}; save them as UTF-8"))
        }
        _ => error.into(),
    })?;
    let mut steps = vec![];
    for (number, line) in (1..).zip(text.lines()) {
        // Files that were joined have a byte order mark each.
        let line = line.trim_start_matches('\u{feff}').trim_ascii();
        if line.contains('\r') {
            return Err(Exit::Invalid.because(format!(
                "line {number} has a carriage return (CR) without a line feed; save the steps with LF or CRLF line ends"
            )));
        }
        if let Some(control) = line.matches(is_unseen).next() {
            let escaped = String::from_iter(control.bytes().map(|byte| format!(r"\x{byte:02x}")));
            return Err(Exit::Invalid.because(format!(
                "line {number} has a control character; if it is meant, write it as {escaped}"
            )));
        }
        if !line.trim().is_empty() && !line.starts_with('#') {
            let wrong = |why| Exit::Invalid.because(format!("line {number}, '{line}': {why}"));
            steps.push(line.parse().map_err(wrong)?);
        }
    }
    Ok(steps)
}

/// Word processors end lines with some of these, and a byte order mark shows where two files were joined.
fn is_unseen(character: char) -> bool {
    character.is_control() && character != '\t' || matches!(character, '\u{2028}' | '\u{2029}' | '\u{feff}')
}
