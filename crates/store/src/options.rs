//! How much of the machine a store may use.

/// Memory is taken only as it is used.
#[derive(Clone, Debug)]
pub struct Options {
    /// An eighth for blocks, and the rest for small values, about 70 bytes for each balance. Indexes and
    /// filters come on top.
    pub cache_bytes: usize,
    /// The rows that are gathered for one flush. While it lasts, about four times this is in memory.
    pub write_buffer_bytes: usize,
    /// For flushes and compactions together; at least two are used.
    pub background_threads: usize,
    pub backlog_bytes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            cache_bytes: 2 << 30,
            write_buffer_bytes: 192 << 20,
            background_threads: 4,
            backlog_bytes: 1 << 30,
        }
    }
}

impl Options {
    /// For many nodes on one machine. The default is for a busy node.
    pub fn small() -> Self {
        Self {
            cache_bytes: 2 << 20,
            write_buffer_bytes: 2 << 20,
            background_threads: 2,
            backlog_bytes: 8 << 20,
        }
    }

    pub(crate) fn block_cache_bytes(&self) -> usize {
        self.cache_bytes / 8
    }

    pub(crate) fn recent_bytes(&self) -> usize {
        self.cache_bytes - self.block_cache_bytes()
    }
}
