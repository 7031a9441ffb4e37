//! Tells other holders what the change log has of their slices. It has a thread of its own, since an upload may hang.

use std::sync::mpsc::Receiver;

use tessera_protocol::backup::Hearing;
use tessera_protocol::disk::Completion;

use super::Link;
use super::slices::read_log;

pub(super) fn answer(link: &Link, hearings: Receiver<Hearing>) {
    for hearing in hearings {
        let testimony = read_log(link, link.archive.get(), |log, fetch| Ok(log.testify(&hearing, fetch)));
        if let (Ok(Some(testimony)), Some(inbox)) = (testimony, &link.line.lock().inbox) {
            inbox.complete([Completion::Testified(hearing.asker, testimony)]);
        }
    }
}
