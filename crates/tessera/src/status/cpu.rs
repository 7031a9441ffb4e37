//! Which nodes are short of processor time, and what they hold back for that.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tessera_api::pb::ReportResponse;

use crate::output::some_of;

#[derive(Serialize)]
pub struct CpuStatus {
    /// The nodes at which transactions have waited long for some seconds.
    full: Vec<String>,
    /// By the kinds of work, as the metric `tessera_cpu_budget_held_back` names them.
    held_back: BTreeMap<String, Vec<String>>,
}

impl CpuStatus {
    /// `None` if all have time to spare.
    pub fn of<'a>(reports: impl Iterator<Item = &'a ReportResponse>) -> Option<Self> {
        let (mut full, mut held_back) = (vec![], BTreeMap::<_, Vec<_>>::new());
        for report in reports {
            full.extend(report.cpu_full.then(|| report.name.clone()));
            for work in &report.held_back {
                held_back.entry(work.clone()).or_default().push(report.name.clone());
            }
        }
        (!full.is_empty() || !held_back.is_empty()).then_some(Self { full, held_back })
    }
}

impl fmt::Display for CpuStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let held_back = self.held_back.iter().map(|(work, nodes)| {
            let work = match work.as_str() {
                "replay" => "catching up",
                "blocks" => "sending missed writes",
                "summaries" => "answering a node that has come back",
                "copy" => "copying ranges",
                "comparison" => "comparing replicas",
                "proof" => "checking seals",
                "base" => "writing the archive's bases",
                "scan" => "reading large scans",
                other => other,
            };
            format!("{work} gives way to transactions at {}", some_of(nodes))
        });
        let full = (!self.full.is_empty()).then(|| format!("no CPU is left at {}", some_of(&self.full)));
        f.write_str(&Vec::from_iter(full.into_iter().chain(held_back)).join("\n"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_names_the_full_nodes_and_where_each_kind_of_work_waits() {
        let report = |name: &str, cpu_full, held_back: &[&str]| ReportResponse {
            name: name.into(),
            cpu_full,
            held_back: held_back.iter().map(|&work| work.into()).collect(),
            ..Default::default()
        };
        let reports =
            [report("n1", true, &["copy", "scan"]), report("n2", false, &["copy"]), report("n3", false, &[])];
        assert_eq!(
            CpuStatus::of(reports.iter()).unwrap().to_string(),
            "no CPU is left at n1\ncopying ranges gives way to transactions at n1, n2\n\
             reading large scans gives way to transactions at n1"
        );
        assert!(CpuStatus::of(reports[2..].iter()).is_none());
    }
}
