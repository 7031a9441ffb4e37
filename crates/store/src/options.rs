//! How much of the machine a store may use.

use crate::Quota;

/// Memory is taken only as it is used.
#[derive(Clone, Debug)]
pub struct Options {
    /// An eighth is left to the kernel's cache of the tables, and the rest is for small values, about 70 bytes for
    /// each balance with a short key.
    pub cache_bytes: usize,
    /// What the tables' indexes and filters may take before the cache [gives way](crate::Store::measure_memory) to them.
    pub index_bytes: u64,
    /// The most rows that are gathered for one drain. While it lasts, about twice this is in memory.
    /// Rows of over 4 KiB, and those of a transaction beyond its first KiB, count four times.
    pub write_buffer_bytes: usize,
    /// Level 0 gathers up to a dozen times this, and as much again is set aside for its compaction. The more it gathers, the less
    /// often each row is rewritten (`journal/decisions/large-stores.md`). It counts as one to two buffers.
    pub level_unit_bytes: u64,
    /// For flushes and compactions together; at least two are used.
    pub background_threads: usize,
    /// What the backlog may always take. It takes more while a peer needs that, and the disk has room.
    pub backlog_bytes: u64,
    /// The most writes that wait for an archive that is away.
    pub changelog_bytes: u64,
    /// The size of the files that a compaction writes.
    pub table_bytes: u64,
    /// What neither new rows nor copies may take of the disk.
    pub reserve_bytes: u64,
    pub quota: Option<Quota>,
    /// Whether a new store has tiers. A node waits until its cluster's version allows them, and then
    /// [begins them](crate::Store::begin_tiers).
    pub is_new_in_tiers: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            cache_bytes: 2 << 30,
            index_bytes: 2 << 30,
            write_buffer_bytes: 256 << 20,
            level_unit_bytes: 512 << 20,
            background_threads: 4,
            backlog_bytes: 1 << 30,
            changelog_bytes: 8 << 30,
            table_bytes: 64 << 20,
            reserve_bytes: 3 << 30,
            quota: None,
            is_new_in_tiers: true,
        }
    }
}

impl Options {
    /// For many nodes on one machine. The default is for a busy node.
    pub fn small() -> Self {
        Self {
            cache_bytes: 2 << 20,
            write_buffer_bytes: 2 << 20,
            level_unit_bytes: 0,
            background_threads: 2,
            backlog_bytes: 8 << 20,
            reserve_bytes: 256 << 20,
            ..Self::default()
        }
    }

    pub(crate) fn recent_bytes(&self) -> usize {
        self.cache_bytes - self.cache_bytes / 8
    }
}
