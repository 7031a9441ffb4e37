//! Taking the values of deleted rows out of a node's files.
//!
//! Each step only brings forward what the node does anyway, and then waits until the old files are gone. So a purge keeps
//! no state, and may be abandoned or cut short by a crash at any point.

use std::path::PathBuf;
use std::time::Duration;

use tessera_model::Span;
use tessera_protocol::disk::Headroom;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::disk::Disk;
use crate::inbox::Command;
use crate::{Handle, NotRunning, vmclock};

/// Looking through a busy node's records takes its core thread a moment.
const POLL: Duration = Duration::from_millis(250);
/// The journal is left to transactions for so long after each piece of padding.
const PADDING_PAUSE: Duration = Duration::from_millis(10);

pub(crate) type Step = Box<dyn FnOnce(&Disk) + Send>;
type Result<T> = std::result::Result<T, PurgeError>;

#[derive(Debug, thiserror::Error)]
pub enum PurgeError {
    #[error(transparent)]
    NotRunning(#[from] NotRunning),
    #[error("it has restarted meanwhile")]
    Restarted,
    #[error("it is still waiting for {0}")]
    Waiting(&'static str),
    #[error(transparent)]
    Store(#[from] tessera_store::Error),
    #[error(transparent)]
    Journal(#[from] tessera_wal::Error),
    #[error(transparent)]
    Folder(#[from] std::io::Error),
}

pub struct Purge<'a> {
    node: &'a Handle,
    /// For each wait.
    patience: Duration,
}

impl<'a> Purge<'a> {
    pub fn new(node: &'a Handle, patience: Duration) -> Self {
        Self { node, patience }
    }

    /// An attempt holds the values that it wrote. Until it is forgotten, they may be journaled again or sent to a peer.
    pub async fn forget_attempts(&self) -> Result<()> {
        let Some(newest) = self.node.call(|node| node.remembered().max()).await? else { return Ok(()) };
        let began = Instant::now();
        while self.node.call(move |node| node.remembered().any(|attempt| attempt <= newest)).await? {
            self.pause(began, "earlier transactions to finish; see `tessera explain`").await?;
        }
        Ok(())
    }

    /// Call it once every node has forgotten its attempts. Returns the places that it has left alone.
    pub async fn rewrite(&self, span: Span, keep_backlog: bool) -> Result<Vec<PathBuf>> {
        let incarnation = self.node.call(|node| node.author()).await?;
        if !keep_backlog {
            let next = self.node.call(|node| node.next_block()).await?.ok_or(NotRunning)?;
            self.on_disk(move |disk| Ok(disk.store.drop_backlog(next)?)).await?;
        }
        let (copies, log) =
            self.on_disk(|disk| Ok((disk.store.staged_folders()?, disk.store.turn_changelog()?))).await?;
        self.renew_journal().await?;
        let tables = self.compact(span).await?;
        self.until_gone(tables, "scans to let go of its old tables").await?;
        self.until_gone(copies, "copies of ranges to end").await?;
        self.until_gone(log, "its change log to be archived; see `tessera status`").await?;
        let kept = self
            .on_disk(move |disk| {
                let kept = [disk.store.unpurged(keep_backlog)?, disk.halves.earlier_disks()?].concat();
                disk.store.sync_folders()?;
                disk.halves.sync_other_folders()?;
                Ok(kept)
            })
            .await?;
        if self.node.call(|node| node.author()).await? == incarnation {
            Ok(kept)
        } else {
            Err(PurgeError::Restarted)
        }
    }

    /// Its checkpoint also brings all deletions into the tables.
    async fn renew_journal(&self) -> Result<()> {
        let began = Instant::now();
        while self.node.headroom() < Headroom::Ample {
            self.pause(began, "room on its disk").await?;
        }
        let first_new = self.on_disk(|disk| Ok(disk.journal.lock().retire_segments())).await?;
        let pad = |disk: &Disk| {
            tend_spares(disk);
            vmclock::end_if_restored();
            Ok(disk.journal.lock().pad()?)
        };
        while !self.on_disk(pad).await? {
            sleep(PADDING_PAUSE).await;
        }
        self.node.call(|node| node.checkpoint_soon()).await?;
        self.until("a checkpoint", move |disk| Ok(!disk.journal.lock().has_file_below(first_new)?)).await
    }

    /// Returns the old tables that are still there.
    async fn compact(&self, span: Span) -> Result<Vec<PathBuf>> {
        let now = self.on_disk(|disk| Ok(disk.store.sequence())).await?;
        self.until("earlier scans and snapshots to end", move |disk| {
            Ok(!disk.store.has_scan_from_before(now)?)
        })
        .await?;
        let (sender, mut ended) = mpsc::unbounded_channel();
        let begin = move |disk: &Disk| Ok(disk.store.compact(span, move |old| _ = sender.send(old))?);
        self.until("room on its disk, or for another purge", begin).await?;
        let old = ended.recv().await.ok_or(NotRunning)?;
        if let Err(tessera_store::Error::Corrupt(_)) = old {
            // RocksDB now refuses all work. A checkpoint meets that too, and so has the node repair its store.
            self.node.call(|node| node.checkpoint_soon()).await?;
        }
        Ok(old?)
    }

    async fn until_gone(&self, files: Vec<PathBuf>, what: &'static str) -> Result<()> {
        self.until(what, |disk| Ok(disk.store.remaining(files)?.is_empty())).await
    }

    async fn until(
        &self,
        what: &'static str,
        holds: impl FnOnce(&Disk) -> Result<bool> + Clone + Send + 'static,
    ) -> Result<()> {
        let began = Instant::now();
        while !self.on_disk(holds.clone()).await? {
            self.pause(began, what).await?;
        }
        Ok(())
    }

    async fn pause(&self, began: Instant, what: &'static str) -> Result<()> {
        sleep(POLL).await;
        if began.elapsed() < self.patience { Ok(()) } else { Err(PurgeError::Waiting(what)) }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.node.on_disk(work).await?
    }
}

impl Handle {
    /// Runs an operator's work on the thread of purges, where no transaction waits for it.
    pub(crate) async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> T + Send + 'static,
    ) -> std::result::Result<T, NotRunning> {
        self.command(|sender| Command::Purge(Box::new(|disk| _ = sender.send(work(disk))))).await
    }
}

/// Or the first transaction after the padding would wait for a segment to be made.
fn tend_spares(disk: &Disk) {
    let chore = disk.journal.lock().chore();
    chore.into_iter().for_each(tessera_wal::Chore::run);
}
