//! How commands word things, and their notes, which go to stderr.

use std::fmt::Display;
use std::io::{self, Write as _};
use std::time::Duration;

pub use tessera_api::escape;

pub fn note(text: impl Display) {
    _ = writeln!(io::stderr(), "{text}");
}

pub fn unescape(text: &str) -> Result<bytes::Bytes, String> {
    let digit = |byte: &u8| char::from(*byte).to_digit(16);
    let mut bytes = vec![];
    let mut rest = text.as_bytes();
    loop {
        let (byte, after) = match rest {
            [] => return Ok(bytes.into()),
            [b'\\', b'\\', after @ ..] => (b'\\', after),
            [b'\\', b'x', high, low, after @ ..] if let Some((high, low)) = digit(high).zip(digit(low)) => {
                ((high * 16 + low) as u8, after)
            }
            [b'\\', ..] => return Err(r"write a byte as \xNN, and a backslash as \\".into()),
            [byte, after @ ..] => (*byte, after),
        };
        bytes.push(byte);
        rest = after;
    }
}

/// `3 ranges`, `1 range`.
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// The first few names, so that a line stays a line at a thousand nodes.
pub fn some_of(names: impl IntoIterator<Item = impl Display>) -> String {
    let mut names = names.into_iter();
    let shown = names.by_ref().take(8).map(|name| name.to_string()).collect::<Vec<_>>().join(", ");
    match names.count() {
        0 => shown,
        others => format!("{shown} and {others} more"),
    }
}

pub fn roughly(duration: Duration) -> String {
    match duration.as_secs() {
        0 => format!("{}ms", duration.as_millis()),
        1..60 => format!("{:.1}s", duration.as_secs_f64()),
        seconds => humantime::format_duration(Duration::from_secs(seconds)).to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_survive_being_shown() {
        assert_eq!(escape(b"caf\xc3\xa9 \"a\"\t\\\xff"), r#"café "a"\x09\\\xff"#);
        for pair in (0..=u16::MAX).map(u16::to_be_bytes) {
            assert_eq!(unescape(&escape(&pair)).unwrap(), pair[..]);
        }
    }

    #[test]
    fn a_stray_backslash_is_refused() {
        for text in [r"\", r"\n", r"\x1", r"\x+1", r"a\xgg"] {
            assert!(unescape(text).is_err(), "{text}");
        }
    }
}
