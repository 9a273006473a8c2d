//! How long a thread has waited for a CPU.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

/// The kernel's figures for one thread. Any thread can read them.
#[derive(Debug)]
pub struct CpuWait {
    schedstat: File,
    stat: File,
}

impl CpuWait {
    /// None if the kernel keeps no such figures.
    pub fn of_this_thread() -> Option<Arc<Self>> {
        thread_local!(static OWN: Option<Arc<CpuWait>> = CpuWait::open().map(Arc::new));
        OWN.with(Clone::clone)
    }

    fn open() -> Option<Self> {
        let open = |name| File::open(format!("/proc/thread-self/{name}")).ok();
        Some(Self { schedstat: open("schedstat")?, stat: open("stat")? })
    }

    /// The sum of the waits that have ended.
    pub fn total(&self) -> Option<Duration> {
        read(&self.schedstat, |text| text.split(' ').nth(1)?.parse().ok()).map(Duration::from_nanos)
    }

    /// Whether the thread is running or waiting for a CPU, and so is not waiting for a disk.
    pub fn is_runnable(&self) -> bool {
        read(&self.stat, |text| Some(text.contains(") R "))) == Some(true)
    }
}

fn read<T>(file: &File, parse: impl FnOnce(&str) -> Option<T>) -> Option<T> {
    let mut start = [0; 64];
    let length = file.read_at(&mut start, 0).ok()?;
    parse(std::str::from_utf8(&start[..length]).ok()?)
}
