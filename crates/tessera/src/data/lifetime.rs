//! How long a row is kept, as people write it.

use std::time::Duration;

use tessera_model::Lifetime;

/// In whole milliseconds.
pub fn parse(text: &str) -> Result<Duration, String> {
    let advice = "write a lifetime from 1ms to 100y with its unit, such as 90d, 12h or 30min";
    let keep_for = humantime::parse_duration(text).map_err(|_| advice)?;
    match (Duration::from_millis(1)..=Lifetime::LONGEST).contains(&keep_for) {
        true => Ok(Duration::from_millis(keep_for.as_nanos().div_ceil(1_000_000) as u64)),
        false => Err(advice.into()),
    }
}
