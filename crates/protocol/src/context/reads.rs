//! The reads that the disk has been asked for, and what each is for.

use slotmap::{DefaultKey, Key as _, KeyData, SlotMap};
use tessera_model::{Cell, NodeId, RangeId};

use crate::SlotId;
use crate::disk::{BlockId, ReadId, ReadWork};
use crate::replica::Scanning;

#[derive(Default)]
pub(crate) struct Reads {
    under_way: SlotMap<DefaultKey, (RangeId, Reading)>,
    /// This turn's loads of single cells, which go to the disk together.
    loads: Vec<(ReadId, Cell)>,
}

/// Why a replica asked the disk for something.
pub(crate) enum Reading {
    Load(SlotId),
    Scan(Box<Scanning>),
    PageEnd,
    Block { asker: NodeId, nonce: u64, block: BlockId },
}

impl Reads {
    pub fn begin(&mut self, range: RangeId, reading: Reading) -> ReadId {
        ReadId(self.under_way.insert((range, reading)).data().as_ffi())
    }

    pub fn end(&mut self, id: ReadId) -> (RangeId, Reading) {
        self.under_way.remove(KeyData::from_ffi(id.0).into()).expect("each read completes once")
    }

    pub fn load(&mut self, read: ReadId, cell: Cell) {
        self.loads.push((read, cell));
    }

    pub fn take_loads(&mut self) -> Option<ReadWork> {
        (!self.loads.is_empty()).then(|| ReadWork::Load(std::mem::take(&mut self.loads)))
    }
}
