//! `tessera status --if-lost`: whether every range would still commit without some regions, zones or nodes.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, bail};
use serde_json::json;
use tessera_api::{name_of, pb};
use tessera_console::hears;
use tessera_map::{Map, Member, Profile, Range, Site};
use tessera_model::{NodeId, RangeId};

use crate::cluster::Reports;
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{count, note, some_of};

pub fn run(map: &Map, reports: &Reports, names: &[String], common: &Common) -> Result<()> {
    let mut sites = sites_named(map, names)?;
    let doubtful = possible_parts(map, &sites);
    if !doubtful.is_empty() {
        note(format_args!(
            "only some nodes have a region, so these may be lost too, and count as such: {}. To ask about fewer, name nodes",
            some_of(&doubtful)
        ));
    }
    sites.extend(doubtful);
    if reports.is_empty() {
        return Err(Exit::Unreachable.because("no node has reported its health, so nothing can be said"));
    }
    let evidence = Evidence::new(map, reports);
    let stopped = Vec::from_iter(map.ranges().filter(|range| !evidence.commits_without(range, &sites)));
    let is_lost = |member: &Member| sites.iter().any(|site| site.has(&member.profile));
    let lost = BTreeSet::from_iter(map.members().filter(|it| is_lost(it)).map(|it| &it.profile.name));
    let unfit = stopped.iter().flat_map(|range| {
        range
            .holders()
            .into_iter()
            .filter(|&node| !evidence.is_fit(node, range))
            .map(|node| name_of(map, node))
    });
    let unfit = BTreeSet::from_iter(unfit.filter(|name| !lost.contains(name)));

    let ids = Vec::from_iter(stopped.iter().map(|range| range.id));
    let stops_the_map = ids.contains(&map.system_range().id);
    let (without, all) = (some_of(&sites), count(map.ranges().count(), "range"));
    let mut text = format!("without {without} ({}), ", count(lost.len(), "node"));
    if ids.is_empty() {
        text += &format!("all {all} would still commit");
    } else {
        text += &format!("{} of {all} would stop: {}", ids.len(), some_of(&ids));
        text += "\nkeys in other ranges would wait too, if a transaction with those was under way";
    }
    text.extend(
        stops_the_map.then_some("\nthe system range is among them, so nothing could be moved or repaired"),
    );
    text.extend(
        (!unfit.is_empty()).then(|| format!("\nalready down, behind or low on room: {}", some_of(&unfit))),
    );
    common.print(
        json!({
            "epoch": map.epoch(),
            "lost": lost,
            "survives": ids.is_empty(),
            "stopped_ranges": ids,
            "system_range_stops": stops_the_map,
            "already_unfit": unfit,
        }),
        text,
    );
    if !ids.is_empty() {
        bail!("the cluster would not outlast the loss of {without}");
    }
    Ok(())
}

/// A name that is both a zone's and a node's, say, stands for both.
fn sites_named<'a>(map: &'a Map, names: &[String]) -> Result<Vec<Site<'a>>> {
    let mut sites = BTreeSet::from_iter(map.members().flat_map(|member| Site::around(&member.profile)));
    if let Some(name) = names.iter().find(|name| sites.iter().all(|site| site.name() != *name)) {
        let known = some_of(sites.iter().map(|site| site.name()));
        return Err(
            Exit::Invalid.because(format!("no region, zone or node is named {name:?}; there are {known}"))
        );
    }
    sites.retain(|site| names.iter().any(|name| name == site.name()));
    Ok(Vec::from_iter(sites))
}

/// The further zones that may be part of these sites while a cluster is given regions node by node: `1a` may be in any
/// region, and may be the same zone as `eu/1a`.
fn possible_parts<'a>(map: &'a Map, sites: &[Site]) -> BTreeSet<Site<'a>> {
    let may_have = |site: &Site, profile: &Profile| match *site {
        Site::Region(_) => profile.region().is_none(),
        Site::Zone(zone) => profile.may_be_in_zone(zone),
        Site::Node(_) => false,
    };
    let others = map.members().map(|it| &it.profile).filter(|it| !sites.iter().any(|site| site.has(it)));
    others.filter(|it| sites.iter().any(|site| may_have(site, it))).map(|it| Site::Zone(&it.zone)).collect()
}

/// A replica counts only if it has just said that it could vote for a write, and run it on rows that are verified.
struct Evidence<'a> {
    map: &'a Map,
    reports: &'a Reports,
    current: HashSet<(NodeId, RangeId)>,
}

impl<'a> Evidence<'a> {
    fn new(map: &'a Map, reports: &'a Reports) -> Self {
        let current = reports.iter().flat_map(|(&node, report)| {
            let replicas =
                report.ranges.iter().filter(|it| it.condition() == pb::Condition::Current && !it.unverified);
            let ranges = replicas.filter_map(|replica| map.range(RangeId(replica.range)));
            ranges.filter(|range| takes_writes(report, range)).map(move |range| (node, range.id))
        });
        Self { map, reports, current: current.collect() }
    }

    /// A learner begins to vote only once it is current.
    fn is_fit(&self, node: NodeId, range: &Range) -> bool {
        self.current.contains(&(node, range.id))
            || range.is_learner(node) && self.reports.get(&node).is_some_and(|it| takes_writes(it, range))
    }

    /// One of the replicas that remain must hear enough of the others.
    fn commits_without(&self, range: &Range, lost: &[Site]) -> bool {
        let remains = |node: &NodeId| {
            self.current.contains(&(*node, range.id))
                && self.map.member(*node).is_some_and(|it| !lost.iter().any(|site| site.has(&it.profile)))
        };
        range.holders().into_iter().filter(remains).any(|hearer| {
            let counts = |node| self.is_fit(node, range) && hears(self.map, &self.reports[&hearer], node);
            self.map.outlasts(range, lost, counts)
        })
    }
}

/// A disk that is low on room counts towards no majority for a put or an add. The map needs less.
fn takes_writes(report: &pb::ReportResponse, range: &Range) -> bool {
    !report.stalled
        && !report.candidate
        && report.forked.is_empty()
        && (report.headroom == "ample" || report.headroom == "low" && range.is_system())
}

#[cfg(test)]
mod tests {
    use tessera_map::Candidate;
    use tessera_map::placement::founding_layout;
    use tessera_model::ClusterId;

    use super::*;

    #[test]
    fn a_replica_whose_copy_is_unverified_does_not_stand_in_for_another() {
        let founder = |token| {
            let (name, zone) = (format!("n{token}"), format!("z{token}"));
            let [peer_address, client_address, http_address] = ["", "", ""].map(Into::into);
            Candidate { profile: Profile { name, zone, peer_address, client_address, http_address }, token }
        };
        let founders = Vec::from_iter((1..=3).map(founder));
        let layout = founding_layout(&founders, &[], 3);
        let map = Map::found(ClusterId(1), Default::default(), founders, layout);
        let range = map.range(RangeId(1)).unwrap();
        let commits_without = |lost: &str, unverified: u32| {
            let report = |node| {
                let (condition, unverified) = (pb::Condition::Current.into(), node == unverified);
                let ranges = vec![pb::RangeReport { range: 1, condition, unverified, ..Default::default() }];
                (NodeId(node), pb::ReportResponse { headroom: "ample".into(), ranges, ..Default::default() })
            };
            let reports = Reports::from_iter((1..=3).map(report));
            Evidence::new(&map, &reports).commits_without(range, &sites_named(&map, &[lost.into()]).unwrap())
        };
        assert!(commits_without("n2", 0) && commits_without("n3", 3));
        assert!(!commits_without("n2", 3));
    }
}
