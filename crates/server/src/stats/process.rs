//! What the operating system says of this process.

use std::time::Duration;

/// The bytes of memory that this process holds now.
pub fn resident_memory() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

/// The bytes of memory that the machine has.
pub fn installed_memory() -> u64 {
    let info = rustix::system::sysinfo();
    info.totalram * u64::from(info.mem_unit)
}

/// The CPU time that this process has used in its own code, and in the kernel.
pub(crate) fn cpu_times() -> Option<(Duration, Duration)> {
    let line = std::fs::read_to_string("/proc/self/stat").ok()?;
    // They are the 12th and 13th fields after the program's name, which may have spaces.
    let mut fields = line.rsplit_once(") ")?.1.split(' ').skip(11);
    let mut next = || {
        let ticks: u64 = fields.next()?.parse().ok()?;
        Some(Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()))
    };
    Some((next()?, next()?))
}
