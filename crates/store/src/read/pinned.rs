//! Pinning the rows, and reading pages of them for a snapshot.

use tessera_format::disk::Completion;
use tessera_format::snapshot::{PageMaker, PageRow, PinId, PinRead};
use tessera_model::Age;

use super::Walk;
use crate::cell::{Family, RowView};
use crate::rows::Rows;
use crate::{Error, Store};

impl Store {
    /// Call it between two writes, on their thread.
    pub fn pin(&self, id: PinId, age: Age) -> Result<(), Error> {
        let mut drainer = self.drainer.lock();
        drainer.note_ended_buffer(self.rows.pin(id, age));
        drainer.make_room(&self.rows)
    }

    pub fn unpin(&self, id: PinId) {
        self.rows.unpin(id);
    }
}

pub fn pinned_page(rows: &Rows, read: &PinRead) -> Result<Completion, Error> {
    let (selection, mut maker) = (&read.selection, PageMaker::new(read));
    let keys = selection.span.start.to_vec()..selection.span.end.to_vec();
    let walk = Walk { families: &Family::VALUES, keys, reverse: selection.reverse };
    let offer = |key: &[u8], stored: &[u8]| {
        let RowView { value, version, expiry } = Family::Short.view_row(stored)?;
        Ok(maker.offer(PageRow { key, value, version, expiry }))
    };
    let is_pinned = rows
        .with_pin(read.pin, |pin| walk.run_pinned(rows, pin, &selection.suffix, offer))
        .transpose()?
        .is_some();
    let (page, work_bytes) = maker.finish();
    Ok(Completion::PinRead { id: read.id, page: is_pinned.then_some(page), work_bytes })
}
