//! A node that meets damage in its data starts again in place, since it is a start that repairs.
//! So does one whose coordinator's value has been recovered.
//!
//! The process replaces itself. It keeps its id, so whatever supervises it notices nothing, and no
//! thread or cached byte of the damaged run survives.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

use abreast_cluster::Error::{LogIsBack, LogIsStranded};

/// Carries the number of restarts in a row from one run to the next.
const RESTARTS: &str = "ABREAST_RESTARTS_FOR_DAMAGE";
/// Each sets a store aside, so a disk that damages every copy must not go on for ever.
const MAX_RESTARTS: u32 = 3;
/// A log may be restored in steps, as the nodes that have its records come back.
const MAX_RESTORATIONS: u32 = 16;
/// A run of this length shows that the last repair held.
const SOUND_RUN: Duration = Duration::from_secs(3600);

/// Held while the process replaces itself.
static REPLACING: Mutex<()> = Mutex::new(());

/// Returns at once, unless the process is replacing itself, which ends the calling thread.
/// Linux refuses new threads during `execve`, and a panic over that must not abort the restart.
pub(crate) fn yield_to_restart() {
    drop(REPLACING.lock());
}

/// Whether this process has taken the place of one that met damage.
pub(crate) fn is_restart_for_damage() -> bool {
    env::var_os(RESTARTS).is_some()
}

/// Returns only if starting again is of no use against `error`.
pub(crate) fn restart_if_it_helps(error: anyhow::Error, ran_for: Duration) -> anyhow::Error {
    if error.downcast_ref().is_some_and(abreast_cluster::Error::is_recovery) {
        tracing::warn!("{error}: starting again");
        return restart(error, None);
    }
    if !error.downcast_ref().is_some_and(abreast_cluster::Error::is_damage) {
        return error;
    }
    let earlier = env::var(RESTARTS).ok().filter(|_| ran_for < SOUND_RUN);
    let earlier: u32 = earlier.and_then(|count| count.parse().ok()).unwrap_or(0);
    let is_restoration = matches!(error.downcast_ref(), Some(LogIsBack | LogIsStranded));
    if earlier >= if is_restoration { MAX_RESTORATIONS } else { MAX_RESTARTS } {
        return error
            .context("damage keeps coming back: check this disk, and run `abreast verify`");
    }
    tracing::warn!("starting again, to replace the damaged data");
    restart(error, Some(earlier + 1))
}

/// Returns only if it fails.
fn restart(error: anyhow::Error, restarts_for_damage: Option<u32>) -> anyhow::Error {
    // The path keeps the process's name, but an upgrade may have taken it away.
    let path = env::current_exe().ok().filter(|path| path.exists());
    let mut program = Command::new(path.unwrap_or_else(|| "/proc/self/exe".into()));
    let mut words = env::args_os();
    program.arg0(words.next().unwrap_or_default()).args(words);
    program.envs(restarts_for_damage.map(|count| (RESTARTS, count.to_string())));
    let _replacing = REPLACING.lock();
    crate::logging::flush();
    let failure = match abreast_security::hand_on_pipes(&mut program) {
        Ok(_files) => program.exec(),
        Err(failure) => failure,
    };
    error.context(format!("cannot start again ({failure})"))
}
