//! One incarnation after another: open the disk, run the node, and begin again if the disk is untrusted.

use std::hash::{BuildHasher, RandomState};
use std::thread;

use tessera_map::{ClusterVersion, Map};
use tessera_model::Position;
use tessera_protocol::{Replay, Shelved};
use tokio::sync::oneshot;
use tracing::{debug, error, info, warn};

use crate::anchor::AnchorFile;
use crate::clock::Clock;
use crate::disk::{Disk, DiskThreads};
use crate::driver::Driver;
use crate::error::Fault;
use crate::process::Process;
use crate::restore::Restore;
use crate::{Error, Meter, Options, repair, replay, threads};

impl Process {
    pub fn run(self) -> Result<(), Error> {
        let mut reinstated = None;
        loop {
            let end = match self.live_and_repair(&mut reinstated) {
                Ok(()) => break,
                Err(Fault::Fatal(error)) => Err(error),
                Err(Fault::Damaged(error)) => Err(repair::failed(&error)),
                Err(Fault::Untrusted(reason)) => {
                    reinstated = None;
                    self.set_aside(&reason, None)
                }
                Err(Fault::Restart(reason)) => {
                    self.publish(None);
                    warn!(
                        "{reason}. The node starts again, and asks its fellow replicas what it may have missed"
                    );
                    Ok(())
                }
                Err(Fault::Exposed(reason, disk)) => self.set_aside(&reason, Some(disk)),
                Err(Fault::Reinstated { disk, present }) => {
                    self.take_back(*disk, present).map(|is_back| reinstated = is_back.then_some(*disk))
                }
            };
            match end {
                Err(error) if !error.is_lack_of_room() => return Err(error),
                Err(error) if !self.waits_out(&error) => break,
                _ => {}
            }
        }
        self.revoked.sync();
        debug!(totals = ?self.meters.iter().collect::<Vec<_>>());
        info!("stopped");
        Ok(())
    }

    /// The rule for every write that fails: if it lacked room, the node pauses and tries again, until it is asked to stop.
    /// An incarnation begins again, as after a crash. A change of disks goes on at the same step, since its reason is
    /// only in memory.
    fn waits_out(&self, error: &Error) -> bool {
        if !error.is_lack_of_room() || self.inbox.is_stopping() {
            return false;
        }
        error!(%error, "a write found no room, so the node starts again by itself once there is some");
        self.publish(None);
        self.pause_for_room();
        true
    }

    fn take_back(&self, disk: Shelved, present: Option<Shelved>) -> Result<bool, Error> {
        self.publish(None);
        let is_back = self.folder.take_back(disk, present, &|error| self.waits_out(error))?;
        if is_back {
            warn!("on an operator's word, the node starts again on the data that it had set aside");
        }
        Ok(is_back)
    }

    fn set_aside(&self, reason: &str, note: Option<Shelved>) -> Result<(), Error> {
        self.publish(None);
        self.revoked.sync();
        let place = self.folder.set_aside(note, &|error| self.waits_out(error))?;
        self.meters.add(Meter::DisksSetAside, 1);
        error!(
            "this node's data cannot be trusted: {reason}. It was moved to {}, and the node joins again with an \
             empty disk. Delete that folder once `tessera status` shows every range whole",
            place.display()
        );
        Ok(())
    }

    /// `reinstated` holds for one incarnation, since an operator's word is about the disk as it was then.
    /// An incarnation that had no room for its first batch does not count.
    pub(crate) fn live(&self, reinstated: &mut Option<Shelved>) -> Result<(), Fault> {
        if !self.await_room() {
            return Ok(());
        }
        let Options { config, resources, .. } = &self.options;
        let clock = Clock::start();
        let seed = RandomState::new().hash_one(clock.now().wall);
        let mut state = Replay::new(config.clone(), seed, clock.now());
        let disk = self.aside(|| self.open_disk(&mut state))?;
        let (word, replayed) = (reinstated.take(), disk.journal.lock().last_synced());
        word.into_iter().for_each(|disk| state.note_reinstated(disk));
        self.folder.exposed().into_iter().for_each(|(_, disk)| state.note_shelved(disk));
        // Whoever is asked is also heard, so the list of an earlier process, which may be old, is only a last resort.
        let has_seeds = config.seeds.iter().any(|seed| *seed != config.profile.peer_address);
        let asks_fellows = !has_seeds || self.peers.former_map().is_some();
        let fellows = if asks_fellows { self.folder.fellows.lock().addresses() } else { vec![] };
        let knows_nobody = !has_seeds && fellows.is_empty();
        state.note_fellows(fellows);
        let mut anchor = AnchorFile::open(&resources.anchors, &mut state);
        let node = state.finish(clock.now());
        anchor.raise(&node, Position(0))?;
        let report = node.report();
        if let Some(incarnation) = report.incarnation {
            info!(life = incarnation.0, "starting on this data folder");
            if let Some(version) = node.map().map(Map::version).filter(|version| !version.is_served()) {
                warn!(
                    "this folder is of cluster version {version}. The node serves once a majority of the system range runs \
                     this release, which then begins version {} by itself. No release before 0.9.0 can open the folder again",
                    ClusterVersion::OLDEST
                );
            }
        } else {
            info!(seeds = ?config.seeds, "waiting for a place in a cluster, or for `tessera init`");
            if self.options.tls.is_some() && knows_nobody {
                warn!(
                    "under TLS an empty node returns to its cluster only through --join, which names no other node"
                );
            }
        }

        // Before any envelope or call is let in, so that none is checked against no map.
        self.publish(node.map());
        if node.map().is_none() {
            self.revoked.go_without_map();
        }
        thread::scope(|scope| {
            let _watch = self.watch_headroom(scope, &disk.store)?;
            let threads = DiskThreads::new(scope, &disk, resources, &self.inbox, &self.meters);
            let restore = Restore::new(scope, &self.options, &self.revoked, &disk.store, &node)?;
            self.inbox.open();
            let end = Driver::new(self, threads, restore, anchor, node, clock).run();
            self.inbox.close();
            end
        })
        .inspect_err(|fault| {
            let lacks_room = matches!(fault, Fault::Fatal(error) if error.is_lack_of_room());
            *reinstated = word.filter(|_| lacks_room && disk.journal.lock().last_synced() == replayed);
            if matches!(fault, Fault::Damaged(tessera_store::Error::WrongRow(_))) {
                // Or the replay might install the row again. If that happens after all, it is found again.
                _ = self.aside(|| disk.flush_urgently());
            }
        })?;
        self.aside(|| disk.close())
    }

    /// Does slow work on another thread. Peers are read meanwhile, so that nothing stale piles up.
    pub(crate) fn aside<T: Send>(&self, work: impl FnOnce() -> Result<T, Fault> + Send) -> Result<T, Fault> {
        let (done, result) = oneshot::channel();
        thread::scope(|scope| {
            threads::spawn_scoped(scope, "replay", || _ = done.send(work())).map_err(Error::Thread)?;
            self.runtime.block_on(result).expect("a panic ends the process")
        })
    }

    fn open_disk(&self, state: &mut Replay) -> Result<Disk, Fault> {
        let is_new = !self.folder.has_current();
        let opened = self.folder.current().and_then(|at| replay::open(&at, &self.options.resources, state));
        match opened {
            // Setting it aside and trying again would never end.
            Err(Fault::Untrusted(cause)) if is_new => {
                Err(Error::Disk { action: "creating the journal and the store", cause }.into())
            }
            opened => opened,
        }
    }
}
