//! Living within the disk: budgets that fit it, and a watch on how much is left of it and of the memory.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::Scope;
use std::time::{Duration, Instant};

use tessera_budget::Work;
use tessera_model::Epoch;
use tessera_protocol::disk::Headroom;
use tessera_store::{Memory, Space, Store};
use tracing::{error, info};

use crate::process::Process;
use crate::seals::Upkeep;
use crate::{Background, Error, Options, threads};

/// The next look comes before a disk this fast could have used up the margin.
const BYTES_PER_SECOND_MAX: f64 = 2e9;
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// The watch rests at least this many times as long as a look took.
const REST_RATIO: u32 = 20;

impl Options {
    /// Background work is paced by `sync_file_range`, and the journal overwrites its segments in place.
    pub(crate) fn check_file_system(&self) {
        const EXT4_AND_XFS: [u64; 2] = [0xEF53, 0x5846_5342];
        if rustix::fs::statfs(&self.data_dir).is_ok_and(|it| !EXT4_AND_XFS.contains(&(it.f_type as u64))) {
            tracing::warn!(
                "{} is on neither ext4 nor xfs, so syncs may be slow and copies may delay transactions; \
                 give the node a volume with one of those",
                self.data_dir.display()
            );
        }
    }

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
        fit(&mut limits.backlog_bytes, 2);
        fit(&mut resources.store.backlog_bytes, 24);
        fit(&mut resources.journal.spare_bytes_max, 24);
        fit_size(&mut limits.checkpoint_bytes, 96);
        fit_size(&mut resources.store.write_buffer_bytes, 256);
        fit(&mut resources.store.level_unit_bytes, 256);
        fit(&mut resources.store.table_bytes, 768);
        fit(&mut resources.journal.segment_bytes_max, 128);
        let journal = &mut resources.journal;
        journal.segment_bytes_max = journal.segment_bytes_max.max(journal.segment_bytes_min);
    }
}

/// What the last look found, and what the node has journaled since. The disk shows that only later, and much
/// later if it is slow, so growth must stop by this count.
#[derive(Default)]
pub struct Gauge {
    pub headroom: Headroom,
    /// The indexes have nearly used up the memory that they may take.
    pub lacks_memory: bool,
    /// Of the bytes that the node has journaled, those that have reached the store.
    written_bytes: u64,
    /// When it has journaled this many, the margin is used up.
    limit_bytes: u64,
    /// For [`Node::limit_intake`](tessera_protocol::Node::limit_intake).
    pub intake_limit_bytes: u64,
}

impl Gauge {
    /// Takes [`Node::journaled_bytes`](tessera_protocol::Node::journaled_bytes).
    pub fn headroom_after(&mut self, (total_bytes, pending_bytes): (u64, u64)) -> Headroom {
        self.written_bytes = total_bytes - pending_bytes;
        if total_bytes > self.limit_bytes { self.headroom.min(Headroom::Low) } else { self.headroom }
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
        self.inbox.gauge.lock().written_bytes = 0;
        let (budget, mut urgencies, mut edges_epoch) = (store.budget(), [None, None], None);
        let (mut memory, mut has_tiers) = (Memory::default(), false);
        let upkeep = Upkeep::new(scope, store, &self.inbox, &self.meters);
        let mut look = move || {
            let began = Instant::now();
            memory = store.measure_memory(memory);
            self.set_memory(memory);
            // No older release can open the folder by now. A disk that is too full for the marker is tried again.
            has_tiers = has_tiers || self.folder.version().has_tiers() && store.begin_tiers().is_ok();
            *self.meters.background.lock() = Background {
                budget: budget.usage(),
                compaction_debt_bytes: store.review_compaction(),
                memory,
                seals: store.seal_counts().unwrap_or_default(),
            };
            self.name_edges(store, &mut edges_epoch);
            upkeep.begin_if_needed();
            let written_bytes = self.inbox.gauge.lock().written_bytes;
            // A disk that cannot be measured fails its next write too, which reports it.
            let Ok(measurement) = store.measure_headroom() else { return PAUSE_MAX };
            let mut gauge = self.inbox.gauge.lock();
            gauge.limit_bytes = written_bytes + measurement.margin_bytes / Headroom::COPIES;
            gauge.intake_limit_bytes = written_bytes + measurement.intake_bytes / Headroom::COPIES;
            drop(gauge);
            self.set_headroom(measurement.headroom);
            let is_short = measurement.margin_bytes < self.options.resources.store.reserve_bytes;
            // Urgent compaction makes transactions slow, so it is kept for when they are refused.
            let wanted =
                [(Work::Freeing, is_short), (Work::Compaction, measurement.headroom < Headroom::Ample)];
            drop(std::mem::replace(&mut urgencies, wanted.map(|(work, is)| is.then(|| budget.urge(work)))));
            let margin = Duration::from_secs_f64(measurement.margin_bytes as f64 / BYTES_PER_SECOND_MAX);
            margin.max(began.elapsed() * REST_RATIO).clamp(PAUSE_MIN, PAUSE_MAX)
        };
        let ((watch, dropped), mut pause) = (mpsc::channel(), look());
        let run = move || {
            while dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                pause = look();
            }
        };
        threads::spawn_scoped(scope, "headroom", run).map_err(Error::Thread)?;
        Ok(Watch(watch))
    }

    /// Tells the store where the node's ranges begin and end, if the map is newer than `told`.
    fn name_edges(&self, store: &Store, told: &mut Option<Epoch>) {
        let Some(map) = self.map.borrow().clone() else { return };
        if told.replace(map.epoch()) != Some(map.epoch())
            && let Some(me) = map.member_named(&self.options.config.profile.name)
        {
            store.set_edges(&map.held_by(me.id).map(|range| &range.span).collect::<Vec<_>>());
        }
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

    fn set_memory(&self, Memory { index_bytes, index_bytes_max, is_short }: Memory) {
        let was_short = std::mem::replace(&mut self.inbox.gauge.lock().lacks_memory, is_short);
        match (was_short, is_short) {
            (false, true) => error!(
                index_bytes,
                index_bytes_max,
                "the tables' indexes have nearly used up their memory, so this node takes no more ranges; give it more memory, \
                 add nodes, or delete rows"
            ),
            (true, false) => info!("the tables' indexes have room in memory again"),
            _ => {}
        }
    }

    fn set_headroom(&self, headroom: Headroom) {
        let advice = "delete rows, free or grow the disk, or drain the node";
        let former = std::mem::replace(&mut self.inbox.gauge.lock().headroom, headroom);
        match headroom {
            _ if former == headroom => {}
            Headroom::Ample => info!("the disk has room again"),
            Headroom::Low => {
                error!(
                    "the disk is nearly full, so this node's ranges grow only if their other replicas have room; {advice}"
                )
            }
            Headroom::Tight => {
                error!(
                    "the disk is nearly full, so this node takes only reads and deletes, and may fall behind; {advice}"
                )
            }
            Headroom::Critical => error!(
                "the disk is nearly full, so this node takes only reads, and may fall behind; free or grow it, or drain the node"
            ),
            Headroom::Exhausted => {
                error!("the disk is full, so this node does nothing until there is room; free or grow it")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_has_yet_to_reach_the_disk_counts_against_the_margin() {
        let mut gauge = Gauge { limit_bytes: 100, ..Gauge::default() };
        assert_eq!(gauge.headroom_after((100, 90)), Headroom::Ample);
        assert_eq!((gauge.headroom_after((101, 91)), gauge.written_bytes), (Headroom::Low, 10));
    }
}
