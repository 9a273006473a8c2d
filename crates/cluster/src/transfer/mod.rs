//! A checkpoint's way to a node that the log cannot bring up to date, and into its store's place.

pub(crate) mod receive;
pub(crate) mod send;

use abreast_log::Mark;
use serde::{Deserialize, Serialize};

const CHUNK_SIZE: u64 = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
enum Part {
    /// Frames of data follow, until there are `size` bytes.
    File {
        name: String,
        size: u64,
    },
    End(Mark),
}

/// The receiver's answer. If it no longer wants the checkpoint, it hangs up instead.
#[derive(Debug, Serialize, Deserialize)]
enum Receipt {
    Installed,
    Damaged,
}
