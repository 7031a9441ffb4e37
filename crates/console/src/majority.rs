//! Whether a range has a majority, by what its replicas say of each other.
//!
//! The map's flags cannot tell, since the map may be unable to change in the same outage.

use tessera_api::{name_of, pb};
use tessera_map::{Map, Range};
use tessera_model::NodeId;

/// The protocol stops waiting for a peer within milliseconds, which a busy one often takes.
const QUIET_MIN_MS: u64 = 1000;

/// Whether the node that has reported holds no silence against this one.
pub fn hears(map: &Map, report: &pb::ReportResponse, node: NodeId) -> bool {
    !report.quiet.iter().any(|peer| peer.quiet_ms >= QUIET_MIN_MS && peer.name == name_of(map, node))
}

/// Whether some replica that has reported hears from a majority of the range.
pub fn is_heard<'a>(
    map: &Map,
    range: &Range,
    report_of: impl Fn(NodeId) -> Option<&'a pb::ReportResponse>,
) -> bool {
    let hears_majority = |report: &pb::ReportResponse| {
        let answers = |node| match map.is_present(node) {
            true => hears(map, report, node),
            false => report_of(node).is_some(),
        };
        range.generations().all(|open| open.quorum(answers))
    };
    // A stalled node reads no packet, and holds no peer's silence against it meanwhile.
    let holders = range.holders().into_iter().filter_map(&report_of);
    holders.filter(|report| !report.stalled && !report.candidate).any(hears_majority)
}

#[cfg(test)]
mod tests {
    use tessera_map::placement::founding_layout;
    use tessera_map::{Candidate, Profile, Settings};
    use tessera_model::ClusterId;

    use super::*;

    /// Of a range on n1 to n3, given who reports, and which peers each has not heard from.
    fn is_heard_by(reports: &[(u32, &[u32])]) -> bool {
        let candidate = |token| {
            let profile = Profile {
                name: format!("n{token}"),
                zone: format!("z{token}"),
                peer_address: "".into(),
                client_address: "".into(),
                http_address: "".into(),
            };
            Candidate { profile, token }
        };
        let founders: Vec<_> = (1..=3).map(candidate).collect();
        let layout = founding_layout(&founders, &[], 3);
        let map = Map::found(ClusterId(1), Settings::default(), founders, layout);
        let peer = |node| pb::QuietPeer { name: format!("n{node}"), quiet_ms: 5000 };
        let reports = reports.iter().map(|(node, quiet)| {
            (
                NodeId(*node),
                pb::ReportResponse { quiet: quiet.iter().map(peer).collect(), ..Default::default() },
            )
        });
        let reports = std::collections::BTreeMap::from_iter(reports);
        is_heard(&map, map.system_range(), |node| reports.get(&node))
    }

    #[test]
    fn a_range_has_a_majority_only_if_some_replica_hears_one() {
        assert!(is_heard_by(&[(1, &[]), (2, &[]), (3, &[])]));
        assert!(is_heard_by(&[(1, &[2, 3]), (2, &[1]), (3, &[1])]));
        assert!(!is_heard_by(&[(1, &[2, 3]), (2, &[1, 3]), (3, &[1, 2])]));
        assert!(!is_heard_by(&[(1, &[2, 3])]));
        assert!(!is_heard_by(&[]));
    }
}
