//! Drafting the writes that the archive lacks of the lost ranges.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tessera_archive::Archive;
use tessera_map::{Loss, Map};
use tessera_model::{Epoch, Key, RequestId, Row, Span, Timestamp};
use tessera_protocol::backup::{Region, Regions};
use tessera_protocol::loss::{LogQuestion, Question};
use tessera_recovery::{Archived, Draft, Evidence, Logs, Transaction, draft};

use super::members::of_all;
use super::{PATIENCE, PAUSE, keep, kept, loss_of, on_archive};
use crate::backup::time;
use crate::cluster::Cluster;
use crate::exit::Exit;
use crate::output::note;

/// What an operator accepts. It is stored in the archive, under the report's hash.
#[derive(Serialize, Deserialize)]
pub struct Proposal {
    /// That of the loss.
    pub since: Epoch,
    /// The new ranges begin with the cut at this time.
    pub at: Timestamp,
    /// What the archive lacks up to then.
    pub lost: Vec<Region>,
    pub draft: Draft,
}

pub async fn prepare(cluster: &Cluster, archive: &Archive) -> Result<(u128, Proposal)> {
    let (loss, map) = (loss_of(&cluster.map)?, cluster.map.clone());
    note("shutting the lost nodes out of the archive");
    let (writers, spans) = (loss.nodes.clone(), lost_spans(&map));
    on_archive(archive, move |archive| {
        let ends = archive.ends(&spans)?;
        archive.fence(&writers, ends.iter().map(|end| end.times.start).min().unwrap_or_default())
    })
    .await?;

    note("reading the survivors' logs");
    let mut patience = Patience::default();
    let (at, lost, logs) = loop {
        let (at, lost) = lacking(archive, &map, &loss).await?;
        match read_logs(cluster, &loss, &lost).await? {
            // A node may have shipped some of those times just before it was asked.
            Ok(logs) if lacking(archive, &map, &loss).await?.1 == lost => break (at, lost, logs),
            Ok(_) => {}
            Err(name) => {
                patience.wait(&lost, format!("{name} has yet to ship writes of the lost ranges")).await?
            }
        }
    };
    note("waiting until the archive has the other ranges' writes");
    let from = lost.iter().map(|region| region.times.start).min().unwrap_or(at);
    let expected =
        Regions::from_iter(lost.iter().map(|it| Region { span: it.span.clone(), times: from..at }));
    loop {
        let wanted = on_archive(archive, move |archive| archive.wants_from(from)).await?;
        let wanted = wanted
            .into_iter()
            .map(|it| Region { span: it.span, times: it.times.start..it.times.end.min(at) });
        let late = Vec::from_iter(Regions::from_iter(wanted).without(&expected).iter());
        let Some(Region { span, times }) = late.first().cloned() else { break };
        let region = tessera_archive::Region { span, times };
        patience.wait(&late, format!("the archive lacks the writes to {region}")).await?;
    }

    note("looking for torn transactions");
    let mut evidence = Evidence::default();
    for &hash in &loss.plan.evidence {
        evidence.join(kept(archive, hash).await?);
    }
    let regions = lost.clone();
    let draft =
        on_archive(archive, move |it| draft(&map, &Reader(it), &regions, &evidence, logs, time::now()))
            .await?;
    let proposal = Proposal { since: loss.since, at, lost, draft };
    let hash = keep(archive, loss.plan.at, &proposal).await?;
    Ok((hash, kept(archive, hash).await?))
}

/// Fails if the archive lacks writes that a recovery of this map's lost ranges would need, and that may never come.
/// A node that has shipped later ones may still ship those, so it waits a while.
pub async fn check_archive(archive: &Archive, map: &Map) -> Result<()> {
    let mut patience = Patience::default();
    loop {
        let spans = lost_spans(map);
        let Some(gap) = on_archive(archive, move |archive| archive.gap_beside(&spans)).await? else {
            return Ok(());
        };
        let obstacle = format!("nothing was given up, since the archive lacks the writes to {gap}");
        patience.wait(&[Region { span: gap.span, times: gap.times }], obstacle).await?;
    }
}

fn lost_spans(map: &Map) -> Vec<Span> {
    map.lost_ranges().map(|range| range.span.clone()).collect()
}

/// A time above all that anyone knows of the lost ranges, and what the archive lacks of them up to then.
pub async fn lacking(archive: &Archive, map: &Map, loss: &Loss) -> Result<(Timestamp, Vec<Region>)> {
    let spans = lost_spans(map);
    let (ends, read) =
        on_archive(archive, move |it| Ok((it.ends(&spans)?, it.end_of_objects(&spans)?))).await?;
    let at = ends.iter().map(|end| end.times.start.next()).fold(loss.plan.at.max(read), Ord::max);
    Ok((at, ends.into_iter().map(|end| Region { span: end.span, times: end.times.start..at }).collect()))
}

/// Or the name of a node whose log is to be asked for again.
async fn read_logs(cluster: &Cluster, loss: &Loss, lost: &[Region]) -> Result<Result<Logs, String>> {
    let all = of_all(cluster, loss, async |witness| {
        let doubted = witness.testify(&Question::About(vec![])).await?.doubted;
        let (mut question, mut pages) = (LogQuestion { regions: lost.to_vec(), before: None }, Vec::new());
        while pages.is_empty() || question.before.is_some() {
            let page = witness.read_log(&question).await?;
            question.before = page.next.filter(|_| !page.will_ship(&doubted));
            pages.push(page);
        }
        Ok((witness.member.profile.name.clone(), pages, doubted))
    });
    let mut logs = Logs::default();
    let failed = all.await?.into_iter().find(|(_, pages, doubted)| !logs.add(pages, doubted));
    Ok(failed.map_or(Ok(logs), |(name, ..)| Err(name)))
}

/// It lasts for as long as what the archive lacks keeps changing.
#[derive(Default)]
struct Patience(Option<(Vec<Region>, Instant)>);

impl Patience {
    async fn wait(&mut self, lacked: &[Region], obstacle: String) -> Result<()> {
        self.0.take_if(|(earlier, _)| earlier != lacked);
        if self.0.get_or_insert_with(|| (lacked.to_vec(), Instant::now())).1.elapsed() > PATIENCE {
            return Err(
                Exit::Unreachable.because(format!("{obstacle}; see `tessera status`, and run this again"))
            );
        }
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}

struct Reader<'a>(&'a Archive);

impl Archived for Reader<'_> {
    type Error = tessera_archive::Error;

    fn rows(&self, keys: &BTreeSet<Key>, at: Timestamp) -> tessera_archive::Result<Vec<(Key, Row)>> {
        self.0.rows_of(keys, at)
    }

    fn recorded(&self, ids: &BTreeSet<RequestId>, at: Timestamp) -> tessera_archive::Result<Vec<RequestId>> {
        self.0.recorded(ids, at)
    }

    fn each_transaction(
        &self,
        times: Range<Timestamp>,
        mut take: impl FnMut(Transaction),
    ) -> tessera_archive::Result<()> {
        self.0.each_transaction(times, |tessera_archive::Transaction { cursor, outcome, writes, .. }| {
            take(Transaction { version: cursor.version, outcome, writes })
        })
    }
}
