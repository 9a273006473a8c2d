//! CPU affinity: cores that are reserved for the primary's client threads.
//!
//! A client thread that is preempted with a hot key's lock stops all the others. So the process is
//! started off the reserved cores, and only a primary's client threads move onto them. If every node
//! on a machine is given the same cores, the reservation follows a failover with no coordination.
//!
//! The threads share the cores, and are not pinned to one each: another program may still run there,
//! and a pinned thread could not get out of its way.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Moves this thread onto `cores`. If the kernel refuses, as it does when a container has lost
/// them, the thread stays where it is.
pub(crate) fn move_to_reserved(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if let Err(error) = sched_setaffinity(None, &set) {
        tracing::warn!(%error, "a client thread cannot use the reserved cores");
    }
}

/// Moves this thread to the cores of the process's main thread.
pub(crate) fn move_to_shared() {
    let shared = sched_getaffinity(Some(rustix::process::getpid()));
    // Failing costs only time.
    _ = shared.and_then(|shared| sched_setaffinity(None, &shared));
}
