//! Readers that page through the accounts as fast as they can, as a report does.

use anyhow::{Result, ensure};
use tessera_client::{Scan, Transaction};

use crate::accounts::Accounts;
use crate::load::{Job, Lane, Turn};
use crate::tally::Fate;

pub struct Scanners {
    pub accounts: Accounts,
    pub page_rows: u32,
}

impl Job for Scanners {
    /// The rows that were listed.
    type Notes = u64;
    const RATE_PER_THREAD: f64 = 20_000.0;

    async fn run(&self, lane: &Lane<Self>, turn: Turn) -> Fate {
        match self.read_page(lane, turn).await {
            Ok(()) => Fate::Committed,
            Err(error) => Fate::GivenUp(error.to_string()),
        }
    }
}

impl Scanners {
    async fn read_page(&self, lane: &Lane<Self>, turn: Turn) -> Result<()> {
        let first = self.accounts.number(fastrand::u32(..self.accounts.0)).key();
        let scan = Scan::new(&*first, "acct0").limit(self.page_rows);
        let receipt = lane.client.transact(Transaction::new().scan(scan).deadline(turn.deadline)).await?;
        let entries = receipt.results.first().map_or(&[][..], |page| &page.entries);
        ensure!(entries.first().is_some_and(|entry| *entry.key == *first), "a page lacks its first account");
        if turn.due >= lane.schedule.measured {
            *lane.notes.lock() += entries.len() as u64;
        }
        Ok(())
    }
}
