//! Which age goes with each timestamp (L1, L2). Whoever asks whether a row has gone asks here.
//!
//! An age is its timestamp, unless a limit held it back. Each step of the horizon raises that limit from a timestamp on that is
//! still to come, so that all nodes know of the step before it counts. The map keeps the limits that have held ages back.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_model::{Age, Ageing, Expiry, Lifetime, Timestamp};

use super::Map;

/// Rows outlast their lifetimes by so many steps and this much. The vouched time is up to two steps old, a clock is
/// believed within two seconds, and a step needs its notice.
const GRACE: (u32, Duration) = (4, Duration::from_secs(5));
/// They go back about one retention, and so outlast an archive that is away, or a range that awaits its recovery.
const STALLS_KEPT: usize = 256;
/// This is longer than a step's notice. So whatever counted this long before the last step counts for all present timestamps.
const NOTICE_MAX: Duration = Duration::from_secs(5);

/// The timestamps from `limit` up to `until` all have the age of `limit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stall {
    limit: Age,
    until: Timestamp,
}

/// The limits before the latest. Since version 11, before which a step counts at once, and for all timestamps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stalls {
    /// In order.
    recent: Arc<[Stall]>,
    /// The latest limit counts from this timestamp on.
    latest_from: Timestamp,
}

impl Stalls {
    #[inline]
    fn ageing_at(&self, time: Timestamp, latest: Ageing) -> Ageing {
        if time >= self.latest_from {
            return latest;
        }
        let stall = self.recent.get(self.recent.partition_point(|stall| stall.until <= time));
        Ageing { limit: stall.map(|stall| stall.limit).or(latest.limit), ..latest }
    }

    /// Has this limit count only `until` then, and forgets the oldest.
    fn end(&mut self, limit: Age, until: Timestamp, horizon: Timestamp) {
        let mut recent = Vec::from_iter(self.recent.iter().copied().filter(|stall| stall.until >= horizon));
        if until > self.latest_from.max(limit.0) {
            recent.push(Stall { limit, until });
        }
        let old = recent.len().saturating_sub(STALLS_KEPT);
        (self.recent, self.latest_from) = (recent[old..].into(), self.latest_from.max(until));
    }
}

/// All that one map says of ages, for the readers of an archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    latest: Ageing,
    stalls: Stalls,
}

impl Calendar {
    /// No later map gives an earlier timestamp another age.
    pub fn settled_until(&self) -> Timestamp {
        self.stalls.latest_from
    }

    /// The last timestamp whose age no step can change, since that is settled, or is not held back.
    pub fn known_until(&self) -> Timestamp {
        let settled = Timestamp(self.settled_until().0.saturating_sub(1));
        self.latest.limit.map_or(Timestamp::MAX, |limit| limit.0.max(settled))
    }

    pub fn age_at(&self, time: Timestamp) -> Age {
        self.stalls.ageing_at(time, self.latest).at(time)
    }
}

impl Map {
    /// A reader that now has this timestamp finds no row whose expiry is no later.
    #[inline]
    pub fn age_at(&self, time: Timestamp) -> Age {
        self.ageing_at(time).at(time)
    }

    /// For an attempt that begins at this time. Its limit is ahead of the timestamps unless the horizon lags.
    ///
    /// After a jump of the clocks, the steps may name timestamps that those of an idle range are far behind. It gets their limits too.
    #[inline]
    pub fn ageing_at(&self, time: Timestamp) -> Ageing {
        match &self.header.extension.v11 {
            Some(v11) => {
                v11.stalls.ageing_at(time.max(v11.stalls.latest_from - NOTICE_MAX), self.latest_ageing())
            }
            None => self.latest_ageing(),
        }
    }

    /// For a timestamp that has passed. Before version 11 no map records how far the horizon lagged then, so this takes
    /// it to have gained all that it could until `now`. A row then counts as gone only if it had gone even so.
    pub fn past_age_at(&self, time: Timestamp, now: Timestamp) -> Age {
        if let Some(calendar) = self.calendar() {
            return calendar.age_at(time);
        }
        let ageing = self.latest_ageing();
        let gain = self.horizon_gain_max(Duration::from_nanos(now.0.saturating_sub(time.0)));
        Ageing { limit: ageing.limit.map(|limit| Age(limit.0 - gain)), ..ageing }.at(time)
    }

    /// `None` before version 11.
    pub fn calendar(&self) -> Option<Calendar> {
        let stalls = self.header.extension.v11.as_ref()?.stalls.clone();
        Some(Calendar { latest: self.latest_ageing(), stalls })
    }

    /// Of a row that is put at this timestamp. It is the same under every map that has lifetimes.
    pub fn expiry(&self, at: Timestamp, lifetime: Lifetime) -> Expiry {
        let due = match lifetime {
            Lifetime::For(ms) => at + Duration::from_millis(ms) + self.grace(),
            Lifetime::Until(unix_ms) => Timestamp(0) + Duration::from_millis(unix_ms),
        };
        self.latest_ageing().expiry_from(due)
    }

    /// Call it before the horizon moves, with the timestamp from which that is to count.
    pub(crate) fn give_notice_of_step(&mut self, counts_from: Timestamp) {
        let (limit, horizon) = (self.latest_ageing().limit, self.horizon());
        if let Some((v11, limit)) = self.header.extension.v11.as_mut().zip(limit) {
            v11.stalls.end(limit, counts_from, horizon);
        }
    }

    #[inline]
    fn latest_ageing(&self) -> Ageing {
        if !self.version().has_lifetimes() {
            return Ageing::default();
        }
        Ageing {
            tick_ms: (self.step().as_millis() as u64).max(1),
            limit: Some(Age(self.vouched_time() + self.grace())),
        }
    }

    fn grace(&self) -> Duration {
        self.step() * GRACE.0 + GRACE.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(seconds: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(seconds)
    }

    #[test]
    fn a_step_changes_no_age_before_its_notice_is_over() {
        let ageing = |limit| Ageing { tick_ms: 1000, limit: Some(Age(seconds(limit))) };
        let mut calendar = Calendar { latest: ageing(10), stalls: Stalls::default() };
        // The first is in good time, the next come after an outage, and the last has caught up.
        for (now, limit) in [(5, 20), (60, 30), (61, 40), (70, 90), (80, 100)] {
            let before = calendar.clone();
            calendar.stalls.end(before.latest.limit.unwrap(), seconds(now + 3), Timestamp(0));
            calendar.latest = ageing(limit);
            assert!((0..now + 3).map(seconds).all(|time| calendar.age_at(time) == before.age_at(time)));
        }
        let ages = [15, 62, 63, 64, 72, 73, 95, 120].map(|time| calendar.age_at(seconds(time)).0);
        assert_eq!(ages, [15, 20, 30, 40, 40, 73, 95, 100].map(seconds));
    }

    #[test]
    fn a_long_lag_does_not_grow_the_map() {
        let mut stalls = Stalls::default();
        (100..1000).for_each(|now| stalls.end(Age(seconds(now - 50)), seconds(now), Timestamp(0)));
        assert_eq!(stalls.recent.len(), STALLS_KEPT);
        stalls.end(Age(seconds(3000)), seconds(2000), seconds(1500));
        assert!(stalls.recent.is_empty());
    }
}
