//! How many lines of one kind about one caller the audit log takes.
//!
//! A line costs the caller nothing, and a new connection little, so the count goes by the name in the certificate.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(60);

/// There are no more names than the authority has issued.
pub struct Rations {
    lines_max: u32,
    by_name: BTreeMap<String, Ration>,
}

struct Ration {
    since: Instant,
    lines: u32,
    omitted: u64,
}

impl Rations {
    pub const fn new(lines_per_minute: u32) -> Self {
        Self { lines_max: lines_per_minute, by_name: BTreeMap::new() }
    }

    /// `None` if the line is to be left out, and otherwise how many were left out before it.
    pub fn take(&mut self, who: &str, now: Instant) -> Option<u64> {
        let ration = match self.by_name.get_mut(who) {
            Some(ration) => ration,
            None => self.by_name.entry(who.into()).or_insert(Ration { since: now, lines: 0, omitted: 0 }),
        };
        if now - ration.since >= PERIOD {
            (ration.since, ration.lines) = (now, 0);
        }
        if ration.lines == self.lines_max {
            ration.omitted += 1;
            return None;
        }
        ration.lines += 1;
        Some(std::mem::take(&mut ration.omitted))
    }

    /// The lines that were left out, and have yet to be told of.
    pub fn omitted(&self, who: &str) -> u64 {
        self.by_name.get(who).map_or(0, |ration| ration.omitted)
    }

    pub fn take_omitted(&mut self, who: &str) -> u64 {
        self.by_name.get_mut(who).map_or(0, |ration| std::mem::take(&mut ration.omitted))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_silences_only_its_sender_and_is_counted() {
        let (mut rations, now) = (Rations::new(60), Instant::now());
        assert_eq!((0..1000).filter_map(|_| rations.take("flood", now)).count(), 60);
        assert_eq!(rations.take("other", now), Some(0));
        assert_eq!(rations.take("flood", now + PERIOD), Some(940));
        assert_eq!(rations.take("flood", now + PERIOD), Some(0));
    }
}
