//! Telling operators that a region or a zone has a majority of some ranges, or will have after their command.

use tessera_map::placement::foresee;
use tessera_map::{Change, Map, Site};
use tessera_model::RangeId;

use crate::output::{note, some_of};

pub fn present(map: &Map) -> Vec<String> {
    map.exposure().into_iter().map(|(site, ranges)| warning(map, site, "has", &ranges)).collect()
}

/// Warns on stderr of what a cluster that is about to be founded would not outlast, and returns the same.
pub fn warn_of_founding(map: &Map) -> Vec<String> {
    warn(map.exposure().into_iter().map(|(site, ranges)| warning(map, site, "would have", &ranges)))
}

/// The same for what the cluster outlasts now, and would not after the change. One that is refused exposes nothing.
pub fn warn_of_change(map: &Map, change: &Change) -> Vec<String> {
    let Ok(later) = foresee(map, change) else { return vec![] };
    let is_news = |(site, ranges): &(Site, Vec<RangeId>)| {
        ranges.iter().filter_map(|&id| map.range(id)).any(|range| map.outlasts(range, &[*site], |_| true))
    };
    let news = later.exposure().into_iter().filter(is_news);
    warn(news.map(|(site, ranges)| warning(&later, site, "would have", &ranges)))
}

pub fn warn(warnings: impl IntoIterator<Item = String>) -> Vec<String> {
    warnings.into_iter().inspect(|warning| note(format_args!("warning: {warning}"))).collect()
}

fn warning(map: &Map, site: Site, has: &str, ranges: &[RangeId]) -> String {
    let advice = match site {
        Site::Region(_) if !map.version().has_regions() => "Regions count from `tessera upgrade finalize` on",
        Site::Region(_) => "Keep enough nodes in three regions, and `balance` on",
        _ => "Keep enough nodes in three zones, and `balance` on",
    };
    let ranges = some_of(ranges);
    format!("{site} {has} a majority of ranges {ranges}, so they would not outlast its loss. {advice}")
}
