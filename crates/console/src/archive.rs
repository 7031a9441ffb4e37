//! How the archive stands, by the nodes' reports. The console and `tessera status` both show this.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tessera_api::pb;
use tessera_map::Map;
use tessera_model::RangeId;

#[derive(Debug, Serialize)]
pub struct ArchiveHealth {
    /// How old the newest archived time is, in the range where it is oldest. `None` if no holder of some range reports.
    pub lag_ms: Option<u64>,
    pub slowest_range: RangeId,
    /// While there are any, no recent time can be restored.
    pub ranges_without_base: Vec<RangeId>,
    /// By the names of the nodes that cannot write to it.
    pub failures: BTreeMap<String, String>,
    /// Since their start. The archive has a gap unless other replicas had those writes.
    pub nodes_that_dropped_writes: BTreeSet<String>,
    /// It has a gap, with writes that may be false.
    pub has_doubted_gap: bool,
}

impl ArchiveHealth {
    /// `None` if the map names no archive.
    pub fn of<'a>(map: &Map, reports: impl IntoIterator<Item = &'a pb::ReportResponse>) -> Option<Self> {
        let (since, mut failures) = (map.archive()?.since.0, BTreeMap::new());
        let (mut nodes_that_dropped_writes, mut has_doubted_gap) = (BTreeSet::new(), false);
        let mut ranges: BTreeMap<_, Vec<_>> =
            map.ranges().filter(|range| !range.is_system()).map(|range| (range.id, vec![])).collect();
        for report in reports {
            let Some(archive) = report.archive.as_ref().filter(|archive| archive.since == since) else {
                continue;
            };
            if !archive.failure.is_empty() {
                failures.insert(report.name.clone(), archive.failure.clone());
            }
            nodes_that_dropped_writes.extend((archive.log_losses > 0).then(|| report.name.clone()));
            has_doubted_gap |= archive.has_doubted_gap;
            for span in &archive.spans {
                ranges.entry(RangeId(span.range)).and_modify(|spans| spans.push(span));
            }
        }
        let lags = ranges.iter().map(|(&range, spans)| (range, lag_of(spans)));
        let (slowest_range, lag_ms) = lags.max_by_key(|(_, lag)| lag.unwrap_or(u64::MAX))?;
        ranges.retain(|_, spans| !spans.is_empty() && spans.iter().all(|span| span.base.is_none()));
        Some(Self {
            lag_ms,
            slowest_range,
            ranges_without_base: ranges.into_keys().collect(),
            failures,
            nodes_that_dropped_writes,
            has_doubted_gap,
        })
    }
}

/// A holder that knows of nothing archived, as after its restart, gives only the time for which that has been so.
fn lag_of(spans: &[&pb::ArchivedSpan]) -> Option<u64> {
    let known = spans.iter().filter(|span| span.until > 0).map(|span| span.lag_ms).min();
    known.or(spans.iter().map(|span| span.lag_ms).max())
}
