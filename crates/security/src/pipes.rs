//! Reads a file of secrets or settings, which may be a pipe.
//!
//! A pipe can be read only once, and a node may replace its process to start again. So what came
//! from a pipe is kept, and handed to the next run in a file that exists only in memory.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};

/// What this run has read from pipes, by their [`variable_for`].
static DRAINED: Mutex<BTreeMap<String, Vec<u8>>> = Mutex::new(BTreeMap::new());

/// The contents of `path`. For a pipe, those that it had when this process first read it.
pub(crate) fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    if path.is_file() {
        return fs::read(path);
    }
    let variable = variable_for(path);
    if let Ok(descriptor) = env::var(&variable) {
        return fs::read(format!("/proc/self/fd/{descriptor}"));
    }
    let mut drained = DRAINED.lock();
    if !drained.contains_key(&variable) {
        drained.insert(variable.clone(), fs::read(path)?);
    }
    Ok(drained[&variable].clone())
}

/// The text in the file or pipe at `path`.
pub fn read_text(path: &Path) -> io::Result<String> {
    io::read_to_string(&*read_file(path)?)
}

/// Lets `next_run` read the pipes that this one has drained. Keep the result until it has begun.
/// It leaves those files open, so the runs after it inherit them too.
pub fn hand_on_pipes(next_run: &mut Command) -> io::Result<Vec<OwnedFd>> {
    let hand_on = |(variable, contents): (&String, &Vec<u8>)| {
        let mut file = fs::File::from(memfd_create("pipe", MemfdFlags::empty())?);
        file.write_all(contents)?;
        next_run.env(variable, file.as_raw_fd().to_string());
        Ok(file.into())
    };
    DRAINED.lock().iter().map(hand_on).collect()
}

/// The variable in which a run is told the descriptor that stands for the pipe at `path`.
fn variable_for(path: &Path) -> String {
    format!("ABREAST_PIPE_{}", blake3::hash(path.as_os_str().as_encoded_bytes()))
}
