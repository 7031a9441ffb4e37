//! What a caller says about a request, beside the request itself.

use std::time::Duration;

use tonic::metadata::MetadataMap;

const PROBE_KEY: &str = "tessera-probe";
const TIMEOUT_KEY: &str = "grpc-timeout";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hints {
    /// For how much longer the caller will wait.
    pub timeout: Option<Duration>,
    /// The caller only wants to know whether the node works.
    pub is_probe: bool,
}

impl Hints {
    /// Those of a plain call. A timeout that cannot be read counts as none.
    pub fn of(metadata: &MetadataMap) -> Self {
        let timeout = metadata.get(TIMEOUT_KEY).and_then(|value| parse_timeout(value.to_str().ok()?));
        Self { timeout, is_probe: metadata.contains_key(PROBE_KEY) }
    }

    pub(crate) fn in_stream(timeout_ms: u32, is_probe: bool) -> Self {
        Self { timeout: (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into())), is_probe }
    }
}

fn parse_timeout(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    Some(unit * number.parse::<u32>().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_are_read_in_every_unit() {
        let millis = |text| parse_timeout(text).map(|timeout| timeout.as_millis());
        let read = ["99999999H", "2M", "3S", "150m", "150000u", "99999999n", "0m"].map(millis);
        assert_eq!(read, [359_999_996_400_000, 120_000, 3000, 150, 150, 99, 0].map(Some));
        assert_eq!(["", "S", "5", "-5S", "5s", "99999999999H", "5µ"].map(millis), [None; 7]);
    }
}
