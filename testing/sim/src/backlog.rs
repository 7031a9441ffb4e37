//! The backlog, in memory: the latest blocks that fit.

use std::collections::VecDeque;

use tessera_protocol::Block;
use tessera_protocol::disk::BlockId;

use crate::breach::Checked;
use crate::store::{encode, misuse};

pub struct Backlog {
    blocks: VecDeque<Vec<u8>>,
    first: BlockId,
    bytes: usize,
    bytes_max: usize,
}

impl Backlog {
    pub fn new(bytes_max: usize) -> Self {
        Self { blocks: VecDeque::new(), first: BlockId(0), bytes: 0, bytes_max }
    }

    pub fn spill(&mut self, number: BlockId, block: &Block) -> Checked {
        let expected = BlockId(self.first.0 + self.blocks.len() as u64);
        if number != expected {
            return Err(misuse(format!("{number:?} is spilled in place of {expected:?}")));
        }
        let block = encode(block);
        self.bytes += block.len();
        self.blocks.push_back(block);
        while let Some(oldest) = self.blocks.pop_front_if(|_| self.bytes > self.bytes_max) {
            self.bytes -= oldest.len();
            self.first.0 += 1;
        }
        Ok(())
    }

    pub fn recall(&self, number: BlockId) -> Option<Block> {
        let block = self.blocks.get(number.0.checked_sub(self.first.0)? as usize)?;
        Some(postcard::from_bytes(block).expect("blocks decode as they were encoded"))
    }
}
