//! The time of a cut: nanoseconds since 1970, which flags also take as RFC 3339.

use std::time::{Duration, UNIX_EPOCH};

use tessera_archive::Import;
use tessera_model::Timestamp;

use crate::output::roughly;

pub fn now() -> Timestamp {
    Timestamp(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn age(time: Timestamp) -> Duration {
    Duration::from_nanos(now().0.saturating_sub(time.0))
}

pub fn parse(text: &str) -> Result<Timestamp, &'static str> {
    let dated = || chrono::DateTime::parse_from_rfc3339(text).ok()?.timestamp_nanos_opt()?.try_into().ok();
    let nanos = text.parse().ok().or_else(dated);
    nanos.map(Timestamp).ok_or("write nanoseconds since 1970, or a time such as 2027-01-08T11:30:00Z")
}

/// For people. [`parse`] reads it back exactly.
pub fn show(time: Timestamp) -> impl std::fmt::Display {
    humantime::format_rfc3339(UNIX_EPOCH + Duration::from_nanos(time.0))
}

/// The number, and then the date. The cut of an import without versions has none.
pub fn with_date(time: Timestamp) -> String {
    if is_a_date(time) { format!("{time} ({})", show(time)) } else { time.to_string() }
}

/// The same with its age.
pub fn with_age(time: Timestamp) -> String {
    if is_a_date(time) {
        format!("{time} ({}, {} ago)", show(time), roughly(age(time)))
    } else {
        time.to_string()
    }
}

fn is_a_date(time: Timestamp) -> bool {
    time > Import::FIRST_VERSION.at.next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_in_either_form_and_any_zone() {
        let time = Timestamp(1_799_407_800_000_000_001);
        for text in [&time.to_string(), &show(time).to_string(), "2027-01-08T13:30:00.000000001+02:00"] {
            assert_eq!(parse(text), Ok(time));
        }
        for text in ["", "-1", "yesterday", "2027-01-08T11:30:00", "1969-01-01T00:00:00Z"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
