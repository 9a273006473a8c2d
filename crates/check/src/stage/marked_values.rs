//! Values that can be found in a store's files, so that damage can be aimed at what is then read.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use rand::Rng;

use super::disk;
use crate::wire::{Connection, Reply};

const COUNT: usize = 32;
/// The end of a value, by which it is found. It is too short to be divided often.
const MARK_BYTES: usize = 16;
const IS_INTACT: &[u8] = b"return redis.call('GET', KEYS[1]) == ARGV[1] and 1 or 0";

/// They are random, so no compression changes them.
pub(super) struct MarkedValues([[u8; 2048]; COUNT]);

impl MarkedValues {
    pub(super) fn new(rng: &mut impl Rng) -> Self {
        Self(rng.random())
    }

    /// None unless `node` has acknowledged them all.
    pub(super) fn write(&self, node: SocketAddr) -> Option<()> {
        let replies = self.ask_about_each(node, &[b"SET"]).ok()?;
        replies.iter().all(|reply| reply.error_code().is_none()).then_some(())
    }

    /// Changes a byte of each in a stopped node's store, and returns how many bytes that was.
    pub(super) fn damage(&self, folder: &Path) -> io::Result<usize> {
        let mut struck = 0;
        for path in disk::files(&folder.join("store")).iter().filter(|path| disk::has_runs(path)) {
            let (bytes, file) = (fs::read(path)?, File::options().write(true).open(path)?);
            for mark in self.0.iter().map(|value| &value[value.len() - MARK_BYTES..]) {
                for offset in memchr::memmem::find_iter(&bytes, mark) {
                    file.write_all_at(&[!mark[0]], offset as u64)?;
                    struck += 1;
                }
            }
        }
        Ok(struck)
    }

    /// How many of them `node` reads wrongly. None if it reads none wrongly, but refuses some.
    pub(super) fn count_wrong(&self, node: SocketAddr) -> Option<usize> {
        let replies = self.ask_about_each(node, &[b"EVAL_RO", IS_INTACT, b"1"]).ok()?;
        let count = |answer| replies.iter().filter(|it| **it == Reply::Int(answer)).count();
        Some(count(0)).filter(|wrong| *wrong > 0 || count(1) == COUNT)
    }

    /// Sends `command` with each key and its value.
    fn ask_about_each(&self, node: SocketAddr, command: &[&[u8]]) -> io::Result<Vec<Reply>> {
        let mut connection = Connection::open(node, Duration::from_secs(5))?;
        for (nth, value) in self.0.iter().enumerate() {
            connection.queue(&[command, &[format!("marked:{nth}").as_bytes(), value]].concat());
        }
        connection.flush()?;
        (0..COUNT).map(|_| connection.receive()).collect()
    }
}
