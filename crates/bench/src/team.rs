//! Lets several generators act as one. They meet and exchange results through keys in the cluster
//! itself, so they need nothing else in common. The first part leads.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_api::limits::VALUE_BYTES_MAX;
use tessera_client::{Client, Scan, Transaction, Verdict};
use xxhash_rust::xxh3::xxh3_64;

use crate::accounts::{RunTag, integer};
use crate::part::Part;
use crate::report::Report;
use crate::settings::Settings;

const POLL_PAUSE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(15 * 60);
/// Between the parts' meeting and their first request.
const LEAD: Duration = Duration::from_millis(300);

pub struct Team {
    pub part: Part,
    pub tag: RunTag,
    client: Client,
    prefix: String,
}

impl Team {
    /// `flags` describes all that the parts must agree on.
    pub async fn join(client: &Client, settings: &Settings, flags: String) -> Result<Self> {
        let name = settings.run.clone().unwrap_or_else(|| format!("{:016x}", fastrand::u64(..)));
        let (part, tag) = (settings.part, RunTag(xxh3_64(name.as_bytes()) as u32));
        let prefix = format!("bench/runs/{:08x}/", tag.0);
        let (agreed, claim) = (format!("{prefix}flags"), format!("{prefix}part/{}", part.index));
        let _whoever_is_first =
            client.transact(Transaction::new().if_absent(&agreed).put(&agreed, &flags)).await?;
        let join = Transaction::new().if_absent(&claim).if_equals(&agreed, &flags).put(&claim, "");
        match client.transact(join).await?.verdict {
            Verdict::Committed => Ok(Self { part, tag, client: client.clone(), prefix }),
            Verdict::GuardFailed(0) => {
                bail!("this part of the run {name} has run before; choose a new --run")
            }
            _ => bail!("another part of the run {name} has other flags; give all the same, and a new --run"),
        }
    }

    /// Returns once all parts have reached this stage.
    pub async fn meet(&self, stage: &str) -> Result<()> {
        if self.part.count > 1 {
            self.arrive(stage).await?;
            self.await_arrivals(stage, self.part.count).await?;
        }
        Ok(())
    }

    /// Waits for the other parts, and returns when to start.
    pub async fn start(&self) -> Result<Instant> {
        self.meet("ready").await?;
        Ok(Instant::now() + LEAD)
    }

    /// The leader makes the report from all parts' results, its own first, and every part returns it.
    pub async fn conclude<T: Serialize + DeserializeOwned>(
        &self,
        own: T,
        report: impl FnOnce(Vec<T>) -> Result<Report>,
    ) -> Result<Report> {
        if !self.part.leads() {
            self.publish("results", &postcard::to_stdvec(&own)?).await?;
            self.await_arrivals("report", 1).await?;
            return Ok(serde_json::from_slice(&self.fetch("report", 0).await?)?);
        }
        let mut results = vec![own];
        self.await_arrivals("results", self.part.count - 1).await?;
        for part in 1..self.part.count {
            results.push(postcard::from_bytes(&self.fetch("results", part).await?)?);
        }
        let report = report(results)?;
        if self.part.count > 1 {
            self.publish("report", &serde_json::to_vec(&report)?).await?;
        }
        Ok(report)
    }

    async fn publish(&self, stage: &str, bytes: &[u8]) -> Result<()> {
        for (index, piece) in bytes.chunks(VALUE_BYTES_MAX).enumerate() {
            self.client.put(format!("{}{stage}/{}/{index:06}", self.prefix, self.part.index), piece).await?;
        }
        self.arrive(stage).await
    }

    async fn fetch(&self, stage: &str, part: u32) -> Result<Vec<u8>> {
        let mut pages = self.client.scan(Scan::prefix(format!("{}{stage}/{part}/", self.prefix)));
        let mut bytes = vec![];
        while let Some(page) = pages.next().await? {
            page.iter().for_each(|entry| bytes.extend_from_slice(&entry.value));
        }
        Ok(bytes)
    }

    async fn arrive(&self, stage: &str) -> Result<()> {
        let receipt =
            self.client.transact(Transaction::new().add(format!("{}{stage}", self.prefix), 1)).await?;
        ensure!(receipt.is_committed(), "cannot tell the other parts: {:?}", receipt.verdict);
        Ok(())
    }

    async fn await_arrivals(&self, stage: &str, expected: u32) -> Result<()> {
        let (began, mut shown, mut arrived) = (Instant::now(), Instant::now(), 0);
        while arrived < i64::from(expected) {
            ensure!(
                began.elapsed() < PATIENCE,
                "only {arrived} of {expected} parts reached {stage:?}; see the others"
            );
            if shown.elapsed() > Duration::from_secs(5) {
                progress!("waiting for other parts: {arrived} of {expected} at {stage:?}");
                shown = Instant::now();
            }
            tokio::time::sleep(POLL_PAUSE).await;
            let count = self.client.get(format!("{}{stage}", self.prefix)).await?;
            arrived = count.and_then(|entry| integer(&entry.value)).unwrap_or(0);
        }
        Ok(())
    }
}
