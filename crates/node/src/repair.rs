//! Damage to the store ends a run of the node, but not its identity: all that it has promised is in the journal.
//!
//! The store must be closed for a repair. So the node starts again in the same process, and the protocol
//! hears of lost rows only at the end of a replay, when no read is under way.

use std::time::{Duration, Instant};

use tessera_protocol::Shelved;
use tracing::{error, warn};

use crate::error::Fault;
use crate::process::Process;
use crate::{Error, Meter};

/// A node whose store reports damage that is not there, this many times in so long, has a failing machine.
const UNFOUNDED_MAX: usize = 3;
const UNFOUNDED_WITHIN: Duration = Duration::from_secs(60);

impl Process {
    /// Runs the node until it stops, or meets a fault that no repair of the store can cure.
    pub(crate) fn live_and_repair(&self, reinstated: &mut Option<Shelved>) -> Result<(), Fault> {
        let mut unfounded = Vec::new();
        loop {
            match self.live(reinstated) {
                Err(Fault::Damaged(report)) => self.repair(&report, &mut unfounded)?,
                end => return end,
            }
        }
    }

    fn repair(&self, report: &tessera_store::Error, unfounded: &mut Vec<Instant>) -> Result<(), Fault> {
        self.publish(None);
        self.meters.add(Meter::StoreRepairs, 1);
        error!("{report}. The node repairs its store, and takes what is lost from its peers. Check the disk");
        let (store, options) = (self.folder.current()?.store, &self.options.resources.store);
        unfounded.retain(|time| time.elapsed() < UNFOUNDED_WITHIN);
        let mut repair = || match tessera_store::repair(&store, options, report) {
            Err(tessera_store::Error::Unfounded(_)) if unfounded.len() < UNFOUNDED_MAX => {
                warn!("all the store's files are sound now, so the node goes on with all its rows");
                unfounded.push(Instant::now());
                Ok(None)
            }
            repaired => repaired,
        };
        if let Some(place) = self.aside(|| repair().map_err(|error| Fault::of_store(ACTION, error)))? {
            error!(
                "the damaged files are kept in {}. Delete them once `tessera status` shows no damaged replica",
                place.display()
            );
        }
        Ok(())
    }
}

const ACTION: &str = "repairing the store";

pub(crate) fn failed(error: &tessera_store::Error) -> Error {
    Error::Disk { action: ACTION, cause: error.to_string() }
}
