//! Damage to the store ends a run of the node, but not its identity: all that it has promised is in the journal.
//!
//! The store must be closed for a repair. So the node starts again in the same process, and the protocol
//! hears of lost rows only at the end of a replay, when no read is under way.

use tracing::error;

use crate::error::Fault;
use crate::process::Process;
use crate::{Error, Meter};

impl Process {
    /// Runs the node until it stops, or meets a fault that no repair of the store can cure.
    pub(crate) fn live_and_repair(&self) -> Result<(), Fault> {
        loop {
            match self.live() {
                Err(Fault::Damaged(report)) => self.repair(&report)?,
                end => return end,
            }
        }
    }

    fn repair(&self, report: &tessera_store::Error) -> Result<(), Fault> {
        self.publish(None);
        self.meters.add(Meter::StoreRepairs, 1);
        error!("{report}. The node repairs its store, and takes what is lost from its peers. Check the disk");
        let (store, options) = (self.folder.current()?.store, &self.options.resources.store);
        let repair = || tessera_store::repair(&store, options, report);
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
