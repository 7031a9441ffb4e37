//! The backlog, in memory: the latest blocks that fit.

use std::collections::VecDeque;

use tessera_protocol::Block;
use tessera_protocol::disk::BlockId;

use crate::breach::Checked;
use crate::store::{encode, misuse};

#[derive(Clone, Default)]
pub struct Backlog {
    blocks: VecDeque<Vec<u8>>,
    first: BlockId,
    bytes: usize,
    /// As its node has last said.
    pub needed_from: BlockId,
}

impl Backlog {
    pub fn next(&self) -> BlockId {
        BlockId(self.first.0 + self.blocks.len() as u64)
    }

    pub fn blocks(&self) -> impl Iterator<Item = (BlockId, Block)> {
        (self.first.0..).map(BlockId).map_while(|number| Some((number, self.recall(number)?)))
    }

    pub fn spill(&mut self, number: BlockId, block: &Block, bytes_max: usize) -> Checked {
        let expected = self.next();
        if number != expected {
            return Err(misuse(format!("{number:?} is spilled in place of {expected:?}")));
        }
        let block = encode(block);
        self.bytes += block.len();
        self.blocks.push_back(block);
        while let Some(oldest) = self.blocks.pop_front_if(|_| self.bytes > bytes_max) {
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
