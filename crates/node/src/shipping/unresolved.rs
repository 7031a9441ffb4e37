//! Reads what the change log has of lost ranges, for `tessera range recover`.

use tessera_protocol::loss::{LogPage, LogQuestion};

use super::slices::read_log;
use super::{Archiver, ShippingError};

impl Archiver {
    /// It may wait for the disk, and for the archive if some of the log is parked there.
    pub fn read_unresolved(&self, question: &LogQuestion) -> Result<LogPage, ShippingError> {
        let link = self.link.lock().clone().ok_or(ShippingError::NoLog)?;
        let page =
            read_log(&link, link.archive.get(), |log, fetch| log.unresolved(link.since, question, fetch))?;
        page.ok_or(ShippingError::NoLog)?.map_err(ShippingError::Log)
    }
}
