//! For how long a load balancer may send this node the primary's clients.
//!
//! It goes by its last checks, and cannot tell one process from the next. So a process that has passed
//! the check leaves a file, and its successor keeps its ports closed until that has been forgotten.
//! The file is not synced, since no machine restarts so soon.

use std::path::{Path, PathBuf};
use std::sync::{Once, mpsc};
use std::time::Duration;
use std::{fs, thread};

use parking_lot::Mutex;

use crate::clock;

pub(crate) const FILE: &str = "balanced";
/// How long a load balancer may go by a check that passed: three of `deploy/haproxy.cfg`'s rounds.
const MEMORY: Duration = Duration::from_millis(1500);
/// How long a check waits for the file, since the disk may hang.
const DISK_WAIT: Duration = Duration::from_millis(200);

/// Waits until no load balancer takes the last process on `dir` for the primary. Call it before any
/// port is opened.
pub fn wait_for_balancers(dir: &Path) {
    if dir.join(FILE).exists() {
        thread::sleep(MEMORY);
    }
}

#[derive(Debug)]
pub(crate) struct Balancers {
    file: PathBuf,
    noted: Once,
    /// Until when one may take this node for the primary.
    until: Mutex<Duration>,
}

impl Balancers {
    /// `dir` is locked, and the last process has been [waited out](wait_for_balancers).
    pub(crate) fn new(dir: &Path) -> Self {
        let file = dir.join(FILE);
        _ = fs::remove_file(&file);
        Self { file, noted: Once::new(), until: Mutex::default() }
    }

    pub(crate) fn tell(&self) {
        self.noted.call_once(|| {
            let (file, (done, wait)) = (self.file.clone(), mpsc::channel());
            _ = thread::Builder::new().spawn(move || done.send(fs::File::create(file).is_ok()));
            if wait.recv_timeout(DISK_WAIT) != Ok(true) {
                tracing::warn!("cannot write {}, so do not restart at once", self.file.display());
            }
        });
        *self.until.lock() = clock::now() + MEMORY;
    }

    pub(crate) fn remember(&self) -> bool {
        clock::now() < *self.until.lock()
    }

    pub(crate) fn outlast(&self) {
        while self.remember() {
            thread::sleep(Duration::from_millis(10));
        }
        if self.noted.is_completed() {
            _ = fs::remove_file(&self.file);
        }
    }
}
