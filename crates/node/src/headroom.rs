//! Living within the disk: budgets that fit it, and a watch on how much of it is left.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use tessera_budget::Work;
use tessera_protocol::disk::Headroom;
use tessera_store::{Space, Store};
use tracing::{error, info};

use crate::process::Process;
use crate::{Background, Error, Options};

/// The next look comes before a disk this fast could have used up the margin.
const BYTES_PER_SECOND_MAX: f64 = 2e9;
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// The watch rests at least this many times as long as a look took.
const REST_RATIO: u32 = 20;

impl Options {
    /// Shrinks all that takes room beside the rows. Nearly all defaults fit a disk of 24 GiB.
    pub(crate) fn fit_disk(&mut self) {
        let space = Space::of(&self.data_dir, self.resources.store.quota.as_ref());
        let disk_bytes = space.map_or(u64::MAX, |space| space.size_bytes);
        let fit = |budget: &mut u64, parts: u64| *budget = (disk_bytes / parts).min(*budget);
        let fit_size =
            |budget: &mut usize, parts: u64| *budget = ((disk_bytes / parts) as usize).min(*budget);
        let (limits, resources) = (&mut self.config.limits, &mut self.resources);
        fit(&mut resources.store.reserve_bytes, 8);
        // Each attempt on its way is written twice to the journal and once to the store.
        fit_size(&mut limits.record_bytes, 24);
        fit(&mut limits.backlog_bytes, 24);
        fit(&mut resources.store.backlog_bytes, 24);
        fit(&mut resources.journal.spare_bytes_max, 24);
        fit_size(&mut limits.checkpoint_bytes, 96);
        fit_size(&mut resources.store.write_buffer_bytes, 128);
        fit(&mut resources.store.table_bytes, 768);
        fit(&mut resources.journal.segment_bytes_max, 768);
        let journal = &mut resources.journal;
        journal.segment_bytes_max = journal.segment_bytes_max.max(journal.segment_bytes_min);
    }
}

/// The watch ends when this is dropped.
pub struct Watch(#[expect(dead_code, reason = "it counts by existing")] Sender<()>);

impl Process {
    pub fn watch_headroom<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        store: &'scope Store,
    ) -> Result<Watch, Error> {
        let (budget, mut urgency) = (store.budget(), None);
        let mut look = move || {
            let began = Instant::now();
            *self.meters.background.lock() =
                Background { budget: budget.usage(), compaction_debt_bytes: store.review_compaction() };
            // A disk that cannot be measured fails its next write too, which reports it.
            let Ok(measurement) = store.measure_headroom() else { return PAUSE_MAX };
            self.set_headroom(measurement.headroom);
            let is_short = measurement.margin_bytes < self.options.resources.store.reserve_bytes;
            drop(std::mem::replace(
                &mut urgency,
                is_short.then(|| [Work::Freeing, Work::Compaction].map(|work| budget.urge(work))),
            ));
            let margin = Duration::from_secs_f64(measurement.margin_bytes as f64 / BYTES_PER_SECOND_MAX);
            margin.max(began.elapsed() * REST_RATIO).clamp(PAUSE_MIN, PAUSE_MAX)
        };
        let ((watch, dropped), mut pause) = (mpsc::channel(), look());
        let run = move || {
            while dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                pause = look();
            }
        };
        thread::Builder::new().name("headroom".into()).spawn_scoped(scope, run).map_err(Error::Thread)?;
        Ok(Watch(watch))
    }

    /// Returns false if the node was asked to stop first.
    pub fn await_room(&self) -> bool {
        let Options { resources, data_dir, .. } = &self.options;
        while !self.inbox.is_stopping() && resources.store.is_exhausted(data_dir).unwrap_or(false) {
            self.pause_for_room();
        }
        !self.inbox.is_stopping()
    }

    pub fn pause_for_room(&self) {
        self.set_headroom(Headroom::Exhausted);
        self.runtime.block_on(async { tokio::time::sleep(PAUSE_MAX).await });
    }

    fn set_headroom(&self, headroom: Headroom) {
        let advice = "delete rows, free or grow the disk, or drain the node";
        let former = std::mem::replace(&mut *self.inbox.headroom.lock(), headroom);
        match headroom {
            _ if former == headroom => {}
            Headroom::Ample => info!("the disk has room again"),
            Headroom::Low => {
                error!("the disk is nearly full, so this node's ranges take only reads and deletes; {advice}")
            }
            Headroom::Critical => error!(
                "the disk is nearly full, so this node's ranges take only reads; free or grow it, or drain the node"
            ),
            Headroom::Exhausted => {
                error!("the disk is full, so this node does nothing until there is room; free or grow it")
            }
        }
    }
}
