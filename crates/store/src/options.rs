//! How a store is set up, and how it shares out its memory.

/// How a store is set up.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The bytes that the whole node may use. The store leaves a share for buffers.
    pub memory: u64,
}

impl Options {
    /// What is left after the filters, the log's and the clients' buffers, and the allocator's slack.
    pub(crate) fn budget(self) -> u64 {
        self.memory - self.filter_bytes() - (self.memory / 4).min((1 << 30) + self.memory / 10)
    }

    pub(crate) fn filter_bytes(self) -> u64 {
        self.memory / 16
    }

    pub(crate) fn checkpoint_bytes(self) -> u64 {
        (self.memory / 16).clamp(1 << 20, 1536 << 20)
    }
}

impl Default for Options {
    fn default() -> Self {
        Self { memory: 1 << 30 }
    }
}
